package replication

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	agreementTimeout = 2 * time.Second
	// acknowledgmentTimeout is below the timeout of a caller's attempt, so that the refusal reaches it.
	acknowledgmentTimeout = 2 * protocol.PollTimeout
)

// sharedIndex is a log index for which goroutines wait. The zero value is ready for use.
type sharedIndex struct {
	index   atomic.Uint64
	changed coalesce.Signal
}

func (s *sharedIndex) get() uint64 { return s.index.Load() }

func (s *sharedIndex) set(index uint64) {
	s.index.Store(index)
	s.changed.Broadcast()
}

// raise needs no atomic comparison, because either the node or its one tracker calls it.
func (s *sharedIndex) raise(index uint64) {
	if index > s.get() {
		s.set(index)
	}
}

// ViewAgreed is View, but returns nil only once the state is acknowledged: a majority of the coordinators have
// computed it, and a majority of the archives have synced it. After an error, the caller must not sign or reveal what
// read has found.
func (r *Replica) ViewAgreed(ctx context.Context, read func(kv.Reader)) error {
	snapshotCount := r.snapshotCount.Load()
	return r.waitForAcknowledgment(ctx, r.viewAtIndex(read), snapshotCount)
}

// ViewComputed is ViewAgreed without the archives. It suits a part of the state that is known to be acknowledged.
func (r *Replica) ViewComputed(ctx context.Context, read func(kv.Reader)) error {
	return r.waitForAgreedIndex(ctx, r.viewAtIndex(read))
}

func (r *Replica) viewAtIndex(read func(kv.Reader)) (index uint64) {
	snapshot := r.store.NewSnapshot()
	defer snapshot.Close()
	read(core.NewStateReader(snapshot))
	return core.GetAppliedIndex(snapshot)
}

func (r *Replica) waitForAgreedIndex(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	for advanced := r.agreed.changed.Subscribe(); r.agreed.get() < index; advanced = r.agreed.changed.Subscribe() {
		select {
		case <-advanced:
		case <-ctx.Done():
			return protocol.NewError(protocol.CodeUnavailable,
				"no majority of the coordinators has confirmed the state of %s", r.self.Name)
		}
	}
	return nil
}

// waitForAcknowledgment waits for the entry that was at index before the state's replacement number snapshotCount+1.
func (r *Replica) waitForAcknowledgment(ctx context.Context, index, snapshotCount uint64) error {
	ctx, cancel := context.WithTimeout(ctx, acknowledgmentTimeout)
	defer cancel()
	for {
		advanced := r.acknowledged.changed.Subscribe()
		isAcknowledged := r.acknowledged.get() >= index
		status, changed := r.GetStatus()
		if r.snapshotCount.Load() != snapshotCount || !isAcknowledged && status.Leader.Name == "" {
			return core.NewNotLeaderError(r.self, status.Leader)
		} else if isAcknowledged {
			return r.waitForAgreedIndex(ctx, index)
		}
		select {
		case <-advanced:
		case <-changed:
		case <-ctx.Done():
			return r.describeMissingArchives(status)
		}
	}
}

func (r *Replica) describeMissingArchives(status Status) error {
	if !status.IsLeader {
		return core.NewNotLeaderError(r.self, status.Leader)
	}
	refusal := protocol.NewError(protocol.CodeUnavailable, "no majority of the storage nodes has synced the ledger")
	if names := status.Archives.ListUncountedVoters(); len(names) > 0 {
		refusal.Message += "; start " + strings.Join(names, ",") + ", or, if they are destroyed, " +
			"see 'cirrus alliance restore --help'"
		refusal.IsRecoveryBlocked = true
	}
	return refusal
}
