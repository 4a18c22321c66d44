package filestore

import (
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
)

// The wide code has one more data shard than the normal one, so five nodes write a third fewer bytes. It needs
// every node for an acknowledgement, and has no spare shard for a corruption beside the loss of a minority.
// Batches therefore get it only while the disks' bandwidth matters. See journal/wide-code.md.

const (
	// DefaultWideCodeRate is the default of Config.WideCodeRate. On five nodes it is 9,000 lab batches a minute.
	DefaultWideCodeRate = 32 << 20
	// Narrowing writes at most narrowingRateFraction of that rate to a disk. It waits while the disk takes
	// maxNarrowingLoad of it, its own shards included, so it gives no new batch the wide code.
	narrowingRateFraction = 0.5
	maxNarrowingLoad      = 0.75
	// Narrowing leaves minScratchSpace and this fraction of the shards' size free, which is before space is low.
	narrowingSpaceDivisor = lowSpaceDivisor - 1
	// writeMeterSeconds is long enough that no single file makes a high rate.
	writeMeterSeconds = 10
	// The slowest node may take maxSlowdownFactor times as long as the second slowest, plus maxExtraShardDelay.
	maxSlowdownFactor  = 1.5
	maxExtraShardDelay = 40 * time.Millisecond
	// shardLatencyDivisor is the inverse of a sample's weight in the mean.
	shardLatencyDivisor = 8
)

// shardLatency estimates how long a node takes to sync a shard. It is safe for concurrent use.
type shardLatency struct {
	mutex        sync.Mutex
	mean         time.Duration
	pendingCount int
	// progressTime is when a write last ended, or pendingCount rose from zero.
	progressTime time.Time
}

// startWrite returns the function that records the end of the write.
func (l *shardLatency) startWrite() (finishWrite func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	startTime := time.Now()
	if l.pendingCount++; l.pendingCount == 1 {
		l.progressTime = startTime
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.pendingCount--
		l.progressTime = time.Now()
		l.mean += (l.progressTime.Sub(startTime) - l.mean) / shardLatencyDivisor
	}
}

func (l *shardLatency) getPendingCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pendingCount
}

// getEstimate includes the silence of a paused node, long before a heartbeat fails.
func (l *shardLatency) getEstimate() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pendingCount == 0 {
		return l.mean
	}
	return max(l.mean, time.Since(l.progressTime))
}

// hasOutlier reports whether a wait for all of at least two latencies is much longer than one for all but the last.
func hasOutlier(latencies []time.Duration) bool {
	slices.Sort(latencies)
	last := len(latencies) - 1
	return latencies[last] > time.Duration(maxSlowdownFactor*float64(latencies[last-1]))+maxExtraShardDelay
}

// writeMeter counts the bytes of the last writeMeterSeconds. It is safe for concurrent use.
type writeMeter struct {
	mutex sync.Mutex
	// buckets is indexed by the Unix time in seconds, modulo its length.
	buckets [writeMeterSeconds]struct{ second, byteCount int64 }
}

func (m *writeMeter) addBytes(byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	second := time.Now().Unix()
	bucket := &m.buckets[uint64(second)%writeMeterSeconds]
	if bucket.second != second {
		bucket.second, bucket.byteCount = second, 0
	}
	bucket.byteCount += int64(byteCount)
}

// getRate returns the mean, in bytes a second.
func (m *writeMeter) getRate() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var byteCount int64
	second := time.Now().Unix()
	for _, bucket := range m.buckets {
		if age := second - bucket.second; age >= 0 && age < writeMeterSeconds {
			byteCount += bucket.byteCount
		}
	}
	return int(byteCount / writeMeterSeconds)
}

// widenPlan returns plan with the wide code if the write rate is high, and every node is writable and keeps up.
func (s *Store) widenPlan(plan WritePlan) WritePlan {
	// Each disk gets a shard of every file, so this one stands for all.
	exceedsRate := s.disk.writeMeter.getRate() > s.wideCodeRate
	wideCount := plan.WritableCount - plan.FaultCount
	if !exceedsRate || wideCount <= plan.GetNormalDataShardCount() ||
		wideCount != erasure.GetWideDataShardCount(len(plan.Nodes)) ||
		!s.members.GetSnapshot().HasClusterVersion(protocol.ClusterVersion5) {
		return plan
	}
	latencies := make([]time.Duration, len(plan.Nodes))
	for index, name := range plan.Nodes {
		latencies[index] = s.peers.getPeer(name).shardLatency.getEstimate()
	}
	if !hasOutlier(latencies) {
		plan.DataShardCount = wideCount
	}
	return plan
}

// AllowsNarrowing reports whether wide files may be rewritten with plan, which makes their shards larger. That needs
// every node, a low write rate, space on every disk, and no migration.
func (s *Store) AllowsNarrowing(plan WritePlan) bool {
	// Each disk gets a shard of every file, so this one stands for all.
	minFreeBytes := minScratchSpace + s.disk.GetStoredBytes()/narrowingSpaceDivisor
	spaciousNodes := s.listDisks(func(space protocol.DiskSpace) bool {
		return !space.IsLow && space.FreeBytes >= minFreeBytes
	})
	return plan.WritableCount == len(plan.Nodes) && len(spaciousNodes) == len(plan.Nodes) &&
		len(s.members.GetSnapshot().NextStorageNodes) == 0 &&
		s.disk.writeMeter.getRate() < int(maxNarrowingLoad*float64(s.wideCodeRate))
}

// GetMinNarrowingDuration returns the time over which one node of plan spreads byteCount bytes for each disk.
func (s *Store) GetMinNarrowingDuration(plan WritePlan, byteCount int64) time.Duration {
	nodeRate := narrowingRateFraction * float64(s.wideCodeRate) / float64(len(plan.Nodes))
	return time.Duration(float64(byteCount) / nodeRate * float64(time.Second))
}
