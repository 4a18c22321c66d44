package coordinator_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestRepeatOfDeclareLostWaitsForAPausedArchive(t *testing.T) {
	e := startExchange(t, 3, 7)
	e.pauseArchiveAtMembershipChange()
	leaderIndex := e.FindLeader()
	lostIndex := (leaderIndex + 1) % len(e.Coordinators)
	leader, lost := e.Coordinators[leaderIndex], e.Coordinators[lostIndex]
	e.StopCoordinator(lostIndex)
	// This leaves the state that follows a declaration: a committed removal that no archive has.
	_, err := rpc.Call(t.Context(), e.OperatorClient, leader.Address, protocol.RemoveCoordinator, lost)
	require.Equal(t, protocol.CodeOutcomeUnknown, protocol.GetCode(err))

	ctx, cancel := context.WithTimeout(t.Context(), 4*protocol.PollTimeout)
	defer cancel()
	err = coordinator.DeclareLost(ctx, e.OperatorClient, []string{lost.Name})
	require.Error(t, err, "no archive has the removal")
}

func TestDeclareLostWaitsForTheArchives(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartWithoutStorage(t, 3, 1)
	e := &exchange{Cluster: cluster, t: t, registrar: cluster.NewRegistrar()}
	stopStorageNode := e.runStorageNode()
	e.waitForArchive()
	stopStorageNode() // The restarted coordinators get no confirmation, so they serve nothing.
	for index := range e.Coordinators {
		e.StopCoordinator(index)
	}
	for index := range 2 {
		e.RestartCoordinator(index)
	}

	lostName := e.Coordinators[2].Name
	err := coordinator.DeclareLost(t.Context(), e.OperatorClient, []string{lostName})
	require.Error(t, err, "the removal of %s was acknowledged, but no archive has it", lostName)
}
