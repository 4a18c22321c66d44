package preload

import (
	"maps"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

const hashSize = tlog.HashSize

// chunk holds consecutive releases, without the hashes that depend on earlier chunks.
type chunk struct {
	// state has the chunk's records, and those of one more release.
	state        *kv.Memory
	starts, ends map[protocol.TileKind]uint64
	// records has the pairs that tiles can hold, and others the rest.
	records, others []pair
	// catalogPairs has the entries of a catalog's index by file.
	catalogPairs []pair
	leafHashes   []tlog.Hash
	seals        []storedSeal
	err          error
}

// buildChunk applies count releases to state, after skipping skippedCount. tiles may be nil.
func (h *history) buildChunk(state *kv.Memory, skippedCount, count int, tiles *tileWriter) *chunk {
	skipReleases(state, uint64(skippedCount), ledgertest.FileSize)
	c := &chunk{state: state, starts: getRecordEnds(state)}
	store := newRecorder(state, h.HasLayouts)
	c.err = h.applyReleases(store, count)
	if c.err != nil {
		return c
	}
	c.ends = getRecordEnds(state)
	prefixes := slices.Collect(maps.Values(recordPrefixes))
	for _, written := range store.takeWrites() {
		switch {
		case strings.HasPrefix(written.key, poollog.HashPrefix):
		case hasAnyPrefix(written.key, prefixes...):
			c.records = append(c.records, written)
		default:
			c.others = append(c.others, written)
		}
	}
	sortPairs(c.records)
	for leaf := range c.scanRecords(protocol.TileLeaves) {
		c.leafHashes = append(c.leafHashes, tlog.RecordHash(leaf))
	}
	if tiles == nil {
		return c
	}
	c.catalogPairs, c.err = indexFiles(state, c.starts[protocol.TileLeaves], c.ends[protocol.TileLeaves])
	if c.err == nil {
		// The newest record is never sealed.
		c.err = h.applyReleases(store, 1)
	}
	for _, kind := range protocol.TileKinds {
		if kind != protocol.TileHashes {
			c.sealRecords(tiles, kind)
		}
	}
	return c
}

func (c *chunk) sealRecords(tiles *tileWriter, kind protocol.TileKind) {
	if c.err == nil {
		var seals []storedSeal
		seals, c.err = tiles.storeRange(c.state, kind, c.starts[kind], c.ends[kind])
		c.seals = append(c.seals, seals...)
	}
}

func (c *chunk) scanRecords(kind protocol.TileKind) func(yield func([]byte) bool) {
	return func(yield func([]byte) bool) {
		prefix := recordPrefixes[kind]
		for _, value := range c.state.Scan(makeKey(prefix, c.starts[kind]), makeKey(prefix, c.ends[kind])) {
			if !yield(value) {
				return
			}
		}
	}
}

// listFrontier returns the indexes of the stored hashes that an append to version reads.
func listFrontier(version int64) (indexes []int64) {
	for level := 0; version>>level > 0; level++ {
		if count := version >> level; count%2 == 1 {
			indexes = append(indexes, tlog.StoredHashIndex(level, count-1))
		}
	}
	return indexes
}

// hashChain computes the hashes of the audit trail and of the pool log, for one chunk after another.
type hashChain struct {
	trailHash digest.Digest
	// hashes is keyed by stored hash index, and holds at least the frontier.
	hashes map[int64]tlog.Hash
}

func newHashChain(state kv.Reader) *hashChain {
	chain := &hashChain{trailHash: ledger.GetTrailHead(state).Hash, hashes: map[int64]tlog.Hash{}}
	for _, index := range listFrontier(poollog.GetVersion(state)) {
		chain.hashes[index] = tlog.Hash(state.Get(makeKey(poollog.HashPrefix, uint64(index))))
	}
	return chain
}

// ReadHashes implements tlog.HashReader.
func (h *hashChain) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, index := range indexes {
		hashes = append(hashes, h.hashes[index])
	}
	return hashes, nil
}

// addChunk adds the stored hashes of its leaves to c.
func (h *hashChain) addChunk(c *chunk) {
	for event := range c.scanRecords(protocol.TileEvents) {
		h.trailHash = protocol.ExtendTrailHash(h.trailHash, event)
	}
	version := int64(c.starts[protocol.TileLeaves])
	for _, leafHash := range c.leafHashes {
		hashes, _ := tlog.StoredHashesForRecordHash(version, leafHash, h) // ReadHashes never fails.
		for offset, hash := range hashes {
			index := tlog.StoredHashIndex(0, version) + int64(offset)
			h.hashes[index] = hash
			key := makeKey(poollog.HashPrefix, uint64(index))
			c.state.Set(key, hash[:])
			c.records = append(c.records, pair{string(key), hash[:]})
		}
		version++
	}
	frontier := listFrontier(version)
	maps.DeleteFunc(h.hashes, func(index int64, _ tlog.Hash) bool { return !slices.Contains(frontier, index) })
}
