package poolbackup

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

const maxProblemCount = 1000

// workerCount is the number of packs in memory. They overlap the nodes' reads and the store's syncs, and each takes one
// core to decompress and hash its files.
var workerCount = min(32, max(8, 2*runtime.GOMAXPROCS(0)))

// Progress receives the completed fraction of a command's work, and the bytes that it has copied. Calls do not overlap.
type Progress func(fraction float64, byteCount int64)

// tally collects the results of the workers.
type tally struct {
	mutex    sync.Mutex
	report   Report
	progress Progress
	// stepCount is set before the first call of addSteps.
	stepCount, doneCount uint64
}

func (t *tally) addSteps(stepCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.doneCount += stepCount
	if t.progress != nil {
		t.progress(float64(t.doneCount)/float64(max(1, t.stepCount)), t.report.CopiedBytes)
	}
}

func (t *tally) addFile(byteCount int, isAbandoned bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isAbandoned {
		t.report.AbandonedFileCount++
		return
	}
	t.report.CopiedFileCount++
	t.report.CopiedBytes += int64(byteCount)
}

func (t *tally) addProblem(format string, arguments ...any) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.report.ProblemCount++; len(t.report.Problems) < maxProblemCount {
		t.report.Problems = append(t.report.Problems, fmt.Sprintf(format, arguments...))
	}
}

func (t *tally) addDamagedPack(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.report.DamagedPacks = append(t.report.DamagedPacks, name)
}

// workerPool runs up to workerCount tasks, each with a reused buffer. The first error ends ctx.
type workerPool struct {
	ctx     context.Context
	group   *errgroup.Group
	buffers chan *[]byte
}

func newWorkerPool(ctx context.Context) *workerPool {
	pool := &workerPool{buffers: make(chan *[]byte, workerCount)}
	pool.group, pool.ctx = errgroup.WithContext(ctx)
	for range workerCount {
		pool.buffers <- new([]byte)
	}
	return pool
}

// startTask waits for a free worker.
func (p *workerPool) startTask(task func(ctx context.Context, buffer *[]byte) error) error {
	buffer := <-p.buffers
	p.group.Go(func() error {
		defer func() { p.buffers <- buffer }()
		if err := p.ctx.Err(); err != nil {
			return err
		}
		return task(p.ctx, buffer)
	})
	return p.ctx.Err()
}

// waitForTasks prefers the error of a task to submitError, which it may have caused.
func (p *workerPool) waitForTasks(submitError error) error {
	if err := p.group.Wait(); err != nil {
		return err
	}
	return submitError
}
