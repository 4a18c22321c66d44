package archive

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const maxQueuedFrameCount = 16

// selectRelay returns "" unless the node may and should copy from a follower after this poll of the leader.
func (a *Archive) selectRelay(request protocol.ArchiveRequest, response protocol.ArchiveResponse) string {
	// A leader of epoch 0 may run a release without relays.
	if response.Epoch == 0 || response.NeedsSnapshot || !request.IsRecovered || request.SyncedIndex == 0 {
		return ""
	}
	return a.client.SelectRelay(response.Address, response.Relay)
}

// followRelay syncs the frames of the follower at address, and reports each to the leader without waiting for the
// answer. It returns once anything else needs an ordinary poll.
func (a *Archive) followRelay(ctx context.Context, address string) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	frames, start := make(chan *Frame, maxQueuedFrameCount), a.file.end
	tasks.Go(func() {
		defer cancel()
		if err := a.receiveFrames(ctx, address, start, frames); ctx.Err() == nil {
			slog.Debug("a coordinator stopped relaying frames", "address", address, "error", err)
			a.client.ReportRelayFailure(address)
		}
	})
	for isReported := false; !a.isMaintenanceDue() && !a.file.isChanged(); {
		if err := a.file.syncFrames(); err != nil {
			return err
		}
		a.published.Store(new(a.file.extent))
		request, err := a.makePoll()
		if err != nil {
			return err
		}
		if !isReported {
			tasks.Go(func() {
				if !a.reportRelayedFrames(ctx, address, request) {
					cancel()
				}
			})
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(protocol.PollTimeout):
			isReported = true
		case frame := <-frames:
			if isAccepted, err := a.appendRelayedFrames(request, frame, frames); !isAccepted || err != nil {
				return err
			}
			isReported = false
			a.client.ProbeRelays()
		}
	}
	return nil
}

func (a *Archive) receiveFrames(
	ctx context.Context, address string, start protocol.ArchivePosition, frames chan<- *Frame,
) error {
	header := http.Header{protocol.ArchiveEndHeader: {rpc.EncodeHeader(start)}}
	response, err := a.client.Send(ctx, http.MethodGet, address, protocol.RelayedFramesRoute.Path, header, nil)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	for frame, err := range ReadFrames(response.Body) {
		if err != nil {
			return err
		}
		select {
		case frames <- frame:
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// appendRelayedFrames appends frame and those that are queued, which then share one sync.
func (a *Archive) appendRelayedFrames(
	request protocol.ArchiveRequest, frame *Frame, queued <-chan *Frame,
) (isAccepted bool, err error) {
	for remainingCount := len(queued); ; remainingCount-- {
		response := protocol.ArchiveResponse{Epoch: recovery.GetEpoch(frame.End.Term)}
		if isAccepted, err = a.acceptor.AcceptResponse(request, response); isAccepted {
			err = a.file.appendFrame(frame.Encode())
		}
		if !isAccepted || err != nil || remainingCount == 0 {
			return isAccepted, err
		}
		frame = <-queued
	}
}

// reportRelayedFrames polls the leader until the archive has grown beyond request, and returns whether the relay at
// address still serves.
func (a *Archive) reportRelayedFrames(ctx context.Context, address string, request protocol.ArchiveRequest) bool {
	for catalogPosition := request.Catalog; ; request = a.acceptor.MakePoll(request.Archive, request.SyncedIndex) {
		request.Catalog, request.HasRelay = catalogPosition, true
		response, err := rpc.CallLeaderWithIdleTimeout(ctx, a.client, protocol.PollArchive, request, idleTimeout)
		if err != nil {
			return false
		}
		isAccepted, _ := a.acceptor.AcceptResponse(request, response) // An ordinary poll repeats a failed save.
		end := a.published.Load().end
		if end.Index < response.OverdueIndex {
			a.client.ReportRelayFailure(address)
		}
		if !isAccepted || a.selectRelay(request, response) != address {
			return false
		}
		a.currentTime.Store(new(time.Now()))
		if end != request.Archive {
			return true
		}
	}
}
