package replication

import (
	"context"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

// readGroup is the reads that arrive until the node takes their event. However many there are, they
// occupy one element of the queue that they share with the peers' messages.
type readGroup struct {
	done chan struct{}
	err  error
}

// WaitForReadIndex returns nil once View shows every command that was acknowledged before the call.
// Only the leader serves it. Concurrent calls share a heartbeat round, and no clock is trusted.
func (r *Replica) WaitForReadIndex(ctx context.Context) error {
	if status, _ := r.GetStatus(); !status.IsLeader {
		return core.NewNotLeaderError(r.self, status.Leader)
	}
	group, err := r.joinReadGroup()
	if err != nil {
		return err
	}
	select {
	case <-group.done:
		return group.err
	case <-ctx.Done():
		return protocol.NewError(protocol.CodeUnavailable, "wait for a quorum of coordinators: %v", ctx.Err())
	case <-r.stopped:
		return protocol.NewError(protocol.CodeUnavailable, "%s has stopped", r.self.Name)
	}
}

func (r *Replica) joinReadGroup() (*readGroup, error) {
	r.readMutex.Lock()
	defer r.readMutex.Unlock()
	if r.openReads != nil {
		return r.openReads, nil
	}
	group := &readGroup{done: make(chan struct{})}
	requestIndex := func() {
		r.readMutex.Lock()
		r.openReads = nil
		r.readMutex.Unlock()
		r.node.RequestReadIndex(func(err error) {
			group.err = err
			close(group.done)
		})
	}
	select {
	case r.events <- requestIndex:
		r.openReads = group
		return group, nil
	default:
		return nil, protocol.NewOverloadError(queueRetryAfter, "%s has %d queued requests", r.self.Name, queueLength)
	}
}
