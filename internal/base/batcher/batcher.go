// Package batcher groups concurrent items, so that a fixed cost is paid once a tick.
package batcher

import (
	"context"
	"sync"
	"time"
)

// Config holds the parameters of a Batcher.
type Config[Item any] struct {
	// Interval is the least time between two batches that are not full. An item that arrives after a
	// longer pause is flushed at once.
	Interval time.Duration
	// BurstCount is the number of unused intervals that a pause saves for later batches. The steps of one
	// operation then need not wait for each other's intervals.
	BurstCount int
	// MaxSize limits the sum of the sizes in a batch of more than one item.
	MaxSize int
	// MaxFlushCount limits the concurrent calls of Flush.
	MaxFlushCount int
	Flush         func(ctx context.Context, items []Item)
}

// Batcher is safe for concurrent use.
type Batcher[Item any] struct {
	config   Config[Item]
	hasItems chan struct{}

	mutex sync.Mutex
	items []Item
	sizes []int
}

// New returns a Batcher, which flushes while Run executes.
func New[Item any](config Config[Item]) *Batcher[Item] {
	return &Batcher[Item]{config: config, hasItems: make(chan struct{}, 1)}
}

// Add queues item. It does not block, so the callers must bound their number of items.
func (b *Batcher[Item]) Add(item Item, size int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.items = append(b.items, item)
	b.sizes = append(b.sizes, size)
	b.signalItems()
}

func (b *Batcher[Item]) signalItems() {
	select {
	case b.hasItems <- struct{}{}:
	default:
	}
}

func (b *Batcher[Item]) takeBatch() (batch []Item, isFull bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	count := 0
	for total := 0; count < len(b.items) && (count == 0 || total+b.sizes[count] <= b.config.MaxSize); count++ {
		total += b.sizes[count]
	}
	batch = b.items[:count:count]
	b.items = b.items[count:]
	b.sizes = b.sizes[count:]
	if len(b.items) > 0 {
		b.signalItems()
	}
	return batch, len(b.items) > 0
}

// Run flushes batches until ctx ends, and then waits for the flushes. It drops the queued items.
func (b *Batcher[Item]) Run(ctx context.Context) {
	var flushes sync.WaitGroup
	defer flushes.Wait()
	slots := make(chan struct{}, b.config.MaxFlushCount)
	var nextTime time.Time
	for receive(ctx, b.hasItems) {
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		batch, isFull := b.takeBatch()
		if len(batch) == 0 {
			<-slots
			continue
		}
		flushes.Go(func() {
			defer func() { <-slots }()
			b.config.Flush(ctx, batch)
		})
		if isFull {
			continue
		}
		earliest := time.Now().Add(-time.Duration(b.config.BurstCount) * b.config.Interval)
		if nextTime.Before(earliest) {
			nextTime = earliest
		}
		nextTime = nextTime.Add(b.config.Interval)
		if delay := time.Until(nextTime); delay > 0 {
			receive(ctx, time.After(delay))
		}
	}
}

// receive reports whether channel delivered a value before ctx ended.
func receive[Value any](ctx context.Context, channel <-chan Value) bool {
	select {
	case <-channel:
		return true
	case <-ctx.Done():
		return false
	}
}
