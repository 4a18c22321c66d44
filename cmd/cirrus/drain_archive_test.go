package main

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/replication/archive"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// startArchivePolls polls the only coordinator as node, and reports no further sync while isPaused is set.
func startArchivePolls(t *testing.T, c *coordinatortest.Cluster, node *rpc.Client, isPaused *atomic.Bool) {
	var end protocol.ArchivePosition
	readFrames := func(input io.Reader) error {
		for frame, err := range archive.ReadFrames(input) {
			if err != nil {
				return err
			}
			end = frame.End
		}
		return nil
	}
	ctx := t.Context()
	require.NoError(t, node.ReadStream(ctx, c.Coordinators[0].Address, protocol.ArchiveSnapshotRoute, readFrames))
	var polls sync.WaitGroup
	t.Cleanup(polls.Wait)
	polls.Go(func() {
		for rpc.Sleep(ctx, 10*time.Millisecond) == nil {
			request := protocol.ArchiveRequest{Archive: end, SyncedIndex: end.Index, IsImmediate: true}
			response, err := rpc.CallLeader(ctx, node, protocol.PollArchive, request)
			if err == nil && !isPaused.Load() {
				_ = readFrames(bytes.NewReader(response.Frame)) // The next poll fetches the frame again.
			}
		}
	})
}

// See journal/end-of-drain-not-archived.md.
func TestRemoveNodeWaitsUntilTheEndOfTheDrainIsArchived(t *testing.T) {
	c := coordinatortest.Start(t, 1, 2)
	remaining, removedName := c.OpenClient(c.StorageNodes[0].Name), c.StorageNodes[1].Name
	var isPaused atomic.Bool
	c.FindLeader()
	startArchivePolls(t, c, remaining, &isPaused)
	sites := c.AddSites(simulator.LabSchema(), 7)
	stopValidators := c.StartValidators(sites, nil)
	c.CalibrateTable(sites)
	stopValidators()
	var attempts []protocol.Attempt
	for _, layout := range coordinatortest.Call(t, remaining, protocol.GetCatalogChanges, protocol.CatalogRequest{}).Layouts {
		attempts = append(attempts, layout.Attempt)
	}

	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	removalError := make(chan error, 1)
	calls.Go(func() { removalError <- removeNode(t.Context(), c.OperatorClient, removedName) })
	require.Eventually(t, func() bool {
		return len(c.GetDirectory().NextStorageNodes) > 0
	}, time.Minute, 10*time.Millisecond)
	// This read waits until the start of the drain is archived.
	coordinatortest.Call(t, c.OperatorClient, protocol.GetKeyStatus, protocol.Empty{})
	isPaused.Store(true)
	// The files have no shards, so this command ends the drain.
	calls.Go(func() { _, _ = rpc.CallLeader(t.Context(), remaining, protocol.SkipLostFiles, attempts) })

	err := <-removalError
	require.Error(t, err, "%s can be shut down, but no archive has the end of its drain", removedName)
}
