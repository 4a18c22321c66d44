package coordinator_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/declare-lost-removes-a-running-leader.md.
func TestDeclareLostRefusesALeaderThatAnswersTheOperator(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 2)
	leader, follower := alliance.Coordinators[0], alliance.Coordinators[1]
	leaderNode := protocol.Node{Name: "coordinator-1", Address: leader.Address}
	var isDeclared atomic.Bool
	// The follower has restarted and cannot reach the leader, so it accepts the declaration.
	rpc.Handle(follower.Router, protocol.DeclareLost,
		func(context.Context, protocol.Peer, []string) (protocol.Empty, error) {
			isDeclared.Store(true)
			return protocol.Empty{}, nil
		})
	rpc.Handle(leader.Router, protocol.DeclareLost,
		func(context.Context, protocol.Peer, []string) (protocol.Empty, error) {
			return protocol.Empty{}, protocol.NewError(protocol.CodeNotReady, "coordinator-1 waits for no coordinator")
		})
	rpc.Handle(leader.Router, protocol.GetCoordinators,
		func(context.Context, protocol.Peer, protocol.Empty) (group protocol.Coordinators, _ error) {
			if !isDeclared.Load() {
				group.Leader, group.Members = leaderNode, []protocol.Node{leaderNode}
			}
			return group, nil
		})

	err := coordinator.DeclareLost(t.Context(), alliance.Operator, []string{leaderNode.Name})
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.False(t, isDeclared.Load())
		require.Error(t, err)
	})
}

// See journal/restore-takes-a-storage-node-for-a-coordinator.md.
func TestRestoreIgnoresAStorageNodeAtAFormerCoordinatorAddress(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	e.waitForArchive()
	e.StopCoordinator(0)
	// An old copy of the profile lists a removed coordinator, whose address the storage node has since taken.
	survivor, removed := e.Coordinators[0], protocol.Node{Name: "removed", Address: e.StorageNodes[0].Address}
	e.OpenClient(survivor.Name).RecordCoordinators([]protocol.Node{survivor, removed})

	err := coordinator.RestoreLedger(t.Context(), e.GetProfileDirectory(survivor.Name), nil)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
