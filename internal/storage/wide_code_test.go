package storage_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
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

func TestWideBatchRegainsItsSpareShardOnAnIdleCluster(t *testing.T) {
	c := startCluster(t, 5)
	node := c.Storage[0]
	node.Options.WideCodeRate = 1
	node.Restart()
	c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, 5, node.Server.CountWritableNodes()) })
	var release protocol.Release
	// A node that is briefly slow narrows the code.
	for attemptCount := 0; attemptCount == 0 || c.findLayout(release).DataShardCount != 3; attemptCount++ {
		require.Less(t, attemptCount, 50, "no batch got the wide code")
		release = c.publishBatches(node, 1)
	}
	node.Options.WideCodeRate = 0
	node.Restart()
	c.waitForFullRedundancy(c.Storage...)
	c.waitForBackgroundPasses()

	layout := c.findLayout(release)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, layout.DataShardCount, 2) })
}
