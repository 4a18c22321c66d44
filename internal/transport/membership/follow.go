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
	pollIdleTimeout      = protocol.PollTimeout + refreshTimeout
)

// CatchUp is Refresh for a server that starts. The saved directory may predate a revocation, so
// without a leader it takes the newest directory of the other nodes.
func (t *Tracker) CatchUp(ctx context.Context) error {
	err := t.Refresh(ctx)
	if err != nil {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		t.copyFromNodes(ctx)
	}
	return err
}

// Run follows the directory until ctx ends. While the leader is absent or slow, it copies from the other nodes.
func (t *Tracker) Run(ctx context.Context) {
	var announcer sync.WaitGroup
	defer announcer.Wait()
	if t.client.Identity.Role == protocol.RoleStorage {
		announcer.Go(func() { t.announceNode(ctx) })
		announcer.Go(func() { t.announceAfterRefusals(ctx) })
	}
	t.followDirectory(ctx, t.saveSnapshot)
}

func (t *Tracker) followDirectory(ctx context.Context, save func(*Snapshot) error) {
	// A stalled disk must not delay the news of a revocation, so another goroutine saves.
	changes := make(chan struct{}, 1)
	var saver sync.WaitGroup
	saver.Go(func() { t.saveChanges(changes, save) })
	defer saver.Wait()
	defer close(changes)
	requestSave := func() {
		select {
		case changes <- struct{}{}:
		default:
		}
	}
	defer t.copiers.Wait()
	for knownRevision, isFailing := uint64(0), false; ctx.Err() == nil; {
		pollContext, finishPoll := context.WithCancel(ctx)
		// A leader that sends slowly must not delay a suspension that the other nodes have.
		t.copiers.Go(func() {
			for delay := pollIdleTimeout; rpc.Sleep(pollContext, delay) == nil; delay = refreshTimeout {
				t.copyFromNodes(ctx)
				requestSave()
			}
		})
		var err error
		knownRevision, err = t.pollLeader(pollContext, knownRevision)
		finishPoll()
		if err != nil && rpc.Sleep(ctx, retryInterval) == nil {
			if !isFailing {
				slog.Warn("the leader does not serve the directory; copying it from other nodes", "error", err)
			}
			t.copyFromNodes(ctx)
		}
		isFailing = err != nil
		requestSave()
	}
}

// saveChanges saves the newest snapshot, if it is unsaved, after each element of changes and at their end.
// It repeats a failed save until it succeeds. Each calibration changes thresholds, so those wait for the next save.
func (t *Tracker) saveChanges(changes <-chan struct{}, save func(*Snapshot) error) {
	var saved *Snapshot
	var retry <-chan time.Time
	for isOpen := true; isOpen; {
		select {
		case _, isOpen = <-changes:
		case <-retry:
		}
		snapshot := t.GetSnapshot()
		if snapshot == saved || (isOpen && snapshot.differsOnlyInThresholds(saved)) {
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
	directory, err := t.fetchDirectory(ctx, knownRevision)
	if err == nil {
		t.lastPollTime.Store(new(time.Now()))
	}
	if err != nil || directory.Revision == knownRevision {
		return knownRevision, err
	}
	t.installDirectory(directory)
	return directory.Revision, nil
}

// fetchDirectory is rpc.Client.GetDirectory, except that installDirectory records the key history.
func (t *Tracker) fetchDirectory(ctx context.Context, knownRevision uint64) (*protocol.Directory, error) {
	known := t.GetSnapshot()
	request := protocol.DirectoryRequest{KnownRevision: knownRevision, KnownMembersDigest: known.getMembersDigest()}
	directory, err := rpc.CallLeaderWithIdleTimeout(ctx, t.client, protocol.GetDirectory, request, pollIdleTimeout)
	if err == nil {
		if directory.Members == nil {
			directory.Members = known.Members
		}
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

// copyFromNodes needs no quorum, because coordinators sign only committed revisions. It returns within
// refreshTimeout. The fastest copy that is still arriving continues until ctx ends; see transferSet.
func (t *Tracker) copyFromNodes(ctx context.Context) {
	var calls sync.WaitGroup
	known := t.GetSnapshot()
	request := protocol.DirectoryRequest{KnownRevision: known.Revision}
	for _, node := range slices.Concat(known.Coordinators, protocol.MergeNodes(known.StorageNodes, known.NextStorageNodes)) {
		if node.Name == t.client.Identity.Name {
			continue
		}
		callContext, cancel := context.WithCancel(ctx)
		started := t.transfers.startTransfer(node.Address, known.Revision, cancel, time.Now())
		if started == nil {
			cancel()
			continue
		}
		calls.Go(func() {
			defer t.transfers.finishTransfer(started)
			directory, err := rpc.CallWithProgress(
				callContext,
				t.client,
				node.Address,
				protocol.CopyDirectory,
				request,
				refreshTimeout,
				started.recordProgress,
			)
			if err == nil {
				if err := t.installCopy(&directory); err != nil {
					refusalLogLimit.Do(func() { slog.Warn("refused a directory", "node", node.Name, "error", err) })
				}
			}
		})
	}
	waitContext, finishWait := context.WithTimeout(ctx, refreshTimeout)
	t.copiers.Go(func() {
		calls.Wait()
		finishWait()
	})
	<-waitContext.Done()
	t.transfers.cancelSlowerTransfers(time.Now())
}

// CopyDirectory answers protocol.CopyDirectory.
func (t *Tracker) CopyDirectory(
	_ context.Context,
	_ protocol.Peer,
	request protocol.DirectoryRequest,
) (protocol.Directory, error) {
	return t.GetSnapshot().CopyIfNewer(request), nil
}
