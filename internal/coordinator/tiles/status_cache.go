package tiles

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/tile"
)

// maxStatusCacheSize holds about 300,000 releases, ten times as many as the tile cache with large panels.
const maxStatusCacheSize = 192 << 20

// statusCache holds tiles without their scores. A site's releases are spread over all tiles, so reading their statuses
// would load one for each. It is safe for concurrent use.
type statusCache struct {
	mutex   sync.Mutex
	entries *simplelru.LRU[digest.Digest, *tile.Tile]
	size    int
	maxSize int
}

func newStatusCache() *statusCache {
	c := &statusCache{maxSize: maxStatusCacheSize}
	// The constructor fails only for a size below 1.
	c.entries, _ = simplelru.NewLRU(
		math.MaxInt,
		func(_ digest.Digest, evicted *tile.Tile) { c.size -= computeSize(evicted) },
	)
	return c
}

func computeSize(cached *tile.Tile) (size int) {
	const recordOverhead = 48
	for _, record := range cached.Records {
		size += recordOverhead + len(record.Value)
	}
	return size
}

func (c *statusCache) getTile(fileDigest digest.Digest) (_ *tile.Tile, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries.Get(fileDigest)
}

func (c *statusCache) addTile(fileDigest digest.Digest, loaded *tile.Tile) {
	reduced := *loaded
	if loaded.Kind == protocol.TileEvents {
		hasScores := func(record tile.Record) bool { return ledger.IsScoresEvent(record.Value) }
		reduced.Records = slices.Clone(slices.DeleteFunc(slices.Clone(loaded.Records), hasScores))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.entries.Contains(fileDigest) {
		c.entries.Add(fileDigest, &reduced)
		c.size += computeSize(&reduced)
	}
	for c.size > c.maxSize {
		c.entries.RemoveOldest()
	}
}

// NewStatusLoader is NewLoader for a query that reads no event with scores.
func (t *Store) NewStatusLoader(ctx context.Context) ledger.TileLoader {
	return func(descriptor protocol.TileDescriptor, layout *protocol.Layout) (*tile.Tile, error) {
		if cached, isCached := t.statuses.getTile(layout.FileDigest); isCached {
			return cached, nil
		}
		loaded, err := t.NewLoader(ctx)(descriptor, layout)
		if err == nil {
			t.statuses.addTile(layout.FileDigest, loaded)
		}
		return loaded, err
	}
}
