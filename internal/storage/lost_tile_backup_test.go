package storage_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
)

func TestBackupSavesTheTilesBehindLostOnes(t *testing.T) {
	c := startSealedCluster(t, 3)
	c.deleteData("shards", c.Storage...)
	lostTiles := c.listTiles()
	require.GreaterOrEqual(t, len(lostTiles), 4)
	c.publishAndSeal()
	allTiles := c.listTiles()

	directory := t.TempDir()
	counts, err := coordinator.DownloadTiles(t.Context(), c.OperatorClient, directory)
	require.ErrorContains(t, err, "tiles are unreadable")
	require.Positive(t, counts.CopiedCount)
	require.Equal(t, counts.TotalCount, counts.CopiedCount+counts.MissingCount)
	require.FileExists(t, filepath.Join(directory, allTiles[len(allTiles)-1].Digest.String()))
}
