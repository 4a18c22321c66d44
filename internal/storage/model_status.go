package storage

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/kv"
	"cirrus.example/cirrus/internal/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/catalog"
)

// awaitedModels holds protocol.StorageHealth.AwaitedModels, which heartbeats carry to the fitting node.
type awaitedModels struct {
	mutex   sync.Mutex
	indexes map[string]int64
}

func (a *awaitedModels) setIndex(table string, index int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.indexes == nil {
		a.indexes = map[string]int64{}
	}
	a.indexes[table] = index
}

func (a *awaitedModels) getIndexes() map[string]int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return maps.Clone(a.indexes)
}

// isModelAwaited reports whether a reader at any node has waited for the model of plan.
func (n *Node) isModelAwaited(table string, plan modelPlan) bool {
	// A model follows its sources, so its index is never the zero of a missing key.
	return n.awaitedModels.getIndexes()[table] == plan.previous.Index ||
		slices.ContainsFunc(n.members.GetSnapshot().StorageNodes, func(node protocol.Node) bool {
			health := n.peers.getPeer(node.Name).health.Load()
			return health != nil && health.AwaitedModels[table] == plan.previous.Index
		})
}

// listPendingModels can be answered by any node, because a plan is a function of the pool log and the directory.
func (n *Node) listPendingModels(ctx context.Context, _ protocol.Peer, request protocol.PendingModelsRequest) (protocol.PendingModels, error) {
	if err := n.catalog.Synchronize(ctx); err != nil {
		return protocol.PendingModels{}, err
	}
	if err := n.members.Refresh(ctx); err != nil {
		return protocol.PendingModels{}, err
	}
	return catalog.Read(n.catalog, func(store kv.Reader) (protocol.PendingModels, error) { return n.findPendingModels(store, request) })
}

func (n *Node) findPendingModels(store kv.Reader, request protocol.PendingModelsRequest) (protocol.PendingModels, error) {
	pending := protocol.PendingModels{Tables: []string{}, Version: cmp.Or(max(0, request.Version), poollog.GetVersion(store))}
	directory, write := n.members.GetSnapshot().Directory, n.planWrite()
	for _, table := range directory.Tables {
		if request.Table != "" && request.Table != table.Name {
			continue
		}
		plan, err := planModel(store, directory, table.Name)
		if err != nil {
			return pending, err
		}
		// While no model can be stored, readers continue with a safe one.
		if plan.isUrgent || write.writableCount > write.faultCount && hasAnyBatch(store, table.Name, plan.changedPublishers, pending.Version) {
			if pending.Tables = append(pending.Tables, table.Name); request.Table != "" {
				n.awaitedModels.setIndex(table.Name, plan.previous.Index)
			}
		}
	}
	return pending, nil
}

func hasAnyBatch(store kv.Reader, table string, sites []string, version int64) bool {
	for _, site := range sites {
		for range catalog.ScanPublisher(store, table, site, version) {
			return true
		}
	}
	return false
}
