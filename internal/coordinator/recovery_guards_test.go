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
)

// See journal/bugs/recovery/declare-lost-removes-a-running-leader.md.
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
	require.False(t, isDeclared.Load())
	require.Error(t, err)
}

// See journal/bugs/recovery/restore-takes-a-storage-node-for-a-coordinator.md.
func TestRestoreIgnoresAStorageNodeAtAFormerCoordinatorAddress(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	e.waitForArchive()
	e.StopCoordinator(0)
	// An old copy of the profile lists a removed coordinator, whose address the storage node has since taken.
	survivor, removed := e.Coordinators[0], protocol.Node{Name: "removed", Address: e.StorageNodes[0].Address}
	e.OpenClient(survivor.Name).RecordCoordinators([]protocol.Node{survivor, removed})

	err := coordinator.RestoreLedger(t.Context(), e.GetProfileDirectory(survivor.Name), nil)
	require.NoError(t, err)
}

func TestDeclareLostProbesCoordinatorsThatTheProfileOmits(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 3)
	follower, leader := alliance.Coordinators[0], alliance.Coordinators[1]
	named := protocol.Node{Name: "coordinator-3", Address: alliance.Coordinators[2].Address}
	alliance.Operator.SetCoordinators([]string{follower.Address})
	rpc.Handle(follower.Router, protocol.GetCoordinators,
		func(context.Context, protocol.Peer, protocol.Empty) (protocol.Coordinators, error) {
			return protocol.Coordinators{}, &protocol.Error{Code: protocol.CodeNotLeader, Leader: leader.Address}
		})
	rpc.Handle(leader.Router, protocol.GetCoordinators,
		func(context.Context, protocol.Peer, protocol.Empty) (protocol.Coordinators, error) {
			return protocol.Coordinators{Members: []protocol.Node{named}}, nil
		})

	err := coordinator.DeclareLost(t.Context(), alliance.Operator, []string{named.Name})
	require.ErrorContains(t, err, "it answers at "+named.Address)
}

func TestDeclareLostIgnoresACoordinatorOfAnotherAlliance(t *testing.T) {
	alliance, foreign := rpctest.StartAlliance(t, 1), rpctest.StartAlliance(t, 2)
	survivor := alliance.Coordinators[0]
	lost := protocol.Node{Name: "coordinator-2", Address: foreign.Coordinators[1].Address}
	var isDeclared atomic.Bool
	rpc.Handle(survivor.Router, protocol.DeclareLost,
		func(context.Context, protocol.Peer, []string) (protocol.Empty, error) {
			isDeclared.Store(true)
			return protocol.Empty{}, nil
		})
	rpc.Handle(survivor.Router, protocol.GetCoordinators,
		func(context.Context, protocol.Peer, protocol.Empty) (group protocol.Coordinators, _ error) {
			if !isDeclared.Load() {
				group.Members = []protocol.Node{lost}
			}
			return group, nil
		})
	rpc.Handle(survivor.Router, protocol.RemoveCoordinator,
		func(context.Context, protocol.Peer, protocol.Node) (protocol.Empty, error) {
			return protocol.Empty{}, nil
		})

	require.NoError(t, coordinator.DeclareLost(t.Context(), alliance.Operator, []string{lost.Name}))
}
