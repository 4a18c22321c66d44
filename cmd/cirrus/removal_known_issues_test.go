package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/recovery/remove-node-releases-the-only-archive.md.
func TestRemovalOfASilentNodeUnderAnOldLeaderKeepsTheOnlyArchive(t *testing.T) {
	t.Parallel()
	lagging := protocol.StorageStatus{LatestClusterVersion: protocol.ClusterVersion4}
	operator, nodes := startOldLeader(t, [2]protocol.StorageStatus{lagging, lagging})

	err := confirmArchivesBelowVersion4(t.Context(), operator, "removed", nodes, false)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Error(t, err, "the node can be shut down, but no remaining node has an archive")
	})
}
