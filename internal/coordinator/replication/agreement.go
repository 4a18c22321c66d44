package replication

import (
	"context"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

const agreementTimeout = 2 * time.Second

// agreedIndex is immutable.
type agreedIndex struct {
	index uint64
	// changed is closed when the value is replaced.
	changed chan struct{}
}

func (r *Replica) setAgreedIndex(index uint64) {
	if previous := r.agreed.Swap(&agreedIndex{index, make(chan struct{})}); previous != nil {
		close(previous.changed)
	}
	// An empty entry has no result, but reads wait for its archiving too.
	r.applied.Broadcast()
}

// ViewAgreed is View, but returns nil only once a majority of the voters have computed the same
// state, and the archives have synced it. After an error, the caller must not sign or reveal what read
// has found.
func (r *Replica) ViewAgreed(ctx context.Context, read func(kv.Reader)) error {
	index := func() uint64 {
		snapshot := r.store.NewSnapshot()
		defer snapshot.Close()
		read(core.NewStateReader(snapshot))
		return core.GetAppliedIndex(snapshot)
	}()
	if err := r.waitForAgreedIndex(ctx, index); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, archiveAbsenceTimeout+time.Second)
	defer cancel()
	return r.waitForArchive(ctx, index)
}

// GetAppliedIndex returns the index of the last entry that View shows.
func (r *Replica) GetAppliedIndex() uint64 {
	snapshot := r.store.NewSnapshot()
	defer snapshot.Close()
	return core.GetAppliedIndex(snapshot)
}

func (r *Replica) waitForAgreedIndex(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	for agreed := r.agreed.Load(); agreed.index < index; agreed = r.agreed.Load() {
		select {
		case <-agreed.changed:
		case <-ctx.Done():
			return protocol.NewError(
				protocol.CodeUnavailable,
				"no majority of the coordinators has confirmed the state of %s",
				r.self.Name,
			)
		}
	}
	return nil
}
