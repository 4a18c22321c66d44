package storage

import (
	"context"
	"sync"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/repair"
)

// readiness records the catch-up that follows the start of a node, a loss of shards, or a new pool ID.
type readiness struct {
	mutex sync.Mutex
	// target is nil until the catalog has been current since then.
	target *readinessTarget
}

type readinessTarget struct {
	// layoutRevision stays fixed, so that a node under load reaches it.
	layoutRevision uint64
	generation     repair.Generation
	isReached      bool
}

// CheckReadiness returns nil once the node has its archive, and the shards that the ledger assigned to it
// before its start or its last loss of shards. A rollout can then stop the next node. A later outage of the
// ledger does not end the readiness, because the node still serves pinned versions.
func (n *Node) CheckReadiness(ctx context.Context) error {
	n.readiness.mutex.Lock()
	defer n.readiness.mutex.Unlock()
	generation, err := n.repair.GetGeneration()
	if err != nil {
		return err
	}
	if n.readiness.target == nil || n.readiness.target.generation != generation {
		if err := n.catalog.Synchronize(ctx); err != nil {
			return err
		}
		position, err := n.catalog.GetPosition()
		if err != nil {
			return err
		}
		n.readiness.target = &readinessTarget{layoutRevision: position.LayoutRevision, generation: generation}
	}
	target := n.readiness.target
	if !target.isReached && (!n.archive.IsCurrent() || !n.repair.HasShards(target.layoutRevision, generation)) {
		return protocol.NewError(protocol.CodeNotReady, "%s is still repairing its shards or its archive", n.name)
	}
	target.isReached = true
	return nil
}
