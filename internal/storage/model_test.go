package storage_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/consensus"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
	"cirrus.example/cirrus/internal/storage/filecache"
)

// registerModelCopy registers model again, as a node of another release would have fitted it.
func (c *testCluster) registerModelCopy(model *protocol.Entry, fitVersion int) {
	ctx, node := c.t.Context(), c.nodes[0]
	content, err := downloadPath(ctx, c.reader, node.Address, rpc.ExpandPath(protocol.FileRoute, model.FileDigest), "")
	require.NoError(c.t, err)
	content, err = consensus.AddFitVersion(content, fitVersion)
	require.NoError(c.t, err)
	require.NoError(c.t, node.server.StoreFile(ctx, filecache.NewFile(content), func(ctx context.Context, layout protocol.Layout) error {
		_, err := rpc.CallLeader(ctx, c.OpenClient(node.Name), protocol.RegisterModel, protocol.ModelRegistration{
			Table: model.Table, Layout: layout, SourceIndexes: model.SourceIndexes, ColluderCount: model.ColluderCount, PreviousModelIndex: model.Index,
		})
		return err
	}))
}

func TestOnlyModelsOfEarlierReleasesAreRefitted(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.nodes[0], 3)
	first := c.waitForModel(3)
	c.registerModelCopy(first, consensus.FitVersion-1)
	c.waitUntil(func(t *assert.CollectT) { require.Equal(t, first.Index+3, c.getStatus(t, c.nodes[0]).Version) })
	refitted := c.waitForModel(3)
	require.Equal(t, first.FileDigest, refitted.FileDigest)

	c.registerModelCopy(refitted, consensus.FitVersion+1)
	time.Sleep(2 * time.Second) // Every node checks its models several times.
	require.Equal(t, refitted.Index+1, c.waitForModel(3).Index)
}

func TestWaitingReaderGetsAModelOfTheCurrentPublishers(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.nodes[0], 4)
	pool, err := client.Open(c.GetProfileDirectory("reader"))
	require.NoError(t, err)
	defer pool.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	// The rate limit would delay each model after the 16th by a minute.
	for index := range 20 {
		coordinatortest.Call(t, c.OperatorClient, protocol.SetSuspension, protocol.Suspension{Name: c.sites[0].Name, IsSuspended: index%2 == 1, Reason: "test"})
		isUpToDate, err := pool.WaitForModel(ctx, testSchema.Name)
		require.NoError(t, err)
		require.True(t, isUpToDate)
		version, err := pool.GetLatest(ctx)
		require.NoError(t, err)
		card, err := version.BuildCard(ctx, testSchema.Name)
		require.NoError(t, err)
		require.Equal(t, 4-index%2, card.ConsensusSiteCount)
	}
}

func TestLaterPublishersDoNotExtendAWait(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.nodes[0], 3)
	request := protocol.PendingModelsRequest{Table: testSchema.Name, Version: c.waitForModel(3).Index + 1}
	for _, site := range c.sites[3:] {
		c.publishUpload(c.nodes[0], c.newUpload(site))
		pending, err := rpc.Call(t.Context(), c.reader, c.nodes[0].Address, protocol.ListPendingModels, request)
		require.NoError(t, err)
		require.Empty(t, pending.Tables)
	}
}
