package ledger

import (
	"iter"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// IsInventoryKey selects the part of the state that lists the files: what ListTiles, ScanUnpooledReleases and package
// poollog read, also through ReadHistory. That omits the indexes, which have most of the bytes, and the layouts.
func IsInventoryKey(key []byte) bool {
	prefixes := []string{
		"p/", tiles.prefix, tileFiles.prefix, sealedEnds.prefix, events.prefix, releases.prefix,
		lastSequence.records.prefix,
	}
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(string(key), prefix) })
}

// ScanUnpooledReleases yields the rejected and the pending releases with start <= Sequence < end. One that was sealed
// while it was pending counts as pending.
func ScanUnpooledReleases(store kv.Reader, start, end uint64) iter.Seq[protocol.Release] {
	s := findSequence(protocol.TileReleases)
	return func(yield func(protocol.Release) bool) {
		for key, encoded := range store.Scan(s.makeKey(start), s.makeKey(end)) {
			if releases.decodeRecord(encoded).Verdict.Version == 0 && !yield(GetRelease(store, s.parseKey(key))) {
				return
			}
		}
	}
}
