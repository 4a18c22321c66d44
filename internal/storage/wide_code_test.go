package storage_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLargeBatchOnAnIdleClusterGetsTheNormalCode(t *testing.T) {
	c := startCluster(t, 5)
	c.RowCount = 20_000
	node := c.Storage[0]
	// Each shard is under one second's bytes, and all five together are over two seconds' bytes.
	node.Options.WideCodeRate = len(c.NewUpload(c.Sites[0]).Content)
	node.Restart()
	c.waitForFullRedundancy(c.Storage...)
	c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, 5, node.Server.CountWritableNodes()) })
	for range 3 {
		require.LessOrEqual(t, c.findLayout(c.publishBatches(node, 1)).DataShardCount, 2)
	}
}
