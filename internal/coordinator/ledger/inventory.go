package ledger

import (
	"iter"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// IsInventoryKey selects the part of the state that lists the files: what ListTiles, ScanUnpooledSequences, GetRelease
// and package poollog read, also through ReadHistory. That omits the layouts, and the indexes, which have most bytes.
func IsInventoryKey(key []byte) bool {
	prefixes := []string{
		"p/", tiles.prefix, tileFiles.prefix, sealedEnds.prefix, events.prefix, releases.prefix,
		lastSequence.records.prefix,
	}
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(string(key), prefix) })
}

// ScanUnpooledSequences yields the Sequence, from start to end, of each rejected or pending release. One that was
// sealed while it was pending counts as pending.
func ScanUnpooledSequences(store kv.Reader, start, end uint64) iter.Seq[uint64] {
	s := findSequence(protocol.TileReleases)
	return func(yield func(uint64) bool) {
		for key, encoded := range store.Scan(s.makeKey(start), s.makeKey(end)) {
			if releases.decodeRecord(encoded).Verdict.Version == 0 && !yield(s.parseKey(key)) {
				return
			}
		}
	}
}
