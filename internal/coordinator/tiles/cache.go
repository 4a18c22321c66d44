package tiles

import (
	"cmp"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol/tile"
)

// MaxPageTileCount, for each kind, keeps a page within the tile cache. The retry of a call that has timed
// out then continues where the first attempt stopped.
const MaxPageTileCount = 8

const (
	// CacheSize bounds the cache to about 128 MiB.
	CacheSize = 64
	// maxWorkingSetSize is the most tiles that one request needs: a catalog page has two kinds.
	maxWorkingSetSize = 2 * MaxPageTileCount
)

// tileCache evicts first from a member that loaded more than maxWorkingSetSize of its tiles, so that one
// member's random reads leave the others' tiles cached. It is safe for concurrent use.
type tileCache struct {
	// mutex makes an eviction and its addition atomic.
	mutex   sync.Mutex
	entries *lru.Cache[digest.Digest, cachedTile]
}

type cachedTile struct {
	fileDigest digest.Digest
	member     string
	tile       *tile.Tile
}

func newTileCache() *tileCache {
	entries, _ := lru.New[digest.Digest, cachedTile](CacheSize) // It fails only for a size below 1.
	return &tileCache{entries: entries}
}

func (c *tileCache) getTile(fileDigest digest.Digest) (_ *tile.Tile, isCached bool) {
	entry, isCached := c.entries.Get(fileDigest)
	return entry.tile, isCached
}

func (c *tileCache) addTile(member string, fileDigest digest.Digest, loaded *tile.Tile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entries := c.entries.Values(); len(entries) == CacheSize {
		tileCounts := map[string]int{member: 1}
		for _, entry := range entries {
			tileCounts[entry.member]++
		}
		// Values starts with the least recently used entry, and MaxFunc returns the first maximum.
		evicted := slices.MaxFunc(entries, func(a, b cachedTile) int {
			return cmp.Compare(
				max(maxWorkingSetSize, tileCounts[a.member]), max(maxWorkingSetSize, tileCounts[b.member]))
		})
		c.entries.Remove(evicted.fileDigest)
	}
	c.entries.Add(fileDigest, cachedTile{fileDigest, member, loaded})
}
