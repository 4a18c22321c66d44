package fitter

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// ListPendingModels answers protocol.ListPendingModels from memory. Any node can, because a plan
// is a function of the pool log and the directory.
func (f *Fitter) ListPendingModels(
	ctx context.Context, _ protocol.Peer, request protocol.PendingModelsRequest,
) (protocol.PendingModels, error) {
	// A caller that names a version continues a wait, and needs nothing that is newer.
	current := f.planner.current.Load()
	if request.Version <= 0 || current == nil || current.version < request.Version || f.Catalog.IsLagging() {
		var err error
		if current, err = f.synchronizePlans(ctx); err != nil {
			return protocol.PendingModels{}, err
		}
	}
	request.Version = cmp.Or(max(0, request.Version), current.version)
	timeout := time.After(protocol.PollTimeout)
	for {
		changed := f.planner.changed.Subscribe()
		current = cmp.Or(f.planner.current.Load(), current)
		pending := f.findPendingModels(current, request)
		if !request.Wait || len(pending.Tables) == 0 {
			return pending, nil
		}
		select {
		case <-changed:
		case <-timeout:
			return pending, nil
		case <-ctx.Done():
			return pending, protocol.NewError(protocol.CodeUnavailable, "the long poll was canceled")
		}
	}
}

// synchronizePlans returns plans that reflect everything that the ledger had committed at the call.
func (f *Fitter) synchronizePlans(ctx context.Context) (*plans, error) {
	if err := f.Catalog.Synchronize(ctx); err != nil {
		return nil, err
	}
	if err := f.Members.Refresh(ctx); err != nil {
		return nil, err
	}
	err := f.planBarrier.Run(ctx, func() error {
		_, err := f.planner.updatePlans()
		return err
	})
	current := f.planner.current.Load()
	if err == nil && current == nil {
		err = protocol.NewError(protocol.CodeUnavailable, "%s is still reading the pool log", f.Client.Identity.Name)
	}
	return current, err
}

func (f *Fitter) findPendingModels(current *plans, request protocol.PendingModelsRequest) protocol.PendingModels {
	pending := protocol.PendingModels{Tables: []string{}, Version: request.Version, Problems: map[string]string{}}
	for name, p := range current.tables {
		if request.Table != "" && request.Table != name {
			continue
		}
		failure := f.Node.FindFitFailure(name)
		// While no model can be stored, readers continue with a safe one.
		if p.isAwaited(request.Version) && failure == "" && !p.isUpgrading && (p.isUnsafe || f.Node.CanStore()) {
			pending.Tables = append(pending.Tables, name)
		} else if p.isAwaited(request.Version) && !p.isUnsafe {
			pending.BlockedTables = append(pending.BlockedTables, name)
		}
		if problem := describeProblem(p, failure); problem != "" {
			pending.Problems[name] = problem
		}
	}
	slices.Sort(pending.Tables)
	return pending
}

// describeProblem returns "" for a table whose view is served and kept current, or that has no batch yet.
func describeProblem(p *plan, failure string) string {
	state := "there is no consensus view yet"
	if p.previous.IsRefusal() {
		state = "there is no consensus view, because " + p.previous.Reason
	} else if p.previous.IsWithdrawal() {
		state = "the consensus view is withdrawn, because " + p.previous.Reason
	} else if p.previous.HasModel() {
		state = "the consensus view is not updated"
	}
	colluderCount := p.membership.ColluderCount
	switch {
	case p.previous.Index < 0 && len(p.publishers) == 0:
		return ""
	case !p.hasEnoughPublishers():
		return fmt.Sprintf(
			"%s; it needs unrecalled batches of %d active sites at a colluder count of %d, and has those of %d",
			state,
			protocol.GetMinPublisherCount(colluderCount),
			colluderCount,
			len(p.publishers),
		)
	case failure != "":
		return state + "; " + failure
	case p.isUnsafe && p.isUpgrading:
		return state + "; a model will be fitted once every node runs this release"
	case p.isUnsafe:
		return state + "; a model is being fitted"
	case p.previous.IsRefusal():
		return state
	}
	return ""
}
