package replication

import (
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/protocol"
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

func (r *Replica) getRelayedFrame(
	ctx context.Context, _ protocol.Peer, end protocol.ArchivePosition,
) (response protocol.ArchiveResponse, _ error) {
	r.waitForAppliedIndex(ctx, end.Index+1, protocol.PollTimeout, nil)
	status, _ := r.GetStatus()
	frame, err := r.readArchiveFrame(frameKey{term: status.Term, start: end})
	if err != nil {
		return response, protocol.NewError(protocol.CodeConflict, "%s: %v", r.self.Name, err)
	}
	if frame != nil {
		response.Frame, response.HasMore = frame.encoded, len(frame.encoded) >= chunkSize
		response.Epoch = recovery.GetEpoch(frame.lastTerm)
	}
	return response, nil
}
