package main

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestRemoveNodeNamesAnUnknownNodeWhileARestoreWaits(t *testing.T) {
	c := coordinatortest.StartWithoutStorage(t, 1, 1)
	c.JoinMember("reader", protocol.RoleReader)
	c.StopCoordinator(0)
	require.NoError(t, coordinator.RestoreLedger(t.Context(), c.GetProfileDirectory(c.Coordinators[0].Name), nil))
	c.RestartCoordinator(0)
	status := coordinatortest.Call(t, c.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{})
	require.NotEmpty(t, status.Problems, "the restore must wait for the silent storage node")

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	err := removeNode(ctx, c.OperatorClient, "replacement")
	require.ErrorContains(t, err, "replacement")
}
