package storage_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
)

func TestCompressedFileIsRepairedAndServedUnchanged(t *testing.T) {
	c := startCluster(t, 5)
	c.rowCount = 20_000
	u := c.newUpload(c.sites[0])
	// The age and lactate columns come first.
	for index := range 2 * c.rowCount {
		u.content[len(u.content)-3*c.rowCount+index] %= 8
	}
	u.ContentDigest = digest.Sum(u.content)
	layout := c.findLayout(c.publishUpload(c.nodes[0], u))
	require.Positive(t, layout.Options.CompressedSize)
	require.Less(t, layout.Options.CompressedSize, layout.FileSize*2/3)

	for _, node := range c.nodes[:2] {
		node.stop()
		require.NoError(t, os.RemoveAll(node.dataDirectory))
		c.restartNode(node)
	}
	c.waitForFullRedundancy(c.nodes...)
	for _, node := range c.nodes[2:] {
		node.stop()
	}
	c.requireAllFiles(c.nodes[:2]...)
}
