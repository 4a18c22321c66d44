package replication

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	// archiveAbsenceTimeout is the time without a poll after which the leader stops waiting for an archive.
	// The operator must be able to replace storage nodes that have all failed.
	archiveAbsenceTimeout = protocol.PollTimeout + time.Second
	// maxTickDuration limits the running time between two ticks. The rest is a pause of this replica.
	maxTickDuration = 10 * core.TickInterval
	// SyncRequestTimeout is the time after which another storage node is asked to sync.
	SyncRequestTimeout = 50 * time.Millisecond
)

// archiveSync holds back what the leader discloses until a majority of the storage nodes have synced it to
// their archives, so that a confirmation or a restore finds it in any majority. The zero value is ready for use.
type archiveSync struct {
	changed coalesce.Signal

	mutex sync.Mutex
	// runningTime is the clock of every deadline. It excludes the pauses of this replica, which receives no
	// poll during them.
	runningTime  time.Duration
	lastTickTime time.Time
	// syncedIndex is the highest index that a majority has synced.
	syncedIndex uint64
	followers   map[string]archiveFollower
	// deadline ends the wait for the nodes that have not polled yet.
	deadline time.Duration
	// maxRequestCount limits the storage nodes that sync their archives at once.
	maxRequestCount int
	// requestTimes holds the unanswered requests for a sync, by storage node.
	requestTimes map[string]time.Time
}

type archiveFollower struct {
	syncedIndex uint64
	// deadline ends the wait for this node, unless a poll extends it.
	deadline time.Duration
}

// advanceClock must be called once in each core.TickInterval.
func (a *archiveSync) advanceClock() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := time.Now()
	a.runningTime += min(now.Sub(a.lastTickTime), maxTickDuration)
	a.lastTickTime = now
}

// ExpectArchives makes ViewAgreed wait for the archives, as if each had just polled.
func (r *Replica) ExpectArchives() {
	a := &r.archiveSync
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.deadline = a.runningTime + archiveAbsenceTimeout
}

// ExtendArchiveDeadline restarts the timeout of the named storage node at the end of a long poll, because
// the node could send no other poll while the leader held that one.
func (r *Replica) ExtendArchiveDeadline(nodeName string) {
	a := &r.archiveSync
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if follower, hasPolled := a.followers[nodeName]; hasPolled {
		a.followers[nodeName] = archiveFollower{follower.syncedIndex, a.runningTime + archiveAbsenceTimeout}
	}
}

// RecordArchiveSync notes the poll of a storage node whose archive the log contains, and whose disk
// holds that through syncedIndex. It returns the highest index that a majority in directory has synced.
func (r *Replica) RecordArchiveSync(nodeName string, syncedIndex uint64, directory *protocol.Directory) uint64 {
	a := &r.archiveSync
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.requestTimes, nodeName)
	if a.followers == nil {
		a.followers = map[string]archiveFollower{}
	}
	a.followers[nodeName] = archiveFollower{syncedIndex, a.runningTime + archiveAbsenceTimeout}
	// One node more than a majority hides a slow one. A migration needs a majority of each membership.
	a.maxRequestCount = len(directory.StorageNodes)/2 + 2 + len(directory.NextStorageNodes)
	majorityIndex := min(a.getMajorityIndex(directory.StorageNodes), a.getMajorityIndex(directory.GetTargetNodes()))
	if majorityIndex > a.syncedIndex || syncedIndex > a.syncedIndex {
		a.syncedIndex = max(a.syncedIndex, majorityIndex)
		a.changed.Broadcast()
	}
	return a.syncedIndex
}

func (a *archiveSync) getMajorityIndex(nodes []protocol.Node) uint64 {
	indexes := make([]uint64, max(len(nodes), 1))
	for position, node := range nodes {
		indexes[position] = a.followers[node.Name].syncedIndex
	}
	slices.Sort(indexes)
	return indexes[(len(indexes)-1)/2]
}

// getTimeout returns the remaining wait for the entry at index. It is not positive once the wait is over.
func (a *archiveSync) getTimeout(index uint64) time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.syncedIndex >= index {
		return 0
	}
	timeout := a.deadline - a.runningTime
	for _, follower := range a.followers {
		if follower.syncedIndex < index {
			timeout = max(timeout, follower.deadline-a.runningTime)
		}
	}
	return timeout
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
	if len(a.requestTimes) >= a.maxRequestCount {
		return false
	}
	if a.requestTimes == nil {
		a.requestTimes = map[string]time.Time{}
	}
	a.requestTimes[nodeName] = time.Now()
	return true
}

// waitForArchive returns nil once a majority of the archives, or else all that follow the log, have synced the
// entry at index.
func (r *Replica) waitForArchive(ctx context.Context, index uint64) error {
	a := &r.archiveSync
	for {
		synced := a.changed.Subscribe()
		timeout := a.getTimeout(index)
		if timeout <= 0 {
			return nil
		}
		status, changed := r.GetStatus()
		if !status.IsLeader {
			return core.NewNotLeaderError(r.self, status.Leader)
		}
		select {
		case <-synced:
		case <-changed:
		case <-time.After(max(timeout, core.TickInterval)):
		case <-ctx.Done():
			return protocol.NewError(
				protocol.CodeUnavailable,
				"no majority of the storage nodes has archived the state of %s",
				r.self.Name,
			)
		}
	}
}
