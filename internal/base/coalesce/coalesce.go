// Package coalesce has two primitives with which many goroutines share one event or call.
package coalesce

import (
	"context"
	"sync"
)

// Signal wakes every waiter at each broadcast. The zero value is ready for use.
type Signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// Subscribe returns a channel that the next Broadcast closes.
func (s *Signal) Subscribe() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

// Broadcast wakes the subscribers.
func (s *Signal) Broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// Barrier runs a refresh for many callers at once. Unlike singleflight, it gives each caller the
// result of a run that started after the call, so the result is never stale. The zero value is
// ready for use.
type Barrier struct {
	mutex sync.Mutex
	// next has not started yet, and last is the run that started last.
	next, last *run
}

type run struct {
	done chan struct{}
	err  error
}

// Run waits for the next run of refresh, which must have its own timeout.
func (b *Barrier) Run(ctx context.Context, refresh func() error) error {
	b.mutex.Lock()
	if b.next == nil {
		b.next = &run{done: make(chan struct{})}
		go b.executeRun(b.last, b.next, refresh)
	}
	next := b.next
	b.mutex.Unlock()
	select {
	case <-next.done:
		return next.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *Barrier) executeRun(previous, current *run, refresh func() error) {
	if previous != nil {
		<-previous.done
	}
	b.mutex.Lock()
	b.next = nil
	b.last = current
	b.mutex.Unlock()
	current.err = refresh()
	close(current.done)
}
