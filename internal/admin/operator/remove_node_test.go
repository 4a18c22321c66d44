package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/protocol"
)

func TestRepeatOfAFinishedRemoveNodeSucceedsAfterARestore(t *testing.T) {
	c := coordinatortest.StartWithConfig(t, coordinatortest.Config{
		CoordinatorCount: 1, StorageCount: 3, StorageMode: coordinatortest.FullStorage,
	})
	ctx := t.Context()
	removedName := c.StorageNodes[2].Name
	c.JoinMember("reader", protocol.RoleReader)
	require.NoError(t, RemoveNode(ctx, c.OperatorClient, removedName, RemovalOptions{}))
	c.Restore(restore.Options{})
	status := coordinatortest.Call(t, c.OperatorClient, protocol.GetStatus, protocol.Empty{})
	require.Contains(t, status.RemovedStorageNodes, removedName)

	err := RemoveNode(ctx, c.OperatorClient, removedName, RemovalOptions{})
	require.NoError(t, err)
}

// See journal/bugs/operations/repeated-remove-node-of-a-coordinator-fails.md.
func TestRepeatOfAFinishedCoordinatorRemovalSucceeds(t *testing.T) {
	c := coordinatortest.Start(t, 3, 1)
	removedName := c.Coordinators[2].Name
	require.NoError(t, RemoveNode(t.Context(), c.OperatorClient, removedName, RemovalOptions{}))

	require.NoError(t, RemoveNode(t.Context(), c.OperatorClient, removedName, RemovalOptions{}))
	require.ErrorIs(t, RemoveNode(t.Context(), c.OperatorClient, "misspelled", RemovalOptions{}), ErrNotANode)
	require.Len(t, c.GetDirectory().Coordinators, 2)
}
