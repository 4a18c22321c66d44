package replication

import (
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	keepaliveInterval = 60 * time.Millisecond
	// maxKeepaliveCount bounds how long a blocked leader keeps its followers: about one second.
	maxKeepaliveCount = 16
)

// publication is what other goroutines may read of the node. It is immutable.
type publication struct {
	status     Status
	keepalives map[protocol.Node]*core.Message
	// changed is closed when the publication is replaced.
	changed chan struct{}
}

// GetStatus returns the status, and a channel that is closed when it changes. The caller must
// not modify the slices of the status.
func (r *Replica) GetStatus() (status Status, changed <-chan struct{}) {
	current := r.published.Load()
	return current.status, current.changed
}

func (r *Replica) publishStatus() {
	previous := r.published.Load().status
	status := r.node.GetStatus()
	if status.IsRecovered == previous.IsRecovered && status.IsLeader == previous.IsLeader &&
		status.Term == previous.Term && status.Leader == previous.Leader &&
		slices.Equal(status.Members, previous.Members) && slices.Equal(status.Learners, previous.Learners) &&
		slices.Equal(status.ArchiveVoters, previous.ArchiveVoters) && status.Archives == previous.Archives &&
		status.Obstacle == previous.Obstacle && status.Witness == previous.Witness &&
		status.IsObstacleConclusive == previous.IsObstacleConclusive && status.AnswerCount == previous.AnswerCount {
		return
	}
	close(r.published.Swap(&publication{status, r.node.MakeKeepalives(), make(chan struct{})}).changed)
}

// watchForStalls sends keepalives while the node is blocked, so that one slow sync causes no
// election. If it stays blocked, as on a full disk, they end and requests are refused.
func (r *Replica) watchForStalls(ctx context.Context) {
	var lastIteration uint64
	for keepaliveCount := 0; tick.Wait(ctx, keepaliveInterval) == nil; {
		current := r.published.Load()
		if iteration := r.iterationCount.Load(); iteration != lastIteration {
			lastIteration = iteration
			keepaliveCount = 0
		} else if keepaliveCount++; keepaliveCount <= maxKeepaliveCount {
			for receiver, message := range current.keepalives {
				r.transport.sendMessage(receiver, message)
			}
		} else if status := current.status; status.Leader.Name != "" {
			status.IsLeader, status.Archives = false, nil
			status.Leader = protocol.Node{}
			if r.published.CompareAndSwap(current, &publication{status: status, changed: make(chan struct{})}) {
				close(current.changed)
			}
		}
	}
}
