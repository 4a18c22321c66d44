package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// No command writes a tile off, so 'cirrus alliance status' fails for good.
func TestStatusRecoversAfterTilesAreLostWithoutABackup(t *testing.T) {
	c := startSealedCluster(t, 3)
	c.waitForFullRedundancy(c.nodes...)
	c.StopCoordinator(0)
	c.deleteData("shards", c.nodes...)
	c.RestartCoordinator(0)
	for _, site := range c.sites[:3] {
		c.recallSite(site)
	}
	c.waitForFullRedundancy(c.nodes...)

	// The count is also zero while the leader does not answer in time.
	lostTileCount := 0
	for range 10 {
		lostTileCount = max(lostTileCount, c.getStatus(t, c.nodes[0]).LostTileCount)
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, lostTileCount) })
}
