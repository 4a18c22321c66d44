package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"sync"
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
		if successors, isWrong := s.isLeaderWithWrongClock(ctx); isWrong {
			slog.Warn("transferring the leadership, because this host's clock differs from most coordinators' clocks",
				"min_offset", maxLeaderClockOffset)
			_ = s.replica.TransferLeadership(successors...) // It fails only when the server stops.
		}
	}
}

// isLeaderWithWrongClock reports that a majority of the voters are ahead of this leader, or a majority behind it.
// successors names that majority. Each transfer to it moves toward the median clock, which is never wrong.
func (s *Server) isLeaderWithWrongClock(ctx context.Context) (successors []string, _ bool) {
	status, _ := s.replica.GetStatus()
	if !status.IsLeader {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeProbeTimeout)
	defer cancel()
	offsets := make([]time.Duration, len(status.Members))
	var probes sync.WaitGroup
	for index, member := range status.Members {
		if member.Address == s.GetAddress() || slices.Contains(status.Learners, member.Name) {
			continue
		}
		probes.Go(func() {
			if offset, err := s.client.GetClockOffset(ctx, member.Address); err == nil {
				offsets[index] = offset
			}
		})
	}
	probes.Wait()
	var aheadNames, behindNames []string
	for index, member := range status.Members {
		if offsets[index] > maxLeaderClockOffset {
			aheadNames = append(aheadNames, member.Name)
		} else if offsets[index] < -maxLeaderClockOffset {
			behindNames = append(behindNames, member.Name)
		}
	}
	if successors = aheadNames; len(behindNames) > len(aheadNames) {
		successors = behindNames
	}
	return successors, 2*len(successors) > len(status.Members)-len(status.Learners)
}
