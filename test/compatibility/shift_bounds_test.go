package compatibility

import (
	"path"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
)

// Releases 0.4.0 and 0.5.0 stored bounds that colluders can exceed.
func TestCardsOmitTheBoundsOfEarlierReleasesUntilTheRefit(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		a.startNodes(storageNames)
		pool, err := client.Open(a.getPath(localcluster.ReaderName))
		require.NoError(t, err)
		defer pool.Close()
		var stored *client.Card
		a.waitUntil(func(t *assert.CollectT) {
			version, err := pool.OpenVersion(a.ctx, expected.Pool.Version)
			require.NoError(t, err)
			stored, err = version.BuildCard(a.ctx, "labs")
			require.NoError(t, err)
		})
		if path.Base(t.Name()) >= "release-6.zip" {
			require.Len(t, stored.ShiftBounds, 3)
			return
		}
		require.Empty(t, stored.ShiftBounds)
		if stored.ConsensusSiteCount < protocol.GetMinPublisherCount(1) {
			return
		}
		a.waitUntil(func(t *assert.CollectT) {
			latest, err := pool.GetLatest(a.ctx)
			require.NoError(t, err)
			card, err := latest.BuildCard(a.ctx, "labs")
			require.NoError(t, err)
			require.Len(t, card.ShiftBounds, 3)
		})
	})
}
