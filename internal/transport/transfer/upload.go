package transfer

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// acknowledgementTimeout covers storing and registering an upload, across an election.
	acknowledgementTimeout = 10 * time.Second
	// minUploadRate is the slowest supported link, in bytes per second for each upload.
	minUploadRate = 256 << 10
)

// UploadBatch sends content until a storage node acknowledges or refuses it. It does not retain
// content. Several nodes may receive it; the ledger registers one of their files.
func (n *Nodes) UploadBatch(
	ctx context.Context,
	manifest protocol.Signed[protocol.Manifest],
	content []byte,
) (protocol.Release, error) {
	u := &upload{
		// With Expect, neither a refusal nor a hedge against a silent node costs bandwidth.
		header:  http.Header{protocol.ManifestHeader: {rpc.EncodeHeader(manifest)}, "Expect": {"100-continue"}},
		content: &revocableContent{content: content},
		size:    int64(len(content)),
	}
	defer u.content.revokeAccess()
	route := n.routeUpload(computeReleaseKey(manifest.Statement.Site, manifest.Statement.ReleaseID), len(content))
	release, err := runWithFailover(ctx, n, route, u.send)
	if u.mayBeRegistered.Load() {
		err = protocol.ConvertRetryRefusal(err)
	}
	return release, err
}

type upload struct {
	header          http.Header
	content         *revocableContent
	size            int64
	mayBeRegistered atomic.Bool
}

func (u *upload) send(ctx context.Context, current *attempt) (release protocol.Release, err error) {
	current.race.nodes.countUpload(current.address, 1)
	defer current.race.nodes.countUpload(current.address, -1)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got100Continue: func() {
			if current.start() == nil {
				current.stallTimer.Reset(acknowledgementTimeout + time.Duration(u.size/minUploadRate)*time.Second)
			}
		},
		Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
			if status == http.StatusProcessing {
				current.recordBusyReport()
			}
			return nil
		},
	})
	body := &attemptBody{content: u.content, attempt: current}
	response, err := current.client.Send(
		ctx,
		http.MethodPost,
		current.address,
		protocol.UploadRoute.Path,
		u.header.Clone(),
		io.NewSectionReader(body, 0, u.size),
	)
	if err == nil {
		current.race.nodes.recordLoad(ctx, current.address, response.Header)
		err = rpc.ReadResponse(response, &release)
	}
	if protocol.GetCode(err) != protocol.CodeOutcomeUnknown {
		return release, err
	}
	if body.state.CompareAndSwap(bodyUnread, bodyClosed) {
		return release, protocol.NewError(
			protocol.CodeUnavailable,
			"%s did not ask for the batch: %v",
			current.address,
			err,
		)
	}
	u.mayBeRegistered.Store(true)
	return release, err
}

// The states of an attemptBody.
const (
	bodyUnread = iota
	bodyRead
	bodyClosed
)

// attemptBody reports the progress of one attempt, and whether any byte can have left.
type attemptBody struct {
	content io.ReaderAt
	attempt *attempt
	state   atomic.Int32
}

func (b *attemptBody) ReadAt(output []byte, offset int64) (int, error) {
	b.state.CompareAndSwap(bodyUnread, bodyRead)
	if b.state.Load() == bodyClosed {
		return 0, io.ErrClosedPipe
	}
	b.attempt.postponeHedge()
	return b.content.ReadAt(output, offset)
}
