package scan

import (
	"runtime"
	"sync"
	"sync/atomic"
)

func getShardRange(length, shard, shardCount int) (start, end int) {
	return shard * length / shardCount, (shard + 1) * length / shardCount
}

// runShards is parallel.RunTasks for tasks of about 100 microseconds. The caller takes part, and
// does not wait for a goroutine that has not started, so on a busy host it runs every shard itself.
func runShards(shardCount int, runShard func(shard int)) {
	var unfinished sync.WaitGroup
	var startedCount atomic.Int64
	unfinished.Add(shardCount)
	runRemaining := func() {
		for next := startedCount.Add(1); next <= int64(shardCount); next = startedCount.Add(1) {
			runShard(int(next - 1))
			unfinished.Done()
		}
	}
	for range min(shardCount, runtime.GOMAXPROCS(0)) - 1 {
		go runRemaining()
	}
	runRemaining()
	unfinished.Wait()
}
