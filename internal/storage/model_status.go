package storage

import (
	"context"

	"cirrus.example/cirrus/internal/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/catalog"
)

// listPendingModels gives the same answer at every node, because a plan is a function of the pool log.
func (n *Node) listPendingModels(ctx context.Context, _ protocol.Peer, _ protocol.Empty) (protocol.PendingModels, error) {
	pending := protocol.PendingModels{Tables: []string{}}
	if err := n.catalog.Synchronize(ctx); err != nil {
		return pending, err
	}
	directory := n.members.GetSnapshot().Directory
	for _, table := range directory.Tables {
		plan, err := catalog.Read(n.catalog, func(store kv.Reader) (modelPlan, error) { return planModel(store, directory, table.Name) })
		if err != nil {
			return pending, err
		}
		if plan.isUrgent || plan.addsPublisher {
			pending.Tables = append(pending.Tables, table.Name)
		}
	}
	return pending, nil
}
