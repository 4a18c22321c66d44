package repair

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// minWindowSize keeps repair going under any load.
	minWindowSize = 512 << 10
	// maxWindowSize bounds memory. It fills 10 Gbit/s at a latency of 0.1 s.
	maxWindowSize = 128 << 20
	// minTaskWeight stands for the costs that do not depend on a file's size.
	minTaskWeight = 16 << 10

	adjustmentInterval = 50 * time.Millisecond
	// An adjustment adds up to windowGain of the size, or removes up to twice that.
	windowGain = 0.15
	// A window below referenceWindowSize tolerates more congestion, so the windows that share a link converge.
	referenceWindowSize = 8 << 20
	fairnessExponent    = 0.25
	// The window holds at most the work of maxTaskDuration. That limits the queues that no probe passes, and keeps
	// transfers far from their timeouts.
	maxTaskDuration = 1500 * time.Millisecond
	// windowExpiry is the idle time after which the size says nothing about the network.
	windowExpiry = 2 * time.Second
)

// transferWindow bounds the bytes that repair and migration have in progress. As in LEDBAT, it grows until other
// calls begin to queue, so it fills a link of any speed and distance, and yields to uploads and readers.
// See journal/rebuild-speed.md.
type transferWindow struct {
	// becameFull is broadcast when a task must wait, and changed when it may no longer have to.
	becameFull, changed coalesce.Signal
	// entryMutex is held by the only task that waits.
	entryMutex sync.Mutex

	mutex       sync.Mutex
	size, usage int64
	isFull      bool
	releaseTime time.Time
	// recentBytes is the weight of the tasks that succeeded, decayed over maxTaskDuration, at releaseTime.
	recentBytes float64
}

// startTask waits for room, and then runs process in tasks. One task may exceed the window.
func (w *transferWindow) startTask(
	ctx context.Context, tasks *errgroup.Group, byteCount int64, process func(context.Context) error,
) error {
	weight := max(byteCount, minTaskWeight)
	if err := w.acquire(ctx, weight); err != nil {
		return err
	}
	tasks.Go(func() error {
		err := process(rpc.WithBackgroundLane(ctx))
		w.release(weight, err)
		return err
	})
	return nil
}

func (w *transferWindow) acquire(ctx context.Context, weight int64) error {
	w.entryMutex.Lock()
	defer w.entryMutex.Unlock()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.usage == 0 && time.Since(w.releaseTime) > windowExpiry {
		w.size = minWindowSize
	}
	for w.usage >= w.size && ctx.Err() == nil {
		w.isFull = true
		w.becameFull.Broadcast()
		changed := w.changed.Subscribe()
		w.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		w.mutex.Lock()
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	w.usage += weight
	return nil
}

func (w *transferWindow) release(weight int64, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.usage -= weight
	w.recentBytes, w.releaseTime = w.getRecentBytes(), time.Now()
	if err == nil {
		w.recentBytes += float64(weight)
	}
	w.changed.Broadcast()
}

func (w *transferWindow) getRecentBytes() float64 {
	return w.recentBytes * math.Exp(-time.Since(w.releaseTime).Seconds()/maxTaskDuration.Seconds())
}

// adjustSize applies congestion, which is the queue delay of other calls over its target.
func (w *transferWindow) adjustSize(congestion float64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	congestion *= math.Pow(float64(w.size)/referenceWindowSize, fairnessExponent)
	factor := 1 + windowGain*max(-2, 1-congestion)
	if !w.isFull {
		factor = min(factor, 1)
	}
	w.size = max(minWindowSize, int64(min(factor*float64(w.size), w.getRecentBytes(), maxWindowSize)))
	w.isFull = false
	w.changed.Broadcast()
}

func (w *transferWindow) hasTasks() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.usage > 0
}

// run adjusts the size from the time that a task must wait until none is left.
func (w *transferWindow) run(ctx context.Context, measureCongestion func(context.Context) float64) {
	for ctx.Err() == nil {
		becameFull := w.becameFull.Subscribe()
		if !w.hasTasks() {
			select {
			case <-becameFull:
			case <-ctx.Done():
				return
			}
		}
		endTime := time.Now().Add(adjustmentInterval)
		w.adjustSize(measureCongestion(ctx))
		_ = rpc.Sleep(ctx, time.Until(endTime)) // The loop checks ctx.
	}
}
