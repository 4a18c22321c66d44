package membership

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
	retryInterval        = 200 * time.Millisecond
	saveRetryInterval    = time.Second
	profileUpdateTimeout = 2 * time.Second
)

// CatchUp is Refresh for a server that starts. The saved directory may predate a revocation, so
// without a leader it takes the newest directory of the other nodes.
func (t *Tracker) CatchUp(ctx context.Context) error {
	err := t.Refresh(ctx)
	if err != nil {
		t.copyFromNodes(ctx)
	}
	return err
}

// Run follows the directory until ctx ends. While no leader answers, it copies from the other nodes.
func (t *Tracker) Run(ctx context.Context) { t.followDirectory(ctx, t.saveSnapshot) }

func (t *Tracker) followDirectory(ctx context.Context, save func(*Snapshot) error) {
	// A stalled disk must not delay the news of a revocation, so another goroutine saves.
	changes := make(chan struct{}, 1)
	var saver sync.WaitGroup
	saver.Go(func() { t.saveChanges(changes, save) })
	defer saver.Wait()
	defer close(changes)
	for knownRevision, isFailing := uint64(0), false; ctx.Err() == nil; {
		var err error
		if knownRevision, err = t.pollLeader(ctx, knownRevision); err != nil && rpc.Sleep(ctx, retryInterval) == nil {
			if !isFailing {
				slog.Warn("the leader does not serve the directory; copying it from other nodes", "error", err)
			}
			restoreID := t.GetSnapshot().RestoreID
			t.copyFromNodes(ctx)
			if snapshot := t.GetSnapshot(); snapshot.RestoreID != restoreID || len(snapshot.unorderedCopies) > 0 {
				knownRevision = 0 // The leader's unchanged directory may have to replace the copy.
			}
		}
		isFailing = err != nil
		select {
		case changes <- struct{}{}:
		default:
		}
	}
}

// saveChanges saves the newest snapshot, if it is unsaved, after each element of changes and at their end.
// It repeats a failed save until it succeeds.
func (t *Tracker) saveChanges(changes <-chan struct{}, save func(*Snapshot) error) {
	var saved *Snapshot
	var retry <-chan time.Time
	for isOpen := true; isOpen; {
		select {
		case _, isOpen = <-changes:
		case <-retry:
		}
		snapshot := t.GetSnapshot()
		if snapshot == saved {
			continue
		}
		if err := save(snapshot); err != nil {
			if retry == nil {
				slog.Warn("the directory was not saved", "error", err)
			}
			retry = time.After(saveRetryInterval)
		} else {
			saved, retry = snapshot, nil
		}
	}
}

func (t *Tracker) pollLeader(ctx context.Context, knownRevision uint64) (revision uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.PollTimeout+refreshTimeout)
	defer cancel()
	requestSnapshot := t.GetSnapshot()
	directory, err := t.fetchDirectory(ctx, knownRevision)
	if err != nil || directory.Revision == knownRevision {
		return knownRevision, err
	}
	if needsRepeat := t.installDirectory(directory, requestSnapshot); needsRepeat {
		return 0, nil
	}
	return directory.Revision, nil
}

// fetchDirectory is rpc.Client.GetDirectory, except that installDirectory records the key history.
func (t *Tracker) fetchDirectory(ctx context.Context, knownRevision uint64) (*protocol.Directory, error) {
	request := protocol.DirectoryRequest{KnownRevision: knownRevision}
	directory, err := rpc.CallLeader(ctx, t.client, protocol.GetDirectory, request)
	if err == nil {
		updateProfile(func() {
			t.client.RecordCoordinators(directory.Coordinators)
			t.client.RecordStorageNodes(directory.GetTargetNodes())
		})
	}
	return &directory, err
}

// updateProfile leaves an update that a stalled disk blocks to finish in the background.
func updateProfile(update func()) {
	done := make(chan struct{})
	go func() {
		update()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(profileUpdateTimeout):
	}
}

// copyFromNodes needs no quorum, because coordinators sign only committed revisions.
func (t *Tracker) copyFromNodes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	known := t.GetSnapshot()
	request := protocol.DirectoryRequest{KnownRevision: known.Revision}
	if known.IsRestoring {
		request.KnownRevision = 0 // A later restore may have a lower revision.
	}
	for _, node := range slices.Concat(known.Coordinators, protocol.MergeNodes(known.StorageNodes, known.NextStorageNodes)) {
		if node.Name == t.client.Identity.Name {
			continue
		}
		calls.Go(func() {
			if directory, err := rpc.Call(ctx, t.client, node.Address, protocol.CopyDirectory, request); err == nil {
				if err := t.installCopy(&directory); err != nil {
					refusalLogLimit.Do(func() { slog.Warn("refused a directory", "node", node.Name, "error", err) })
				}
			}
		})
	}
}

// CopyDirectory answers protocol.CopyDirectory.
func (t *Tracker) CopyDirectory(
	_ context.Context,
	_ protocol.Peer,
	request protocol.DirectoryRequest,
) (protocol.Directory, error) {
	return t.GetSnapshot().CopyIfNewer(request), nil
}

// RegisterRestoreRoute serves protocol.GetNodeDirectory. Like the archive's routes, it checks the certificate
// only, because the directory may be empty or lack the restored coordinator.
func (t *Tracker) RegisterRestoreRoute(router *rpc.Router) {
	routes := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(routes, protocol.GetNodeDirectory, t.CopyDirectory)
	router.Handle(protocol.GetNodeDirectory.Path, routes)
}
