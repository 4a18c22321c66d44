package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/tiles"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/tile"
)

// A node that times out asks for the same page again, and progresses only if its tiles are still cached.
func TestCatalogPageFitsInTheTileCache(t *testing.T) {
	store := kv.NewMemory()
	workload := ledgertest.NewWorkload(1)
	sealed := workload.EnableSealing(1)
	workload.Initialize(store)
	for range 6000 {
		ledger.ApplyUnsigned(store, workload.NextCommand(store))
	}
	layoutTiles := ledger.ListTiles(store, protocol.TileRequest{Kind: protocol.TileLayouts}, 1000)
	require.Greater(t, len(layoutTiles), tiles.CacheSize)

	var position protocol.CatalogPosition
	for hasMore := true; hasMore; {
		loaded := map[digest.Digest]bool{}
		loadTile := func(descriptor protocol.TileDescriptor, layout *protocol.Layout) (*tile.Tile, error) {
			loaded[descriptor.Digest] = true
			return sealed.LoadTile(descriptor, layout)
		}
		changes, err := ledger.ReadHistory(store, loadTile, func(history kv.Reader) (layoutlog.Changes, error) {
			return readCatalogChanges(history, position)
		})
		require.NoError(t, err)
		require.LessOrEqual(t, len(loaded), 2*tiles.MaxPageTileCount)
		require.Positive(t, len(changes.Layouts)+len(changes.Leaves))
		for _, encoded := range changes.Layouts {
			var layout protocol.Layout
			require.NoError(t, codec.Unmarshal(encoded, &layout))
			position.LayoutRevision = layout.Revision
		}
		position.Version += int64(len(changes.Leaves))
		hasMore = changes.HasMore
	}
	require.Equal(t, layoutlog.GetPosition(store), position)
}
