package replication

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
)

// A busy replica's newest state is never acknowledged yet, so a read of it waits for the archives. The replica therefore
// keeps a snapshot of each state from the newest acknowledged one on.

// maxRetainedViewCount applies while the archives are down.
const maxRetainedViewCount = 64

type retainedView struct {
	term, index    uint64
	getSnapshot    func() core.Snapshot
	referenceCount atomic.Int64
}

func (v *retainedView) release() {
	if v.referenceCount.Add(-1) == 0 {
		v.getSnapshot().Close()
	}
}

// retainedViews is in log order, and of one term.
type retainedViews struct {
	mutex sync.Mutex
	views []*retainedView
}

// getDisclosedIndex bounds the index of any state that has left a coordinator in this leader's term.
func (r *Replica) getDisclosedIndex() uint64 { return min(r.acknowledged.get(), r.agreed.get()) }

// retainView is called on the goroutine of Run, after the commands up to applied were applied.
func (r *Replica) retainView(status Status, applied core.Position) {
	disclosedIndex := r.getDisclosedIndex()
	remainingCount := r.releaseViews(func(view *retainedView) bool {
		return status.Leader.Name == "" || view.term != status.Term || view.index < disclosedIndex
	})
	// An earlier leader may have disclosed any entry of its term, beyond the index that it last announced.
	if status.Leader.Name == "" || applied.Term != status.Term || remainingCount == maxRetainedViewCount {
		return
	}
	view := &retainedView{term: status.Term, index: applied.Index, getSnapshot: r.store.DeferSnapshot()}
	view.referenceCount.Store(1)
	r.retained.mutex.Lock()
	defer r.retained.mutex.Unlock()
	r.retained.views = append(r.retained.views, view)
}

func (r *Replica) releaseViews(isObsolete func(*retainedView) bool) (remainingCount int) {
	r.retained.mutex.Lock()
	defer r.retained.mutex.Unlock()
	r.retained.views = slices.DeleteFunc(r.retained.views, func(view *retainedView) bool {
		if !isObsolete(view) {
			return false
		}
		view.release()
		return true
	})
	return len(r.retained.views)
}

func (r *Replica) releaseAllViews() { r.releaseViews(func(*retainedView) bool { return true }) }

// acquireView returns the first view of term from minIndex on, or nil. The caller must release it.
func (r *Replica) acquireView(term, minIndex uint64) *retainedView {
	r.retained.mutex.Lock()
	defer r.retained.mutex.Unlock()
	for _, view := range r.retained.views {
		if view.term == term && view.index >= minIndex {
			view.referenceCount.Add(1)
			return view
		}
	}
	return nil
}

// ViewEarliest is ViewAgreed for the earliest state that satisfies isSufficient and contains everything which
// this replica knew to be acknowledged before the call, or else for the newest state. It seldom has to wait.
func (r *Replica) ViewEarliest(ctx context.Context, isSufficient func(kv.Reader) bool, read func(kv.Reader)) error {
	snapshotCount := r.snapshotCount.Load()
	status, _ := r.GetStatus()
	readIfSufficient := func(view *retainedView) bool {
		defer view.release()
		state := core.NewStateReader(view.getSnapshot())
		if !isSufficient(state) {
			return false
		}
		read(state)
		return true
	}
	for minIndex := r.getDisclosedIndex(); ; {
		view := r.acquireView(status.Term, minIndex)
		if view == nil {
			return r.ViewAgreed(ctx, read)
		} else if readIfSufficient(view) {
			return r.waitForAcknowledgment(ctx, view.index, snapshotCount)
		}
		minIndex = view.index + 1
	}
}
