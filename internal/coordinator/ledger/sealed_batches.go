package ledger

import (
	"encoding/binary"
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
)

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
	numbers := []uint32{0}
	for _, origin := range batches.Origins {
		numbers = append(numbers, tx.assignOriginNumber(origin))
	}
	summaries := slices.Clone(batches.Summaries)
	for summary := range slices.Chunk(summaries, summarySize) {
		binary.BigEndian.PutUint32(summary, numbers[binary.BigEndian.Uint32(summary)])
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
	recalledIDs := map[string]string{}
	for _, recall := range recalls {
		recalledIDs[computeReleaseIDDigest(recall.ReleaseID)] = recall.ReleaseID
	}
	sealedEnd := GetSealedEnd(store, protocol.TileLeaves)
	sources := make([]*protocol.Entry, len(indexes))
	for position, index := range indexes {
		var err error
		if index >= 0 && uint64(index) < sealedEnd {
			sources[position] = getSealedSource(store, index, recalledIDs)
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

func getSealedSource(store kv.Reader, index int64, recalledIDs map[string]string) *protocol.Entry {
	page, _ := summaryPages.get(store, encodeAscending(uint64(index/summariesPerPage)))
	summary := page[index%summariesPerPage*summarySize:][:summarySize]
	origin, isBatch := origins.get(store, encodeAscending(uint64(binary.BigEndian.Uint32(summary))))
	if !isBatch {
		return &protocol.Entry{Index: index}
	}
	return origin.buildEntry(index, summary, recalledIDs)
}

// buildEntry takes recalledIDs, which maps results of computeReleaseIDDigest to their release IDs.
func (origin batchOrigin) buildEntry(index int64, summary []byte, recalledIDs map[string]string) *protocol.Entry {
	return &protocol.Entry{
		Index: index, Kind: protocol.EntryBatch, Site: origin.Site, Table: origin.Table,
		GeneratorID: origin.GeneratorID, ReleaseID: recalledIDs[string(summary[originNumberSize:])],
	}
}
