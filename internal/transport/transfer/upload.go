package transfer

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/mux"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// acknowledgementTimeout covers storing and registering an upload, across an election.
	acknowledgementTimeout = 10 * time.Second
	// minUploadRate is the slowest supported link, in bytes per second for each upload.
	minUploadRate = 256 << 10
	// From minEarlyRoundTrip on, a first attempt sends its body without waiting for the permit. That wastes the link if
	// another node takes the upload, so it pauses for earlyBodyPause after any first attempt that waited, or failed
	// with its body sent.
	minEarlyRoundTrip = 15 * time.Millisecond
	earlyBodyPause    = 5 * time.Second
	// Uploads are compressed from minEarlyRoundTrip on, and for slowLinkPeriod after a body was slow.
	slowLinkPeriod = 10 * time.Minute
)

// UploadFlow connects one upload to the site's load control.
type UploadFlow struct {
	// Rate is the value of protocol.RateHeader.
	Rate float64
	// OnPermit is called when a node asks for the body, and OnReceipt if it has the body long before its answer. Hedges
	// repeat both, and the calls may overlap.
	OnPermit, OnReceipt func()
	// LateLimit, unless it is nil, applies from protocol.LateUploadAge after RequestTime. OnDeferral is called whenever
	// the upload then starts to wait for a permit.
	LateLimit   *LateUploadLimit
	RequestTime time.Time
	OnDeferral  func()
	// IsQueued and IsOverShare are set by the headers of an acknowledgement.
	IsQueued, IsOverShare atomic.Bool
}

type flowKey struct{}

// WithUploadFlow makes UploadBatch use flow.
func WithUploadFlow(ctx context.Context, flow *UploadFlow) context.Context {
	return context.WithValue(ctx, flowKey{}, flow)
}

// GetUploadFlow returns nil if ctx has none.
func GetUploadFlow(ctx context.Context) *UploadFlow {
	flow, _ := ctx.Value(flowKey{}).(*UploadFlow)
	return flow
}

// UploadBatch sends content until a storage node acknowledges or refuses it. It does not retain
// content. Several nodes may receive it; the ledger registers one of their files.
func (n *Nodes) UploadBatch(
	ctx context.Context,
	manifest protocol.Signed[protocol.Manifest],
	content []byte,
) (protocol.Release, error) {
	route := n.routeUpload(computeReleaseKey(manifest.Statement.Site, manifest.Statement.ReleaseID), len(content))
	u := &upload{
		// With Expect, neither a refusal nor a hedge against a silent node costs bandwidth.
		header:  http.Header{protocol.ManifestHeader: {rpc.EncodeHeader(manifest)}, "Expect": {"100-continue"}},
		content: &revocableContent{content: content},
		size:    int64(len(content)),
	}
	if n.shouldCompress() {
		if compressed := batch.CompressUpload(content, manifest.Statement.RowCount); compressed != nil {
			defer bufferpool.Put(compressed)
			u.content.content, u.size = compressed, int64(len(compressed))
			u.header.Set("Content-Encoding", protocol.UploadEncoding)
		}
	}
	defer u.content.revokeAccess()
	if u.flow = GetUploadFlow(ctx); u.flow != nil {
		u.header.Set(protocol.RateHeader, strconv.FormatFloat(u.flow.Rate, 'f', 3, 64))
	} else {
		u.flow = &UploadFlow{OnPermit: func() {}, OnReceipt: func() {}}
	}
	release, err := u.sendUntilDecided(ctx, newRace(n, route))
	if u.mayBeRegistered.Load() {
		err = protocol.ConvertRetryRefusal(err)
	}
	return release, err
}

type upload struct {
	header                      http.Header
	content                     *revocableContent
	size                        int64
	flow                        *UploadFlow
	mayBeRegistered, hasAttempt atomic.Bool
	hasLateSlot                 atomic.Bool
	// hasBusyReport is set once a node has kept the upload waiting.
	hasBusyReport atomic.Bool
}

// sendUntilDecided takes an upload for invalid only once a majority of the nodes has said so. A minority may have
// missed an upgrade, and then refuses what the others accept.
func (u *upload) sendUntilDecided(ctx context.Context, r *race) (protocol.Release, error) {
	var refusals sync.Map
	var refusalCount atomic.Int64
	send := func(ctx context.Context, current *attempt) (protocol.Release, error) {
		if earlier, hasRefused := refusals.Load(current.address); hasRefused {
			return protocol.Release{}, protocol.NewError(protocol.CodeUnavailable, "%s: %v", current.address, earlier)
		}
		release, err := u.send(ctx, current)
		if protocol.GetCode(err) == protocol.CodeInvalid {
			r.nodes.demoteNode(current.address)
			refusals.Store(current.address, err)
			refusalCount.Add(1)
		}
		return release, err
	}
	for {
		release, err := u.runWithinLateLimit(ctx, r, send)
		if protocol.GetCode(err) != protocol.CodeInvalid || 2*int(refusalCount.Load()) > len(r.nodes.getAddresses()) {
			return release, err
		}
	}
}

func isRecent(eventTime *atomic.Pointer[time.Time], period time.Duration) bool {
	last := eventTime.Load()
	return last != nil && time.Since(*last) < period
}

// shouldCompress is false on a fast local link, where compression costs more time than it saves.
func (n *Nodes) shouldCompress() bool {
	if !n.IsCompressionAllowed.Load() {
		return false
	}
	var least time.Duration
	for _, address := range n.getAddresses() {
		if roundTrip := n.client.GetRoundTrip(address); roundTrip > 0 {
			least = min(cmp.Or(least, roundTrip), roundTrip)
		}
	}
	return least >= minEarlyRoundTrip || isRecent(&n.slowBodyTime, slowLinkPeriod)
}

func (u *upload) send(ctx context.Context, current *attempt) (release protocol.Release, err error) {
	body := &attemptBody{content: u.content, attempt: current}
	header := u.header.Clone()
	if nodes := current.race.nodes; u.isLate() {
		header.Set(protocol.LateHeader, "1")
	} else if !u.hasAttempt.Swap(true) {
		if nodes.client.GetRoundTrip(current.address) >= minEarlyRoundTrip &&
			!isRecent(&nodes.uploadDelayTime, earlyBodyPause) {
			ctx = mux.WithEarlyBody(ctx)
		}
		defer func() {
			// A node that is down has taken nothing from the link, and says nothing about the others.
			if protocol.IsTransient(err) && body.state.Load() != bodyRead && !u.hasBusyReport.Load() {
				u.hasAttempt.Store(false)
			} else if err != nil || u.flow.IsQueued.Load() {
				nodes.uploadDelayTime.Store(new(time.Now()))
			}
		}()
	}
	ctx = httptrace.WithClientTrace(ctx, u.newTrace(current))
	response, err := current.client.Send(
		ctx,
		http.MethodPost,
		current.address,
		protocol.UploadRoute.Path,
		header,
		io.NewSectionReader(body, 0, u.size),
	)
	if err == nil {
		u.flow.IsQueued.Store(response.Header.Get(protocol.QueuedHeader) != "")
		u.flow.IsOverShare.Store(response.Header.Get(protocol.OverShareHeader) != "")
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

// newTrace passes the interim responses of a node to current and to u.flow.
func (u *upload) newTrace(current *attempt) *httptrace.ClientTrace {
	var isSending atomic.Bool
	return &httptrace.ClientTrace{
		Got100Continue: func() {
			if current.start() == nil {
				isSending.Store(true)
				u.flow.OnPermit()
				current.stallTimer.Reset(acknowledgementTimeout + time.Duration(u.size/minUploadRate)*time.Second)
			}
		},
		Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
			switch status {
			case http.StatusProcessing:
				current.recordBusyReport()
				u.hasBusyReport.Store(true)
				if isSending.Load() {
					current.race.nodes.slowBodyTime.Store(new(time.Now()))
				}
			case protocol.StatusUploadReceived:
				isSending.Store(false)
				u.releaseLateSlot()
				u.flow.OnReceipt()
			}
			return nil
		},
	}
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
