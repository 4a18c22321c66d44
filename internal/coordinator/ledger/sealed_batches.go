package ledger

import (
	"encoding/binary"
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// A model may have thousands of sources of any age. So that no model or recall waits for tiles, the
// ledger keeps a summary of each sealed leaf: the number of its origin, and a digest of its release ID.
const (
	originNumberSize    = 4
	releaseIDDigestSize = 12
	summarySize         = originNumberSize + releaseIDDigestSize
	summariesPerPage    = 64
)

var (
	// summaryPages is keyed by pool log index divided by summariesPerPage.
	summaryPages = newCollection[[]byte]("summary")
	// origins is keyed by number, from 1. The number of a leaf that is no batch is zero.
	origins       = newCollection[batchOrigin]("origin")
	originNumbers = newCollection[uint32]("origin-number")
	originCount   = newSingleton[uint32]("origin-count")
	// originRanges is keyed by number. It lacks the origins that have no batch sealed at cluster version 6.
	originRanges = newCollection[indexRange]("origin-range")
)

// indexRange includes both ends.
type indexRange struct {
	_           struct{} `cbor:",toarray"`
	First, Last int64
}

// getOriginRange returns a range with every sealed batch of an origin.
func getOriginRange(store kv.Reader, number uint32, sealedEnd int64) indexRange {
	if batches, isKnown := originRanges.get(store, encodeAscending(uint64(number))); isKnown {
		return batches
	}
	return indexRange{Last: sealedEnd - 1}
}

type batchOrigin struct {
	_           struct{} `cbor:",toarray"`
	Site, Table string
	GeneratorID digest.Digest
}

// batchSummaries holds the summaries of one tile. Their origin numbers are positions in Origins, from 1.
type batchSummaries struct {
	Origins   []batchOrigin
	Summaries []byte
}

type batchSummaryBuilder struct {
	batchSummaries
	numbers map[batchOrigin]uint32
}

func computeReleaseIDDigest(releaseID string) string {
	sum := digest.Sum([]byte(releaseID))
	return string(sum[:releaseIDDigestSize])
}

func (b *batchSummaryBuilder) addEntry(entry *protocol.Entry) {
	if entry.Kind != protocol.EntryBatch {
		b.Summaries = append(b.Summaries, make([]byte, summarySize)...)
		return
	}
	if b.numbers == nil {
		b.numbers = map[batchOrigin]uint32{}
	}
	origin := batchOrigin{Site: entry.Site, Table: entry.Table, GeneratorID: entry.GeneratorID}
	if b.numbers[origin] == 0 {
		b.Origins = append(b.Origins, origin)
		b.numbers[origin] = uint32(len(b.Origins))
	}
	b.Summaries = binary.BigEndian.AppendUint32(b.Summaries, b.numbers[origin])
	b.Summaries = append(b.Summaries, computeReleaseIDDigest(entry.ReleaseID)...)
}

// saveBatchSummaries appends the summaries of the leaves from index on.
func (tx *transaction) saveBatchSummaries(index uint64, batches *batchSummaries) {
	numbers, previousOriginCount := []uint32{0}, originCount.get(tx)
	for _, origin := range batches.Origins {
		numbers = append(numbers, tx.assignOriginNumber(origin))
	}
	summaries := slices.Clone(batches.Summaries)
	for summary := range slices.Chunk(summaries, summarySize) {
		binary.BigEndian.PutUint32(summary, numbers[binary.BigEndian.Uint32(summary)])
	}
	if HasClusterVersion(tx, protocol.ClusterVersion6) {
		tx.extendOriginRanges(int64(index), summaries, previousOriginCount)
	}
	for len(summaries) > 0 {
		size := min(len(summaries), int(summariesPerPage-index%summariesPerPage)*summarySize)
		summaryPages.update(tx, encodeAscending(index/summariesPerPage), func(page *[]byte) {
			*page = slices.Concat(*page, summaries[:size])
		})
		summaries = summaries[size:]
		index += uint64(size / summarySize)
	}
}

// extendOriginRanges takes the summaries from index start on. The origins above previousOriginCount are new.
func (tx *transaction) extendOriginRanges(start int64, summaries []byte, previousOriginCount uint32) {
	ranges := map[uint32]indexRange{}
	for offset := range len(summaries) / summarySize {
		index, number := start+int64(offset), binary.BigEndian.Uint32(summaries[offset*summarySize:])
		batches := memoize(ranges, number, func() indexRange {
			if number > previousOriginCount {
				return indexRange{First: index}
			}
			return getOriginRange(tx, number, start)
		})
		batches.Last = index
		ranges[number] = batches
	}
	delete(ranges, 0)
	for _, number := range slices.Sorted(maps.Keys(ranges)) {
		originRanges.set(tx, encodeAscending(uint64(number)), ranges[number])
	}
}

func (tx *transaction) assignOriginNumber(origin batchOrigin) uint32 {
	key := origin.Site + "/" + origin.Table + "/" + string(origin.GeneratorID[:])
	number, isKnown := originNumbers.get(tx, key)
	if !isKnown {
		number = originCount.get(tx) + 1
		originCount.set(tx, number)
		originNumbers.set(tx, key, number)
		origins.set(tx, encodeAscending(uint64(number)), origin)
	}
	return number
}

// getSources returns the entries at indexes. A sealed batch has only the fields that a recall selects
// by, and its ReleaseID only if one of recalls names it. Any other sealed entry has only its Index.
func getSources(store kv.Reader, indexes []int64, recalls []*protocol.Entry) ([]*protocol.Entry, error) {
	reader, sealedEnd := newSummaryReader(store, recalls), GetSealedEnd(store, protocol.TileLeaves)
	sources := make([]*protocol.Entry, len(indexes))
	for position, index := range indexes {
		var err error
		if index >= 0 && uint64(index) < sealedEnd {
			sources[position] = reader.getSource(index)
		} else if sources[position], err = poollog.GetEntry(store, index); err != nil {
			return nil, err
		}
	}
	return sources, nil
}

// mustGetSources reads indexes that the log itself names, so a failure means a corrupt store.
func mustGetSources(store kv.Reader, indexes []int64, recalls []*protocol.Entry) []*protocol.Entry {
	sources, err := getSources(store, indexes, recalls)
	if err != nil {
		panic(err)
	}
	return sources
}

// summaryReader decodes each origin once, and a page once for consecutive reads.
type summaryReader struct {
	store kv.Reader
	// recalledIDs maps results of computeReleaseIDDigest to their release IDs.
	recalledIDs map[string]string
	origins     map[uint32]batchOrigin
	page        []byte
	pageNumber  int64
}

func newSummaryReader(store kv.Reader, recalls []*protocol.Entry) *summaryReader {
	reader := &summaryReader{store: store, recalledIDs: map[string]string{}, origins: map[uint32]batchOrigin{}}
	for _, recall := range recalls {
		reader.recalledIDs[computeReleaseIDDigest(recall.ReleaseID)] = recall.ReleaseID
	}
	return reader
}

func (r *summaryReader) getSummary(index int64) []byte {
	if pageNumber := index / summariesPerPage; r.page == nil || pageNumber != r.pageNumber {
		r.page, _ = summaryPages.get(r.store, encodeAscending(uint64(pageNumber)))
		r.pageNumber = pageNumber
	}
	return r.page[index%summariesPerPage*summarySize:][:summarySize]
}

// getSource is getSources for one sealed index.
func (r *summaryReader) getSource(index int64) *protocol.Entry {
	summary := r.getSummary(index)
	number := binary.BigEndian.Uint32(summary)
	if number == 0 {
		return &protocol.Entry{Index: index}
	}
	origin := memoize(r.origins, number, func() batchOrigin {
		origin, _ := origins.get(r.store, encodeAscending(uint64(number)))
		return origin
	})
	return &protocol.Entry{
		Index: index, Kind: protocol.EntryBatch, Site: origin.Site, Table: origin.Table,
		GeneratorID: origin.GeneratorID, ReleaseID: r.recalledIDs[string(summary[originNumberSize:])],
	}
}
