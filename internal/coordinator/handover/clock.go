package handover

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	clockCheckInterval = 5 * time.Second
	// maxClockOffset is far above the drift of a working clock, and below an invitation's lifetime.
	maxClockOffset = 24 * time.Hour
	// maxStorageClockCount bounds the handshakes of a check. Every leader asks the same nodes.
	maxStorageClockCount = 7
)

// CheckClock fails while this coordinator leads with a wrong clock, so that it issues no invalid certificate.
func (m *Monitor) CheckClock() error {
	if offset := time.Duration(m.clockOffset.Load()); offset != 0 {
		return protocol.NewError(protocol.CodeUnavailable,
			"%s issues no certificate, because most nodes' clocks differ from its own by %v; correct the clocks",
			m.Client.Identity.Name, offset.Round(time.Hour))
	}
	return nil
}

// monitorClock transfers the leadership whenever the leader's clock is wrong, until ctx ends. Such a leader
// refuses valid certificates and invitations, but keeps its quorum over open connections.
func (m *Monitor) monitorClock(ctx context.Context) {
	for rpc.Sleep(ctx, clockCheckInterval) == nil {
		m.checkClocks(m.fetchClockOffsets(ctx))
	}
}

// fetchClockOffsets maps the name of each node that answers to the lead of its clock. A follower asks none.
func (m *Monitor) fetchClockOffsets(ctx context.Context) map[string]time.Duration {
	group := m.GetGroup()
	if !group.IsLeader {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	offsets := map[string]time.Duration{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	storageNodes := group.StorageNodes[:min(len(group.StorageNodes), maxStorageClockCount)]
	for _, node := range slices.Concat(group.OtherVoters, storageNodes) {
		probes.Go(func() {
			if offset, err := m.Client.GetClockOffset(ctx, node.Address); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				offsets[node.Name] = offset
			}
		})
	}
	probes.Wait()
	return offsets
}

// checkClocks compares this leader's clock with the median one. Each transfer moves toward that, which no leader
// finds wrong.
func (m *Monitor) checkClocks(offsets map[string]time.Duration) {
	for _, sign := range []time.Duration{1, -1} {
		var differences []time.Duration
		for _, offset := range offsets {
			if sign*offset > maxClockOffset {
				differences = append(differences, sign*offset)
			}
		}
		if 2*len(differences) <= len(offsets)+1 {
			continue
		}
		m.clockOffset.Store(int64(sign * slices.Min(differences)))
		successors := slices.DeleteFunc(protocol.ListNames(m.GetGroup().OtherVoters), func(name string) bool {
			return sign*offsets[name] <= maxClockOffset
		})
		slog.Warn("this leader's clock differs from most nodes' clocks",
			"min_offset", sign*slices.Min(differences), "successors", successors)
		if len(successors) > 0 {
			m.Transfer(successors...)
		}
		return
	}
	m.clockOffset.Store(0)
}
