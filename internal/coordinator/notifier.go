package coordinator

import (
	"context"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// notifier wakes only the long polls that wait on a given topic. The zero value is ready for use.
type notifier struct {
	mutex   sync.Mutex
	waiters map[topic]map[chan struct{}]bool
}

func (n *notifier) notify(key topic) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for waiter := range n.waiters[key] {
		select {
		case waiter <- struct{}{}:
		default:
		}
	}
}

func (n *notifier) addWaiter(key topic) chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.waiters == nil {
		n.waiters = map[topic]map[chan struct{}]bool{}
	}
	if n.waiters[key] == nil {
		n.waiters[key] = map[chan struct{}]bool{}
	}
	waiter := make(chan struct{}, 1)
	n.waiters[key][waiter] = true
	return waiter
}

func (n *notifier) removeWaiter(key topic, waiter chan struct{}) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.waiters[key], waiter)
	if len(n.waiters[key]) == 0 {
		delete(n.waiters, key)
	}
}

// waitUntil calls isReady at once and after each notification of key, until it returns true or
// protocol.PollTimeout has passed. It fails if the request or the leadership ends first.
func (s *Server) waitUntil(ctx context.Context, current *leadership, key topic, isReady func() bool) error {
	return s.waitUntilTimeout(ctx, current, key, getPollTimeout(), isReady)
}

func (s *Server) waitUntilTimeout(
	ctx context.Context,
	current *leadership,
	key topic,
	duration time.Duration,
	isReady func() bool,
) error {
	waiter := s.changes.addWaiter(key)
	defer s.changes.removeWaiter(key, waiter)
	timeout := time.NewTimer(duration)
	defer timeout.Stop()
	for !isReady() {
		select {
		case <-waiter:
		case <-timeout.C:
			return nil
		case <-current.ctx.Done():
			return s.newNotLeaderError()
		case <-ctx.Done():
			return protocol.NewError(protocol.CodeUnavailable, "the long poll was canceled")
		}
	}
	return nil
}
