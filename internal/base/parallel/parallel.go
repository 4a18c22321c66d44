// Package parallel runs independent CPU-bound tasks on all cores.
package parallel

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// RunTasks calls runTask with each index below taskCount, and returns when all calls have. If one panics,
// so does RunTasks, on the goroutine of its caller, which may recover.
func RunTasks(taskCount int, runTask func(index int)) {
	var workers sync.WaitGroup
	var startedCount atomic.Int64
	var firstPanic atomic.Pointer[error]
	runWorker := func() {
		defer func() {
			if value := recover(); value != nil {
				err := fmt.Errorf("a parallel task panicked: %v\n%s", value, debug.Stack())
				firstPanic.CompareAndSwap(nil, &err)
			}
		}()
		for next := startedCount.Add(1); next <= int64(taskCount); next = startedCount.Add(1) {
			runTask(int(next - 1))
		}
	}
	if taskCount >= runtime.GOMAXPROCS(0) {
		wakeMonitor()
	}
	for range min(taskCount, runtime.GOMAXPROCS(0)) - 1 {
		workers.Go(runWorker)
	}
	runWorker()
	workers.Wait()
	if err := firstPanic.Load(); err != nil {
		panic(*err)
	}
}

// wakeMonitor makes an ordinary system call, which wakes the runtime's monitor thread. Only that thread polls the
// network while every processor computes, and the sockets of package link let it sleep.
func wakeMonitor() { _, _ = os.Stat("") }

// RunAll is RunTasks for a list of functions.
func RunAll(tasks ...func()) { RunTasks(len(tasks), func(index int) { tasks[index]() }) }

// RunFallibleTasks is RunTasks for tasks that can fail. It returns the error of the lowest index.
func RunFallibleTasks(taskCount int, runTask func(index int) error) error {
	failures := make([]error, taskCount)
	RunTasks(taskCount, func(index int) { failures[index] = runTask(index) })
	return cmp.Or(failures...)
}
