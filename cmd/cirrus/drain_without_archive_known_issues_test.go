package main

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/remove-node-releases-the-only-archive.md.
func TestRemoveNodeWaitsUntilARemainingNodeHasAnArchive(t *testing.T) {
	c := coordinatortest.Start(t, 1, 2)
	remaining, removedName := c.OpenClient(c.StorageNodes[0].Name), c.StorageNodes[1].Name
	c.FindLeader()
	startArchivePolls(t, c, c.OpenClient(removedName), new(atomic.Bool))
	sites := c.AddSites(simulator.LabSchema(), 7)
	stopValidators := c.StartValidators(sites, nil)
	c.CalibrateTable(sites)
	stopValidators()
	var attempts []protocol.Attempt
	changes := coordinatortest.Call(t, remaining, protocol.GetCatalogChanges, protocol.CatalogRequest{})
	for _, layout := range changes.Layouts {
		attempts = append(attempts, layout.Attempt)
	}

	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	removalError := make(chan error, 1)
	calls.Go(func() { removalError <- removeNode(ctx, c.OperatorClient, removedName) })
	require.Eventually(t, func() bool {
		return len(c.GetDirectory().NextStorageNodes) > 0
	}, time.Minute, 10*time.Millisecond)
	// The files have no shards, so this command ends the drain.
	calls.Go(func() { _, _ = rpc.CallLeader(ctx, remaining, protocol.SkipLostFiles, attempts) })

	err := <-removalError
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Error(t, err, "%s can be shut down, but has the only archive", removedName)
	})
}
