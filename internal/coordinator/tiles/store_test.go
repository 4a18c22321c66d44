package tiles

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/tile"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

const auditedTileIndex = 0

func encodeEmptyTile(index uint64) []byte {
	return (&tile.Tile{Kind: protocol.TileEvents, Start: index, End: index}).Encode()
}

// startTileStore returns a store whose storage node calls onRead before it serves a tile.
func startTileStore(t *testing.T, onRead func(ctx context.Context, index uint64)) *Store {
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
	return &Store{
		client: alliance.Operator, cache: newTileCache(), loadSlots: semaphore.NewWeighted(maxTileLoadCount),
		listNodes: func() []protocol.Node { return []protocol.Node{{Address: node.Address}} },
	}
}

func loadEmptyTile(ctx context.Context, store *Store, member string, index uint64) error {
	layout := &protocol.Layout{Revision: index}
	layout.FileDigest = digest.Sum(encodeEmptyTile(index))
	_, err := store.NewLoader(WithReader(ctx, member))(protocol.TileDescriptor{}, layout)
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
	for _, index := range indexes[tileCount-(CacheSize-1):] {
		require.NoError(t, loadEmptyTile(t.Context(), store, "site", uint64(1+index)))
	}
	require.Zero(t, readCount.Load())
}

func TestWorkingSetStaysCachedAfterManyMembersLoadedTiles(t *testing.T) {
	var readCount atomic.Int64
	store := startTileStore(t, func(context.Context, uint64) { readCount.Add(1) })
	for index := range uint64(CacheSize) {
		require.NoError(t, loadEmptyTile(t.Context(), store, fmt.Sprint("site-", index), index))
	}
	for range 2 {
		readCount.Store(0)
		for index := range uint64(2 * MaxPageTileCount) {
			require.NoError(t, loadEmptyTile(t.Context(), store, "storage", CacheSize+index))
		}
	}
	require.Zero(t, readCount.Load())
}

func TestStatusCacheKeepsEveryEventWithoutScoresWithinItsSize(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	l.CalibrateTable()
	loaded, _ := ledger.PlanSeal(l, protocol.TileEvents, ledger.SealLimits{End: math.MaxUint64, MinRecordCount: 1})
	var expected []uint64
	for _, event := range ledger.ListEvents(l, 0, len(loaded.Records)) {
		if event.Scores == nil {
			expected = append(expected, event.Index)
		}
	}
	require.Less(t, len(expected), len(loaded.Records))
	cache := newStatusCache()
	cache.addTile(digest.Digest{1}, loaded)
	reduced, _ := cache.getTile(digest.Digest{1})
	var actual []uint64
	for _, record := range reduced.Records {
		actual = append(actual, record.Index)
	}
	require.Equal(t, expected, actual)

	cache.maxSize = 2 * cache.size
	for _, number := range []byte{2, 2, 3} {
		cache.addTile(digest.Digest{number}, loaded)
	}
	require.Equal(t, []digest.Digest{{2}, {3}}, cache.entries.Keys())
}
