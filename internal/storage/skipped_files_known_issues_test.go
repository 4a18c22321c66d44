package storage_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/skipped-file-blocks-migration.md.
func TestSkippedFileOfStoppedNodesDoesNotBlockAReadableBatch(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.nodes[0], 1)
	c.recallSite(c.sites[0])
	c.waitForFullRedundancy(c.nodes...)
	(&sealedCluster{testCluster: c}).deleteData("", c.nodes...)
	c.waitForFullRedundancy(c.nodes...)
	release := c.publishUpload(c.nodes[0], c.newUpload(c.sites[1]))
	require.Equal(t, protocol.StateAccepted, release.State, release.Reason)
	c.waitForFullRedundancy(c.nodes...)

	// With two added nodes down, the migration skips the lost files and moves no other.
	change := protocol.StorageChange{Remove: []string{c.nodes[1].Name, c.nodes[2].Name}}
	for range 4 {
		change.Add = append(change.Add, c.startNewNode().Node)
	}
	c.nodes[5].stop()
	c.nodes[6].stop()
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	epoch := c.GetDirectory().StorageEpoch
	c.waitUntil(func(t *assert.CollectT) {
		for _, layout := range c.listLayouts() {
			require.Equal(t, layout.FileDigest != release.FileDigest, layout.Epoch == epoch)
		}
	})

	c.nodes[1].stop()
	c.nodes[2].stop()
	c.restartNode(c.nodes[5])
	c.restartNode(c.nodes[6])
	require.NoError(t, c.downloadFile(c.reader, c.nodes[0].Address, release.FileDigest, ""))
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		isFinished := func() bool { return len(c.GetDirectory().NextStorageNodes) == 0 }
		require.Eventually(t, isFinished, waitTimeout, waitInterval)
	})
}
