package handover

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// maxStorageProbeCount bounds the handshakes of a check.
const maxStorageProbeCount = 5

// hasHandshakeTimeouts reports that no new connection to any of nodes succeeds, and that one times out.
func (m *Monitor) hasHandshakeTimeouts(ctx context.Context, nodes []protocol.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return !m.completeHandshakes(ctx, nodes, 1) && errors.Is(ctx.Err(), context.DeadlineExceeded)
}

// cannotDialStorage reports that half of the storage nodes that keep calling this leader accept no connection from it.
func (m *Monitor) cannotDialStorage(ctx context.Context, nodes []protocol.Node) bool {
	listCallers := func(nodes []protocol.Node, start time.Time) []protocol.Node {
		return slices.DeleteFunc(slices.Clone(nodes), func(node protocol.Node) bool {
			return m.GetCallTime(protocol.Peer{Name: node.Name, Role: protocol.RoleStorage}).Before(start)
		})
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	startTime := time.Now()
	callers := listCallers(nodes, startTime.Add(-retryTimeout))
	callers = callers[:min(len(callers), maxStorageProbeCount)]
	if len(callers) == 0 || m.completeHandshakes(ctx, callers, len(callers)/2+1) {
		return false
	}
	// A node that has just stopped refuses connections too, but makes no further call.
	<-ctx.Done()
	return len(listCallers(callers, startTime)) == len(callers)
}

// completeHandshakes reports whether new connections to requiredCount of nodes succeed.
func (m *Monitor) completeHandshakes(ctx context.Context, nodes []protocol.Node, requiredCount int) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var successCount atomic.Int64
	var probes sync.WaitGroup
	for index, node := range nodes {
		probes.Go(func() {
			// The first nodes usually suffice.
			if index >= requiredCount && rpc.Sleep(ctx, probeHedgeDelay) != nil {
				return
			}
			_, err := m.Client.GetServerKeyDigest(ctx, node.Address)
			if err == nil && successCount.Add(1) == int64(requiredCount) {
				cancel()
			}
		})
	}
	probes.Wait()
	return successCount.Load() >= int64(requiredCount)
}
