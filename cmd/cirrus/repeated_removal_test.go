package main

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
)

// See journal/bugs/recovery/repeated-remove-node-fails-during-a-restore.md.
func TestRepeatOfAFinishedRemoveNodeSucceedsBeforeResume(t *testing.T) {
	c := coordinatortest.StartWithoutStorage(t, 1, 3)
	var nodes sync.WaitGroup
	defer nodes.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for index, member := range c.StorageNodes {
		node, err := storage.Open(c.GetProfileDirectory(member.Name), storage.Options{})
		require.NoError(t, err)
		listener := c.TakeStorageListener(index)
		nodes.Go(func() { assert.NoError(t, node.Run(ctx, listener)) })
	}
	removedName := c.StorageNodes[2].Name
	c.JoinMember("reader", protocol.RoleReader)
	require.NoError(t, removeNode(ctx, c.OperatorClient, removedName))
	c.StopCoordinator(0)
	require.NoError(t, coordinator.RestoreLedger(ctx, c.GetProfileDirectory(c.Coordinators[0].Name), nil))
	c.RestartCoordinator(0)
	// GetStatus is served only after the replay.
	status := coordinatortest.Call(t, c.OperatorClient, protocol.GetStatus, protocol.Empty{})
	require.Contains(t, status.RemovedStorageNodes, removedName)

	err := removeNode(ctx, c.OperatorClient, removedName)
	require.NoError(t, err)
}

// See journal/bugs/recovery/repeated-remove-node-of-a-coordinator-fails.md.
func TestRepeatOfAFinishedCoordinatorRemovalSucceeds(t *testing.T) {
	c := coordinatortest.StartWithoutStorage(t, 3, 1)
	removedName := c.Coordinators[2].Name
	require.NoError(t, removeNode(t.Context(), c.OperatorClient, removedName))

	require.NoError(t, removeNode(t.Context(), c.OperatorClient, removedName))
	require.ErrorIs(t, removeNode(t.Context(), c.OperatorClient, "misspelled"), errNotANode)
	require.Len(t, c.GetDirectory().Coordinators, 2)
}
