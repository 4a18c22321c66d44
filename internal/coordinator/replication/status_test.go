package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestCallerWaitsOnlyForTheElectionThatFollowsALostLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := &Replica{self: protocol.Node{Name: "self"}}
		replica.published.Store(&publication{changed: make(chan struct{})})
		publish := func(status Status) {
			deadline := replica.getElectionDeadline(replica.published.Load(), status)
			close(replica.published.Swap(&publication{status, nil, make(chan struct{}), deadline}).changed)
		}
		measureWait := func() time.Duration {
			startTime := time.Now()
			replica.WaitForElection(t.Context())
			return time.Since(startTime)
		}
		require.Zero(t, measureWait(), "at the start")
		publish(Status{Leader: protocol.Node{Name: "other"}})
		require.Zero(t, measureWait(), "with a leader")

		publish(Status{})
		time.AfterFunc(40*time.Millisecond, func() { publish(Status{Leader: replica.self}) })
		time.AfterFunc(50*time.Millisecond, func() { publish(Status{Leader: replica.self, IsLeader: true}) })
		require.Equal(t, 50*time.Millisecond, measureWait(), "until the winner serves")

		publish(Status{})
		require.Equal(t, maxElectionWait, measureWait(), "without a quorum")
		publish(Status{Term: 2})
		require.Zero(t, measureWait(), "later in the outage")
	})
}
