package transfer

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
)

const (
	// acknowledgementTimeout covers storing and registering an upload, across an election.
	acknowledgementTimeout = 10 * time.Second
	// minUploadRate is the slowest supported link, in bytes per second for each upload.
	minUploadRate = 256 << 10
)

// UploadBatch sends content until a storage node acknowledges or refuses it. It does not retain content.
func (n *Nodes) UploadBatch(ctx context.Context, manifest protocol.Signed[protocol.Manifest], content []byte) (protocol.Release, error) {
	// With Expect, a refusal costs no bandwidth and a paused node is noticed before the transfer.
	header := http.Header{protocol.ManifestHeader: {rpc.EncodeHeader(manifest)}, "Expect": {"100-continue"}}
	transferTimeout := acknowledgementTimeout + time.Duration(len(content)/minUploadRate)*time.Second
	body := &revocableContent{content: content}
	defer body.revokeAccess()
	route := routing{key: computeReleaseKey(manifest.Statement.Site, manifest.Statement.ReleaseID)}
	mayBeRegistered := false
	release, err := runWithFailover(ctx, n, route, func(ctx context.Context, current *attempt) (release protocol.Release, err error) {
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			Got100Continue: func() { current.stallTimer.Reset(transferTimeout) },
		})
		response, err := current.client.Send(ctx, http.MethodPost, current.address, protocol.UploadRoute.Path, current.extendHeader(header), io.NewSectionReader(body, 0, int64(len(content))))
		if err == nil {
			err = rpc.ReadResponse(response, &release)
		}
		mayBeRegistered = mayBeRegistered || protocol.GetCode(err) == protocol.CodeOutcomeUnknown
		return release, err
	})
	// A suspension or a restore refuses an upload before it looks for the earlier attempt.
	if code := protocol.GetCode(err); mayBeRegistered && (code == protocol.CodeForbidden || code == protocol.CodeNotReady || code == protocol.CodeStorageFull) {
		err = protocol.NewError(protocol.CodeOutcomeUnknown, "an earlier attempt may have been registered, and its retry was refused: %v", err)
	}
	return release, err
}
