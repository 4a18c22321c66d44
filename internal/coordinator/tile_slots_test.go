package coordinator

import (
	"context"
	"sync"
	"testing"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/tile"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/knownissue"
)

// Loads wait in one queue, whoever asks. The storage node holds the release tiles back, to keep them queued.
func TestReadsOfSealedReleasesLeaveASlotForAnAuditExport(t *testing.T) {
	eventFile := (&tile.Tile{Kind: protocol.TileEvents}).Encode()
	eventLayout := &protocol.Layout{Attempt: protocol.Attempt{FileDigest: digest.Sum(eventFile)}}
	alliance := rpctest.StartAlliance(t, 1)
	node := alliance.StorageNodes[0]
	const readCount = 200
	releaseReads := make(chan struct{}, readCount)
	node.Router.Handle(protocol.ReadTile.Path, rpc.NewCallHandler(
		func(ctx context.Context, _ protocol.Peer, layout protocol.Layout) ([]byte, error) {
			if layout.FileDigest == eventLayout.FileDigest {
				return eventFile, nil
			}
			releaseReads <- struct{}{}
			<-ctx.Done()
			return nil, ctx.Err()
		}))
	cache, err := lru.New[digest.Digest, *tile.Tile](tileCacheSize)
	require.NoError(t, err)
	store := &tileStore{
		client: alliance.Operator, cache: cache, loadSlots: semaphore.NewWeighted(maxTileLoadCount),
		listNodes: func() []protocol.Node { return []protocol.Node{{Address: node.Address}} },
	}
	_, err = rpc.RetryTransient(t.Context(), func(ctx context.Context) (*tile.Tile, error) {
		return store.loadTile(ctx, eventLayout)
	})
	require.NoError(t, err)
	cache.Purge()

	var reads sync.WaitGroup
	t.Cleanup(reads.Wait)
	loadRelease := store.newLoader(t.Context())
	for index := range byte(readCount) {
		layout := &protocol.Layout{Attempt: protocol.Attempt{FileDigest: digest.Digest{index}}}
		reads.Go(func() { _, _ = loadRelease(protocol.TileDescriptor{Kind: protocol.TileReleases}, layout) })
	}
	for range maxTileLoadCount {
		<-releaseReads
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = store.newLoader(ctx)(protocol.TileDescriptor{Kind: protocol.TileEvents}, eventLayout)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
