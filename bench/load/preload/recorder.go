package preload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// A chunk starts from counters that no command has written, so this package knows some ledger keys.
const (
	sequenceKey     = "sequence/"
	trailKey        = "trail/"
	versionKey      = "p/v"
	layoutTotalsKey = "l/t"
	sealedEndPrefix = "sealed/"
	eventPrefix     = "e/"
	releasePrefix   = "r/"
	poolLogPrefix   = "p/"
	layoutLogPrefix = "l/"

	// eventsPerRelease counts a registration and one set of scores.
	eventsPerRelease = 2
)

var recordPrefixes = map[protocol.TileKind]string{
	protocol.TileEvents:   eventPrefix,
	protocol.TileReleases: releasePrefix,
	protocol.TileLeaves:   poollog.LeafPrefix,
	protocol.TileHashes:   poollog.HashPrefix,
	protocol.TileLayouts:  layoutlog.LayoutPrefix,
}

func makeKey(prefix string, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), index)
}

func hasAnyPrefix(key string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

type pair struct {
	key   string
	value []byte
}

// recorder is a ledger in memory that lists its writes.
type recorder struct {
	*kv.Memory
	hasLayouts bool
	writes     map[string][]byte
}

func newRecorder(state *kv.Memory, hasLayouts bool) *recorder {
	return &recorder{Memory: state, hasLayouts: hasLayouts, writes: map[string][]byte{}}
}

func (r *recorder) Set(key, value []byte) {
	if !r.hasLayouts && bytes.HasPrefix(key, []byte(layoutLogPrefix)) {
		return
	}
	if bytes.HasPrefix(key, []byte(layoutlog.LayoutPrefix)) {
		value = removeHolders(value)
	}
	r.Memory.Set(key, value)
	r.writes[string(key)] = value
}

func (r *recorder) Delete(key []byte) {
	r.Memory.Delete(key)
	r.writes[string(key)] = nil
}

// takeWrites returns the writes since the previous call.
func (r *recorder) takeWrites() (pairs []pair) {
	for key, value := range r.writes {
		// The commands of this package delete only keys that they have written.
		if value != nil {
			pairs = append(pairs, pair{key, value})
		}
	}
	clear(r.writes)
	return pairs
}

func removeHolders(encoded []byte) []byte {
	var layout protocol.Layout
	if err := codec.Unmarshal(encoded, &layout); err != nil {
		panic(err)
	}
	for index := range layout.Nodes {
		layout.Nodes[index] = fmt.Sprint("retired-", index+1)
	}
	return codec.Marshal(layout)
}

// skipReleases advances the counters of state as count releases would. The hashes that the next leaves
// need are zero.
func skipReleases(state *kv.Memory, count uint64, fileSize int64) {
	trail := ledger.GetTrailHead(state)
	trail.EventCount += eventsPerRelease * count
	state.Set([]byte(trailKey), codec.Marshal(trail))
	state.Set([]byte(sequenceKey), codec.Marshal(ledger.GetLastSequence(state)+count))

	totals := layoutlog.GetTotals(state)
	totals.Revision += count
	totals.FileCount += int64(count)
	totals.EpochFileCount += int64(count)
	totals.FileBytes += int64(count) * fileSize
	state.Set([]byte(layoutTotalsKey), codec.Marshal(totals))

	version := uint64(poollog.GetVersion(state)) + count
	state.Set([]byte(versionKey), makeKey("", version))
	for _, index := range listFrontier(int64(version)) {
		state.Set(makeKey(poollog.HashPrefix, uint64(index)), make([]byte, hashSize))
	}
}

// getRecordEnds returns, for each kind, the index after the newest record.
func getRecordEnds(state kv.Reader) map[protocol.TileKind]uint64 {
	ends := map[protocol.TileKind]uint64{}
	for _, kind := range protocol.TileKinds {
		ends[kind] = ledger.GetSealableEnd(state, kind) + 1
	}
	return ends
}
