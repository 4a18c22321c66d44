package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

func TestRemovalDoesNotRelyOnACorruptShard(t *testing.T) {
	c := startCluster(t, 3)
	release := c.publishBatches(c.nodes[0], 1)
	c.waitForFullRedundancy(c.nodes...)
	remaining := c.nodes[2]
	scrubPassCount := c.getStatus(t, remaining).ScrubPassCount
	corruptSegments(t, remaining)

	c.changeNodes(protocol.StorageChange{Remove: []string{c.nodes[0].Name, c.nodes[1].Name}})
	c.nodes[0].stop()
	c.nodes[1].stop()
	err := c.downloadFile(c.reader, remaining.Address, release.FileDigest, "")
	if err == nil && c.getStatus(t, remaining).ScrubPassCount > scrubPassCount {
		t.Skip("a scrub pass may have repaired the shard before the removal finished")
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
