package coordinator

import (
	"context"
	"net"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/leader"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/tiles"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/tile"
	"cirrus.example/cirrus/internal/transport/pki"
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

// A leader that was paused still has its state, while another may have decided the release.
func TestPollReportsPendingOnlyWithConfirmedLeadership(t *testing.T) {
	t.Parallel()
	var listeners []net.Listener
	var addresses []string
	for range 4 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	directory := t.TempDir()
	genesis, err := pki.CreateAlliance(directory, addresses[:3], addresses[3:])
	require.NoError(t, err)
	server, err := Open(filepath.Join(directory, genesis.Coordinators[0].Name), nil)
	require.NoError(t, err)
	runError := make(chan error, 1)
	go func() { runError <- server.Run(t.Context(), listeners[0]) }()
	t.Cleanup(func() { require.NoError(t, <-runError) })

	deposed := &leadership{ctx: context.Background()}
	_, err = server.waitForVerdict(
		t.Context(),
		deposed,
		&leader.VerdictWait{Pending: protocol.Release{State: protocol.StatePending}},
	)
	require.Equal(t, protocol.CodeNotLeader, protocol.GetCode(err))
}
