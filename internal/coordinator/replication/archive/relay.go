package archive

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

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
	var reports sync.WaitGroup
	defer reports.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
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
			reports.Go(func() {
				if !a.reportRelayedFrames(ctx, address, request) {
					cancel()
				}
			})
		}
		response, err := rpc.CallWithIdleTimeout(
			ctx,
			a.client,
			address,
			protocol.GetRelayedFrame,
			a.file.end,
			idleTimeout,
		)
		if err != nil {
			if ctx.Err() == nil {
				slog.Debug("a coordinator did not relay a frame", "address", address, "error", err)
				a.client.ReportRelayFailure(address)
			}
			return nil
		}
		if isReported = len(response.Frame) == 0; isReported {
			continue
		}
		if isAccepted, err := a.acceptor.AcceptResponse(request, response); !isAccepted {
			return err
		}
		if err := a.file.appendFrame(response.Frame); err != nil {
			return err
		}
		a.client.ProbeRelays()
	}
	return nil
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
