package scan

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// spinTimeout exceeds the gap between two phases. Waking a sleeping thread takes about as long as
// a shard, so a goroutine polls for this long before it sleeps.
const spinTimeout = 200 * time.Microsecond

func getShardRange(length, shard, shardCount int) (start, end int) {
	return shard * length / shardCount, (shard + 1) * length / shardCount
}

// shardRunner is parallel.RunTasks for thousands of phases of about 100 microseconds. The caller
// takes every shard that no worker has started, so a worker without a processor delays nothing.
type shardRunner struct {
	shardCount int
	current    atomic.Pointer[phase]
	wakeups    []chan struct{}
}

type phase struct {
	runShard        func(shard int)
	isStarted       []atomic.Bool
	unfinishedCount atomic.Int32
	finished        sync.WaitGroup
}

// startShardRunner requires a later call of stop.
func startShardRunner(shardCount int) *shardRunner {
	r := &shardRunner{shardCount: shardCount}
	for worker := 1; worker < min(shardCount, runtime.GOMAXPROCS(0)); worker++ {
		wakeup := make(chan struct{}, 1)
		r.wakeups = append(r.wakeups, wakeup)
		go r.runWorker(worker, wakeup)
	}
	return r
}

func (r *shardRunner) stop() {
	for _, wakeup := range r.wakeups {
		close(wakeup)
	}
}

func (r *shardRunner) runWorker(firstShard int, wakeup <-chan struct{}) {
	var last *phase
	for range wakeup {
		for spinUntil(func() bool { return r.current.Load() != last }) {
			last = r.current.Load()
			last.runRemaining(firstShard)
		}
	}
}

// runShards calls runShard with each shard, and returns when all calls have.
func (r *shardRunner) runShards(runShard func(shard int)) {
	p := &phase{runShard: runShard, isStarted: make([]atomic.Bool, r.shardCount)}
	p.unfinishedCount.Store(int32(r.shardCount))
	p.finished.Add(r.shardCount)
	r.current.Store(p)
	for _, wakeup := range r.wakeups {
		select {
		case wakeup <- struct{}{}:
		default:
		}
	}
	p.runRemaining(0)
	spinUntil(func() bool { return p.unfinishedCount.Load() == 0 })
	p.finished.Wait()
}

// runRemaining starts at the caller's own shard, whose data its processor's cache holds.
func (p *phase) runRemaining(firstShard int) {
	for offset := range p.isStarted {
		shard := (firstShard + offset) % len(p.isStarted)
		if p.isStarted[shard].CompareAndSwap(false, true) {
			p.runShard(shard)
			p.finished.Done()
			p.unfinishedCount.Add(-1)
		}
	}
}

// spinUntil reports whether isDone became true within spinTimeout.
func spinUntil(isDone func() bool) bool {
	for start := time.Now(); !isDone(); {
		if time.Since(start) > spinTimeout {
			return false
		}
	}
	return true
}
