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
	// maxElectionWait covers an election with a round trip of 50 ms between the coordinators.
	maxElectionWait = 300 * time.Millisecond
)

// publication is what other goroutines may read of the node. It is immutable.
type publication struct {
	status     Status
	keepalives map[protocol.Node]*core.Message
	// changed is closed when the publication is replaced.
	changed chan struct{}
	// electionDeadline is maxElectionWait after the loss of the last leader, or zero while one serves.
	electionDeadline time.Time
}

// GetStatus returns the status, and a channel that is closed when it changes. The caller must
// not modify the slices of the status.
func (r *Replica) GetStatus() (status Status, changed <-chan struct{}) {
	current := r.published.Load()
	return current.status, current.changed
}

// WaitForElection returns at once unless this replica has just lost its leader. A caller that it refused instead
// would back off for about as long as the election has lasted, and then try a random coordinator.
func (r *Replica) WaitForElection(ctx context.Context) {
	for current := r.published.Load(); !current.electionDeadline.IsZero(); current = r.published.Load() {
		select {
		case <-current.changed:
			continue
		case <-time.After(time.Until(current.electionDeadline)):
		case <-ctx.Done():
		}
		return
	}
}

func (r *Replica) getElectionDeadline(previous *publication, next Status) time.Time {
	hasLeader := func(status Status) bool {
		return status.IsLeader || (status.Leader.Name != "" && status.Leader.Name != r.self.Name)
	}
	switch {
	case hasLeader(next):
		return time.Time{}
	case hasLeader(previous.status):
		return time.Now().Add(maxElectionWait)
	}
	return previous.electionDeadline
}

func (r *Replica) publishStatus() {
	published := r.published.Load()
	previous := published.status
	status := r.node.GetStatus()
	if status.IsRecovered == previous.IsRecovered && status.IsLeader == previous.IsLeader &&
		status.Term == previous.Term && status.Leader == previous.Leader &&
		slices.Equal(status.Members, previous.Members) && slices.Equal(status.Learners, previous.Learners) &&
		slices.Equal(status.ArchiveVoters, previous.ArchiveVoters) && status.Archives == previous.Archives &&
		status.Obstacle == previous.Obstacle && status.Witness == previous.Witness &&
		status.IsObstacleConclusive == previous.IsObstacleConclusive && status.AnswerCount == previous.AnswerCount {
		return
	}
	next := &publication{status, r.node.MakeKeepalives(), make(chan struct{}), r.getElectionDeadline(published, status)}
	close(r.published.Swap(next).changed)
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
