package fitter

import (
	"cmp"
	"context"
	"fmt"

	"cirrus.example/cirrus/internal/kv"
	"cirrus.example/cirrus/internal/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/catalog"
)

// ListPendingModels answers protocol.ListPendingModels. Any node can, because a plan is a function
// of the pool log and the directory.
func (f *Fitter) ListPendingModels(
	ctx context.Context, _ protocol.Peer, request protocol.PendingModelsRequest,
) (protocol.PendingModels, error) {
	if err := f.Catalog.Synchronize(ctx); err != nil {
		return protocol.PendingModels{}, err
	}
	if err := f.Members.Refresh(ctx); err != nil {
		return protocol.PendingModels{}, err
	}
	return catalog.Read(f.Catalog, func(store kv.Reader) (protocol.PendingModels, error) { return f.findPendingModels(store, request) })
}

func (f *Fitter) findPendingModels(store kv.Reader, request protocol.PendingModelsRequest) (protocol.PendingModels, error) {
	pending := protocol.PendingModels{
		Tables: []string{}, Version: cmp.Or(max(0, request.Version), poollog.GetVersion(store)), Problems: map[string]string{},
	}
	directory := f.Members.GetSnapshot().Directory
	for _, table := range directory.Tables {
		if request.Table != "" && request.Table != table.Name {
			continue
		}
		plan, err := planModel(store, directory, table.Name)
		if err != nil {
			return pending, err
		}
		failure := f.Node.FindFitFailure(table.Name)
		// While no model can be stored, readers continue with a safe one.
		isAwaited := plan.isUrgent || (f.Node.CanStore() && hasAnyBatch(store, table.Name, plan.changedPublishers, pending.Version))
		if isAwaited && failure == "" {
			pending.Tables = append(pending.Tables, table.Name)
		}
		if problem := describeProblem(plan, directory.ColluderCount, failure); problem != "" {
			pending.Problems[table.Name] = problem
		}
	}
	return pending, nil
}

// describeProblem returns "" for a table whose view is served and kept current, or that has no batch yet.
func describeProblem(plan modelPlan, colluderCount int, failure string) string {
	isServed := plan.previous.HasModel()
	state := "there is no consensus view yet"
	if plan.previous.IsWithdrawal() {
		state = "the consensus view is withdrawn, because " + plan.previous.Reason
	} else if isServed {
		state = "the consensus view is not updated"
	}
	switch {
	case plan.previous.Index < 0 && len(plan.sources) == 0:
		return ""
	case !plan.hasEnoughPublishers:
		return fmt.Sprintf("%s; it needs unrecalled batches of %d active sites at a colluder count of %d, and has those of %d",
			state, protocol.GetMinPublisherCount(colluderCount), colluderCount, len(plan.sources))
	case failure != "":
		return fmt.Sprintf("%s; %s", state, failure)
	case !isServed:
		return state + "; a model is being fitted"
	}
	return ""
}

func hasAnyBatch(store kv.Reader, table string, sites []string, version int64) bool {
	for _, site := range sites {
		for range catalog.ScanPublisher(store, table, site, version) {
			return true
		}
	}
	return false
}
