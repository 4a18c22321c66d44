package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// The storage node calls the leader, and the only site calls the other coordinators.
func TestLeaderThatNoSiteReachesStepsDown(t *testing.T) {
	t.Parallel()
	// A leader that no storage node reaches steps down after 8 s.
	const failoverTimeout = 12 * time.Second
	cluster := coordinatortest.Start(t, 3, 1)
	site := cluster.JoinMember("site", protocol.RoleSite)
	storageNode := cluster.OpenClient(cluster.StorageNodes[0].Name)
	waitForFailover := func() (isServed bool) {
		leaderAddress := cluster.Coordinators[cluster.FindLeader()].Address
		ctx, cancel := context.WithTimeout(t.Context(), failoverTimeout)
		defer cancel()
		for !isServed && rpc.Sleep(ctx, 100*time.Millisecond) == nil {
			_, _ = rpc.Call(ctx, storageNode, leaderAddress, protocol.WatchLeader, protocol.Leader{})
			for _, node := range cluster.Coordinators {
				if node.Address != leaderAddress {
					_, err := rpc.Call(ctx, site, node.Address, protocol.GetAccount, protocol.Empty{})
					isServed = isServed || err == nil
				}
			}
		}
		return isServed
	}
	coordinatortest.Call(t, site, protocol.GetAccount, protocol.Empty{})
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		// A loaded machine can cause an election, so one failover proves nothing.
		for range 10 {
			require.True(t, waitForFailover())
		}
	})
}
