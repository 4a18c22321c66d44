package storage_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
)

func TestCompressedFileIsRepairedAndServedUnchanged(t *testing.T) {
	c := startCluster(t, 5)
	c.RowCount = 20_000
	u := c.NewUpload(c.Sites[0])
	// The age and lactate columns come first.
	for index := range 2 * c.RowCount {
		u.Content[len(u.Content)-3*c.RowCount+index] %= 8
	}
	u.ContentDigest = digest.Sum(u.Content)
	layout := c.findLayout(c.publishUpload(c.Storage[0], u))
	require.Positive(t, layout.Options.CompressedSize)
	require.Less(t, layout.Options.CompressedSize, layout.FileSize*2/3)

	for _, node := range c.Storage[:2] {
		node.Stop()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		node.Restart()
	}
	c.waitForFullRedundancy(c.Storage...)
	for _, node := range c.Storage[2:] {
		node.Stop()
	}
	c.requireAllFiles(c.Storage[:2]...)
}
