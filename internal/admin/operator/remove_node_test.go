package operator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/recovery/repeated-remove-node-fails-during-a-restore.md.
func TestRepeatOfAFinishedRemoveNodeSucceedsBeforeResume(t *testing.T) {
	c := coordinatortest.StartWithConfig(t, coordinatortest.Config{
		CoordinatorCount: 1, StorageCount: 3, StorageMode: coordinatortest.FullStorage,
	})
	ctx := t.Context()
	removedName := c.StorageNodes[2].Name
	c.JoinMember("reader", protocol.RoleReader)
	require.NoError(t, RemoveNode(ctx, c.OperatorClient, removedName, RemovalOptions{}))
	c.StopCoordinator(0)
	require.NoError(t, coordinator.RestoreLedger(ctx, c.GetProfileDirectory(c.Coordinators[0].Name), nil))
	c.RestartCoordinator(0)
	// GetStatus is served only after the replay.
	status := coordinatortest.Call(t, c.OperatorClient, protocol.GetStatus, protocol.Empty{})
	require.Contains(t, status.RemovedStorageNodes, removedName)

	err := RemoveNode(ctx, c.OperatorClient, removedName, RemovalOptions{})
	require.NoError(t, err)
}

// See journal/bugs/recovery/repeated-remove-node-of-a-coordinator-fails.md.
func TestRepeatOfAFinishedCoordinatorRemovalSucceeds(t *testing.T) {
	c := coordinatortest.Start(t, 3, 1)
	removedName := c.Coordinators[2].Name
	require.NoError(t, RemoveNode(t.Context(), c.OperatorClient, removedName, RemovalOptions{}))

	require.NoError(t, RemoveNode(t.Context(), c.OperatorClient, removedName, RemovalOptions{}))
	require.ErrorIs(t, RemoveNode(t.Context(), c.OperatorClient, "misspelled", RemovalOptions{}), ErrNotANode)
	require.Len(t, c.GetDirectory().Coordinators, 2)
}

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
	err := RemoveNode(ctx, c.OperatorClient, "replacement", RemovalOptions{})
	require.ErrorContains(t, err, "replacement")
}
