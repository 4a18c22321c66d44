package storage_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/consensus"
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
