package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/layoutlog"
	"cirrus.example/cirrus/internal/format/tile"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

const auditedTileIndex = 0

func encodeEmptyTile(index uint64) []byte {
	return (&tile.Tile{Kind: protocol.TileEvents, Start: index, End: index}).Encode()
}

// startTileStore returns a store whose storage node calls onRead before it serves a tile.
func startTileStore(t *testing.T, onRead func(ctx context.Context, index uint64)) *tileStore {
	alliance := rpctest.StartAlliance(t, 1)
	node := alliance.StorageNodes[0]
	node.Router.Handle(protocol.ReadTile.Path, rpc.NewCallHandler(
		func(ctx context.Context, _ protocol.Peer, layout protocol.Layout) ([]byte, error) {
			onRead(ctx, layout.Revision)
			return encodeEmptyTile(layout.Revision), ctx.Err()
		}))
	_, err := rpc.RetryTransient(t.Context(), func(ctx context.Context) ([]byte, error) {
		return rpc.Call(ctx, alliance.Operator, node.Address, protocol.ReadTile, protocol.Layout{})
	})
	require.NoError(t, err)
	return &tileStore{
		client: alliance.Operator, cache: newTileCache(), loadSlots: semaphore.NewWeighted(maxTileLoadCount),
		listNodes: func() []protocol.Node { return []protocol.Node{{Address: node.Address}} },
	}
}

func loadEmptyTile(ctx context.Context, store *tileStore, member string, index uint64) error {
	layout := &protocol.Layout{Revision: index}
	layout.FileDigest = digest.Sum(encodeEmptyTile(index))
	_, err := store.newLoader(withTileReader(ctx, member))(protocol.TileDescriptor{}, layout)
	return err
}

// The storage node holds the site's tiles back, to keep its loads queued.
func TestReadsOfSealedReleasesLeaveASlotForAnAuditExport(t *testing.T) {
	const readCount = 200
	siteReads := make(chan struct{}, readCount)
	store := startTileStore(t, func(ctx context.Context, index uint64) {
		if index != auditedTileIndex {
			siteReads <- struct{}{}
			<-ctx.Done()
		}
	})
	var reads sync.WaitGroup
	t.Cleanup(reads.Wait)
	// The auditor's load must not wait for the end of any load of the site.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for index := range uint64(readCount) {
		reads.Go(func() {
			_ = loadEmptyTile(ctx, store, "site", 1+index)
			cancel()
		})
	}
	for range maxMemberLoadCount {
		<-siteReads
	}
	require.NoError(t, loadEmptyTile(ctx, store, "auditor", auditedTileIndex))
}

func TestRandomReadsOfOneSiteLeaveOtherMembersTilesCached(t *testing.T) {
	const tileCount = 2000
	var readCount atomic.Int64
	store := startTileStore(t, func(context.Context, uint64) { readCount.Add(1) })
	require.NoError(t, loadEmptyTile(t.Context(), store, "auditor", auditedTileIndex))
	indexes := rand.New(rand.NewPCG(1, 0)).Perm(tileCount)
	for _, index := range indexes {
		require.NoError(t, loadEmptyTile(t.Context(), store, "site", uint64(1+index)))
	}

	readCount.Store(0)
	require.NoError(t, loadEmptyTile(t.Context(), store, "auditor", auditedTileIndex))
	for _, index := range indexes[tileCount-(tileCacheSize-1):] {
		require.NoError(t, loadEmptyTile(t.Context(), store, "site", uint64(1+index)))
	}
	require.Zero(t, readCount.Load())
}

func TestWorkingSetStaysCachedAfterManyMembersLoadedTiles(t *testing.T) {
	var readCount atomic.Int64
	store := startTileStore(t, func(context.Context, uint64) { readCount.Add(1) })
	for index := range uint64(tileCacheSize) {
		require.NoError(t, loadEmptyTile(t.Context(), store, fmt.Sprint("site-", index), index))
	}
	for range 2 {
		readCount.Store(0)
		for index := range uint64(2 * maxPageTileCount) {
			require.NoError(t, loadEmptyTile(t.Context(), store, "storage", tileCacheSize+index))
		}
	}
	require.Zero(t, readCount.Load())
}

// A node that times out asks for the same page again, and progresses only if its tiles are still cached.
func TestCatalogPageFitsInTheTileCache(t *testing.T) {
	store := kv.NewMemory()
	workload := ledgertest.NewWorkload(1)
	tiles := workload.EnableSealing(1)
	workload.Initialize(store)
	for range 6000 {
		ledger.ApplyUnsigned(store, workload.NextCommand(store))
	}
	layoutTiles := ledger.ListTiles(store, protocol.TileRequest{Kind: protocol.TileLayouts}, 1000)
	require.Greater(t, len(layoutTiles), tileCacheSize)

	var position protocol.CatalogPosition
	for hasMore := true; hasMore; {
		loaded := map[digest.Digest]bool{}
		loadTile := func(descriptor protocol.TileDescriptor, layout *protocol.Layout) (*tile.Tile, error) {
			loaded[descriptor.Digest] = true
			return tiles.LoadTile(descriptor, layout)
		}
		changes, err := ledger.ReadHistory(store, loadTile, func(history kv.Reader) (layoutlog.Changes, error) {
			return readCatalogChanges(history, position)
		})
		require.NoError(t, err)
		require.LessOrEqual(t, len(loaded), maxWorkingSetSize)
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
