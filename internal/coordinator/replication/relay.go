package replication

import (
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

// Every storage node copies every entry. Beyond a fixed rate, the leader therefore names a follower and a checksum in
// place of a frame. A node appends the same bytes after the same poll either way, one round trip later.

const (
	// directBytesPerSecond covers 5 storage nodes at 100,000 releases a minute, and 15 at 30,000.
	directBytesPerSecond = 32 << 20
	directBurstSize      = 4 * chunkSize
	// minRelayedSize is about what a call costs the follower and the node.
	minRelayedSize = 16 << 10
)

// chooseRelay returns nil if the leader sends frame itself.
func (r *Replica) chooseRelay(
	status Status, name string, request protocol.ArchiveRequest, frame *encodedFrame,
) *protocol.FrameRelay {
	size := len(frame.encoded)
	if !request.AcceptsRelay || size < minRelayedSize || r.directFrames.AllowN(time.Now(), size) {
		return nil
	}
	followers := slices.DeleteFunc(slices.Clone(status.Members), func(member protocol.Node) bool {
		return member.Name == r.self.Name || slices.Contains(status.Learners, member.Name)
	})
	if len(followers) == 0 {
		return nil
	}
	// A node keeps its follower, so a failed one delays only its share of the nodes.
	rank := xxhash.Sum64String(name)
	if index := slices.Index(protocol.ListNames(status.ArchiveVoters), name); index >= 0 {
		rank = uint64(index)
	}
	address := followers[rank%uint64(len(followers))].Address
	return &protocol.FrameRelay{Address: address, LastIndex: frame.lastIndex, Checksum: frame.checksum}
}

func (r *Replica) getRelayedFrame(ctx context.Context, _ protocol.Peer, selected protocol.FrameRange) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.PollTimeout)
	defer cancel()
	for applied := r.applied.Subscribe(); r.readAppliedIndex() < selected.LastIndex; applied = r.applied.Subscribe() {
		select {
		case <-applied:
		case <-ctx.Done():
			return nil, protocol.NewError(protocol.CodeUnavailable,
				"%s has not applied entry %d", r.self.Name, selected.LastIndex)
		}
	}
	status, _ := r.GetStatus()
	frame, err := r.readArchiveFrame(frameKey{status.Term, selected.Start, selected.LastIndex})
	if frame == nil {
		return nil, protocol.NewError(protocol.CodeConflict, "%s has no entries from %d through %d (error: %v)",
			r.self.Name, selected.Start.Index+1, selected.LastIndex, err)
	}
	return frame.encoded, nil
}

func (r *Replica) readAppliedIndex() uint64 {
	snapshot := r.store.NewSnapshot()
	defer snapshot.Close()
	return core.GetAppliedIndex(snapshot)
}
