package storage_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// corruptShardsOfFile flips one bit in each shard of fileDigest on node, whose records begin with that digest.
func corruptShardsOfFile(t *testing.T, node *testNode, fileDigest digest.Digest) {
	const payloadOffset = 300
	paths, err := filepath.Glob(filepath.Join(node.dataDirectory, "shards", "*.segment"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for offset := range len(content) - payloadOffset {
			if !bytes.HasPrefix(content[offset:], fileDigest[:]) {
				continue
			}
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{content[offset+payloadOffset] ^ 1}, int64(offset+payloadOffset))
			require.NoError(t, errors.Join(err, file.Close()))
		}
	}
}

// See journal/bugs/screening/corrupt-calibration-blocks-a-removal.md. The removal must finish, or the status must name a remedy.
func TestCorruptCalibrationDoesNotSilentlyBlockARemoval(t *testing.T) {
	c := startCluster(t, 2)
	calibration := c.listLayouts()[0]
	c.publishBatches(c.nodes[0], 1)
	c.waitForFullRedundancy(c.nodes...)
	leaving, remaining := c.nodes[0], c.nodes[1]
	leaving.stop()
	corruptShardsOfFile(t, remaining, calibration.FileDigest)

	change := protocol.StorageChange{Remove: []string{leaving.Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	c.waitUntil(func(t *assert.CollectT) { require.Positive(t, c.getStatus(t, remaining).CorruptShardCount) })
	time.Sleep(10 * time.Second) // The leader waits 5 s for a silent node before it finishes a removal.

	isFinished := len(c.GetDirectory().NextStorageNodes) == 0
	hasAdvice := len(c.getStatus(t, remaining).LostBatches) > 0
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, isFinished || hasAdvice) })
}
