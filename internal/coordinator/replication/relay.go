package replication

import (
	"net/http"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// Every storage node copies every entry. A follower has the same committed entries as the leader, and across regions
// it has them earlier (core/commit.go), so a node may take its frames from one. It still reports each sync to the
// leader, whose rules for an acknowledgment are unchanged.

const (
	// directBytesPerSecond covers 5 storage nodes at 100,000 releases a minute, and 15 at 30,000. Below it, a relay
	// costs more calls than it saves.
	directBytesPerSecond = 32 << 20
	directBurstSize      = 8 * chunkSize
	minBusyDuration      = 5 * time.Second
	// relayTimeout is the time by which a relay may trail the leader.
	relayTimeout = 200 * time.Millisecond
)

func (r *Replica) recordCommandSize(size int) {
	status, _ := r.GetStatus()
	if now := time.Now(); !r.directBytes.AllowN(now, size*len(status.ArchiveVoters)) {
		r.busyEndMs.Store(now.Add(minBusyDuration).UnixMilli())
	}
}

func (r *Replica) adviseRelay(status Status, name string) protocol.RelayAdvice {
	return protocol.RelayAdvice{
		IsBusy: time.Now().UnixMilli() < r.busyEndMs.Load(),
		Rank:   1 + slices.IndexFunc(status.ArchiveVoters, func(node protocol.Node) bool { return node.Name == name }),
	}
}

// serveRelayedFrames pushes each frame. A call for each would wait for the node's link twice, and a busy link would
// then bound the rate of the whole ledger.
func (r *Replica) serveRelayedFrames(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
	var end protocol.ArchivePosition
	if err := rpc.DecodeHeader(request.Header, protocol.ArchiveEndHeader, &end); err != nil {
		return err
	}
	ctx, output, controller := request.Context(), rpc.NewStreamWriter(writer), http.NewResponseController(writer)
	// After any failure, the node returns to the leader, which finds the cause.
	for controller.Flush() == nil && ctx.Err() == nil {
		if r.waitForAppliedIndex(ctx, end.Index+1, protocol.PollTimeout, nil); r.applied.get() <= end.Index {
			continue
		}
		status, _ := r.GetStatus()
		frame, _ := r.readArchiveFrame(frameKey{term: status.Term, start: end})
		if frame == nil {
			break
		}
		_, _ = output.Write(frame.encoded) // Flush repeats the error.
		end = frame.end
	}
	return nil
}
