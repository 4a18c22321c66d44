// Package parallel runs independent CPU-bound tasks on all cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// RunTasks calls runTask with each index below taskCount, and returns when all calls have.
func RunTasks(taskCount int, runTask func(index int)) {
	var workers sync.WaitGroup
	var startedCount atomic.Int64
	for range min(taskCount, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for next := startedCount.Add(1); next <= int64(taskCount); next = startedCount.Add(1) {
				runTask(int(next - 1))
			}
		})
	}
	workers.Wait()
}
