package replication

import (
	"context"
	"maps"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	// archiveAbsenceTimeout is the time without a poll after which the leader stops waiting for archives.
	// The operator must be able to replace storage nodes that have all failed.
	archiveAbsenceTimeout = protocol.PollTimeout + time.Second
	// maxSyncRequestCount limits the storage nodes that sync their archives at once. The first one suffices.
	maxSyncRequestCount = 2
	// SyncRequestTimeout is the time after which another storage node is asked to sync.
	SyncRequestTimeout = 50 * time.Millisecond
)

// archiveSync holds back what the leader discloses until one storage node has synced it to its archive,
// so that a restore finds it. The zero value is ready for use.
type archiveSync struct {
	changed coalesce.Signal

	mutex       sync.Mutex
	syncedIndex uint64
	// deadline ends all waits, unless a poll extends it.
	deadline time.Time
	// requestTimes holds the unanswered requests for a sync, by storage node.
	requestTimes map[string]time.Time
}

// ExpectArchives makes ViewAgreed wait for the archives, for at least timeout from now.
func (r *Replica) ExpectArchives(timeout time.Duration) {
	a := &r.archiveSync
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if deadline := time.Now().Add(timeout); deadline.After(a.deadline) {
		a.deadline = deadline
	}
}

// RecordArchiveSync notes the poll of a storage node whose archive the log contains, and whose disk
// holds that through syncedIndex. It returns the highest such index.
func (r *Replica) RecordArchiveSync(nodeName string, syncedIndex uint64) uint64 {
	r.ExpectArchives(archiveAbsenceTimeout)
	a := &r.archiveSync
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.requestTimes, nodeName)
	if syncedIndex > a.syncedIndex {
		a.syncedIndex = syncedIndex
		a.changed.Broadcast()
	}
	return a.syncedIndex
}

// RequestArchiveSync reports whether the named storage node is to sync now, or enough others are.
func (r *Replica) RequestArchiveSync(nodeName string) bool {
	a := &r.archiveSync
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(
		a.requestTimes,
		func(_ string, start time.Time) bool { return time.Since(start) > SyncRequestTimeout },
	)
	if len(a.requestTimes) >= maxSyncRequestCount {
		return false
	}
	if a.requestTimes == nil {
		a.requestTimes = map[string]time.Time{}
	}
	a.requestTimes[nodeName] = time.Now()
	return true
}

// waitForArchive returns nil once an archive has synced the entry at index, or if no archive follows the log.
func (r *Replica) waitForArchive(ctx context.Context, index uint64) error {
	a := &r.archiveSync
	for {
		synced := a.changed.Subscribe()
		a.mutex.Lock()
		isSynced, timeout := a.syncedIndex >= index, time.Until(a.deadline)
		a.mutex.Unlock()
		if isSynced || timeout <= 0 {
			return nil
		}
		status, changed := r.GetStatus()
		if !status.IsLeader {
			return core.NewNotLeaderError(r.self, status.Leader)
		}
		select {
		case <-synced:
		case <-changed:
		case <-time.After(timeout):
		case <-ctx.Done():
			return protocol.NewError(
				protocol.CodeUnavailable,
				"no storage node has archived the state of %s",
				r.self.Name,
			)
		}
	}
}
