package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	clockCheckInterval = 5 * time.Second
	// maxLeaderClockOffset is far above the drift of a working clock, and below an invitation's lifetime.
	maxLeaderClockOffset = 24 * time.Hour
)

// monitorClock transfers the leadership whenever the leader's clock is wrong, until ctx ends. Such a leader
// refuses valid certificates and invitations, but keeps its quorum over open connections.
func (s *Server) monitorClock(ctx context.Context) {
	for rpc.Sleep(ctx, clockCheckInterval) == nil {
		if s.isLeaderWithWrongClock(ctx) {
			slog.Warn("transferring the leadership, because this host's clock differs from most coordinators' clocks",
				"min_offset", maxLeaderClockOffset)
			_ = s.replica.TransferLeadership() // It fails only when the server stops.
		}
	}
}

// isLeaderWithWrongClock reports that a majority of the voters are ahead of this leader, or a majority behind it.
// That is never true of the median clock, so the transfers end even if all clocks differ.
func (s *Server) isLeaderWithWrongClock(ctx context.Context) bool {
	status, _ := s.replica.GetStatus()
	if !status.IsLeader {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeProbeTimeout)
	defer cancel()
	var aheadCount, behindCount atomic.Int64
	var probes sync.WaitGroup
	for _, member := range status.Members {
		if member.Address == s.GetAddress() || slices.Contains(status.Learners, member.Name) {
			continue
		}
		probes.Go(func() {
			switch offset, err := s.client.GetClockOffset(ctx, member.Address); {
			case err != nil:
			case offset > maxLeaderClockOffset:
				aheadCount.Add(1)
			case offset < -maxLeaderClockOffset:
				behindCount.Add(1)
			}
		})
	}
	probes.Wait()
	return 2*int(max(aheadCount.Load(), behindCount.Load())) > len(status.Members)-len(status.Learners)
}
