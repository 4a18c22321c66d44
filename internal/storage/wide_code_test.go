package storage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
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

// setWideCodeRate restarts nodes. At a rate of 1, a node writes batches in the wide code, and narrows no file.
func (c *testCluster) setWideCodeRate(rate int, nodes ...*testNode) {
	for _, node := range nodes {
		node.Options.WideCodeRate = rate
		node.Restart()
	}
}

func isWideOnFiveNodes(layout protocol.Layout) bool { return layout.DataShardCount == 3 }

// startClusterWithWideBatch leaves every node at a WideCodeRate of 1.
func startClusterWithWideBatch(t *testing.T) (c *testCluster, release protocol.Release) {
	c = startCluster(t, 5)
	c.setWideCodeRate(1, c.Storage...)
	c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, 5, c.Storage[0].Server.CountWritableNodes()) })
	// A node that is briefly slow narrows the code.
	for attemptCount := 0; !isWideOnFiveNodes(c.findLayout(release)); attemptCount++ {
		require.Less(t, attemptCount, 50, "no batch got the wide code")
		release = c.publishBatches(c.Storage[0], 1)
	}
	return c, release
}

func TestWideBatchRegainsItsSpareShardOnAnIdleCluster(t *testing.T) {
	c, _ := startClusterWithWideBatch(t)
	for deadline := time.Now().Add(waitTimeout); !slices.ContainsFunc(c.listStripes(), isWideOnFiveNodes); {
		require.True(t, time.Now().Before(deadline), "no stripe got the wide code")
		c.sendStripe(c.Storage[0], c.newUploads(2)...)
	}
	c.setWideCodeRate(0, c.Storage...)
	c.WaitUntil(func(t *assert.CollectT) {
		for _, layout := range c.listLayouts() {
			require.Equal(t, 2, layout.DataShardCount)
		}
	})
	c.waitForFullRedundancy(c.Storage...)
	// The wide shards are collected.
	c.waitForStoredBytes(c.Storage[0])
	for _, node := range c.Storage[2:] {
		node.Stop()
	}
	c.requireAllFiles(c.Storage[0])
}

func TestWideBatchIsKeptUntilLoadHealthAndSpaceAllowARewrite(t *testing.T) {
	for name, preventRewrite := range map[string]func(c *testCluster){
		"high write rate": func(*testCluster) {},
		"stopped node": func(c *testCluster) {
			c.Storage[4].Stop()
			c.setWideCodeRate(0, c.Storage[:4]...)
		},
		"little space on one disk": func(c *testCluster) {
			c.Storage[4].Options.DiskCapacity = filestore.ReservedSpace * 3 / 2
			c.Storage[4].Restart()
			c.setWideCodeRate(0, c.Storage...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, release := startClusterWithWideBatch(t)
			attempt := c.findLayout(release).Attempt
			preventRewrite(c)
			c.waitForBackgroundPasses()
			require.Equal(t, attempt, c.findLayout(release).Attempt)

			// Under a stopped node or a small disk, the other nodes resume without a restart.
			c.Storage[4].Options.DiskCapacity = 0
			c.setWideCodeRate(0, slices.DeleteFunc(slices.Clone(c.Storage), func(node *testNode) bool {
				return node != c.Storage[4] && node.Options.WideCodeRate == 0
			})...)
			c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, 2, c.findLayout(release).DataShardCount) })
		})
	}
}
