// Package poolindex counts and locates the batches of any version of the pool without reading its log.
//
// It stores running totals for each table and for each generator. A recall covers ranges of generators'
// batches, so any selection's size is a sum of differences of running totals. The index is derived from
// package poollog's copy of the log in the same store. See journal/constant-time-views.md.
package poolindex

import (
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// The index owns every key that starts with "x1/". A new format takes a new prefix, and is then rebuilt.
const (
	// versionKey holds the number of indexed entries.
	versionKey = "x1/v"
	// tablePrefix + table holds a tableHead.
	tablePrefix = "x1/t"
	// batchPrefix + table + position holds a batchRecord.
	batchPrefix = "x1/b"
	// generatorPrefix + generator key holds a generatorHead.
	generatorPrefix = "x1/g"
	// totalsPrefix + generator key + log index holds the generator's totals up to and including that batch.
	totalsPrefix = "x1/c"
	// releasePrefix + site + release ID holds a log index.
	releasePrefix = "x1/r"
	// revisionPrefix + table holds a map from each later revision to the log index of its first batch.
	revisionPrefix = "x1/s"
)

type totals = protocol.BatchTotals

// counts is the part of totals that locates a batch.
type counts struct {
	_          struct{} `cbor:",toarray"`
	BatchCount int64
	RowCount   int64
}

type tableHead = counts

type batchRecord struct {
	_                         struct{} `cbor:",toarray"`
	Index, FirstRow, RowCount int64
}

type generatorHead struct {
	_           struct{} `cbor:",toarray"`
	Site        string
	GeneratorID digest.Digest
	Cost        budget.Budget
	// The generator's batches have log indexes from Start to below End.
	Start, End int64
	Totals     totals

	// key is set by scanGenerators.
	key string
}

// getRecord returns the zero value for a missing key. The store verifies its checksums, so a record that does
// not decode is a programming error.
func getRecord[Record any](store kv.Reader, key []byte) Record {
	return decodeRecord[Record](store.Get(key))
}

func decodeRecord[Record any](encoded []byte) (record Record) {
	if encoded != nil {
		if err := codec.Unmarshal(encoded, &record); err != nil {
			panic(err)
		}
	}
	return record
}

func makeBatchKey(table string, position int64) []byte {
	return binary.BigEndian.AppendUint64([]byte(batchPrefix+table+"/"), uint64(position))
}

func makeGeneratorKey(table, site string, generatorID digest.Digest) string {
	return table + "/" + site + "/" + string(generatorID[:])
}

// makeTotalsKey sorts a generator's batches newest first, so that a forward scan finds the last one before an index.
func makeTotalsKey(generatorKey string, index int64) []byte {
	return binary.BigEndian.AppendUint64([]byte(totalsPrefix+generatorKey), uint64(math.MaxInt64-1-index))
}

func makeReleaseKey(site, releaseID string) []byte {
	return []byte(releasePrefix + site + "/" + releaseID)
}

// GetVersion returns the number of log entries that the index covers.
func GetVersion(store kv.Reader) int64 { return getRecord[int64](store, []byte(versionKey)) }

// Extend indexes up to maxCount further entries of the log, and returns the number that remain.
func Extend(store kv.ReadWriter, maxCount int64) (remainingCount int64, _ error) {
	start := GetVersion(store)
	logVersion := poollog.GetVersion(store)
	end := min(logVersion, start+maxCount)
	if start == end {
		return logVersion - end, nil
	}
	writer := indexWriter{store, map[string]*tableHead{}, map[string]*generatorHead{}}
	for offset, leaf := range poollog.ListLeaves(store, start, end) {
		entry, err := poollog.ParseLeaf(leaf, start+int64(offset))
		if err != nil {
			return 0, err
		}
		if entry.Kind == protocol.EntryBatch {
			writer.addBatch(entry)
		}
	}
	for table, head := range writer.tables {
		store.Set([]byte(tablePrefix+table), codec.Marshal(head))
	}
	for key, head := range writer.generators {
		store.Set([]byte(generatorPrefix+key), codec.Marshal(head))
	}
	store.Set([]byte(versionKey), codec.Marshal(end))
	return logVersion - end, nil
}

// indexWriter holds the changed heads, so that each is written once.
type indexWriter struct {
	store      kv.ReadWriter
	tables     map[string]*tableHead
	generators map[string]*generatorHead
}

func (w indexWriter) addBatch(entry *protocol.Entry) {
	table := w.tables[entry.Table]
	if table == nil {
		table = new(getRecord[tableHead](w.store, []byte(tablePrefix+entry.Table)))
		w.tables[entry.Table] = table
	}
	record := batchRecord{Index: entry.Index, FirstRow: table.RowCount, RowCount: int64(entry.RowCount)}
	w.store.Set(makeBatchKey(entry.Table, table.BatchCount), codec.Marshal(record))
	table.BatchCount++
	table.RowCount += record.RowCount

	key := makeGeneratorKey(entry.Table, entry.Site, entry.GeneratorID)
	generator := w.generators[key]
	if generator == nil {
		generator = new(getRecord[generatorHead](w.store, []byte(generatorPrefix+key)))
		w.generators[key] = generator
	}
	if generator.Totals.BatchCount == 0 {
		w.addRevision(entry)
		*generator = generatorHead{
			GeneratorID: entry.GeneratorID,
			Site:        entry.Site,
			Cost:        entry.GeneratorCost,
			Start:       entry.Index,
		}
	}
	added := totals{BatchCount: 1, RowCount: record.RowCount, ByteCount: entry.FileSize}
	for _, rowCount := range entry.ClassCounts {
		added.ClassCounts = append(added.ClassCounts, int64(rowCount))
	}
	generator.End = entry.Index + 1
	generator.Totals = addTotals(generator.Totals, added, 1)
	w.store.Set(makeTotalsKey(key, entry.Index), codec.Marshal(generator.Totals))
	w.store.Set(makeReleaseKey(entry.Site, entry.ReleaseID), codec.Marshal(entry.Index))
}

type revisionStarts = map[protocol.SchemaRevision]int64

func (w indexWriter) addRevision(entry *protocol.Entry) {
	if entry.Revision <= findRevision(w.store, entry.Table, entry.Index) {
		return
	}
	key := []byte(revisionPrefix + entry.Table)
	starts := revisionStarts{entry.Revision: entry.Index}
	maps.Copy(starts, getRecord[revisionStarts](w.store, key))
	w.store.Set(key, codec.Marshal(starts))
}

// findRevision returns the highest revision among the batches of table in version.
func findRevision(store kv.Reader, table string, version int64) (highest protocol.SchemaRevision) {
	for revision, start := range getRecord[revisionStarts](store, []byte(revisionPrefix+table)) {
		if start < version {
			highest = max(highest, revision)
		}
	}
	return highest
}

// addTotals returns base + factor * other.
func addTotals(base, other totals, factor int64) totals {
	base.BatchCount += factor * other.BatchCount
	base.RowCount += factor * other.RowCount
	base.ByteCount += factor * other.ByteCount
	classCounts := make([]int64, max(len(base.ClassCounts), len(other.ClassCounts)))
	copy(classCounts, base.ClassCounts)
	for class, rowCount := range other.ClassCounts {
		classCounts[class] += factor * rowCount
	}
	base.ClassCounts = classCounts
	return base
}

// scanGenerators yields the generators of table that have a batch, by site. An empty site selects all.
func scanGenerators(store kv.Reader, table, site string) iter.Seq[*generatorHead] {
	start := []byte(generatorPrefix + table + "/")
	if site != "" {
		start = append(start, site+"/"...)
	}
	end := slices.Clone(start)
	end[len(end)-1]++
	return func(yield func(*generatorHead) bool) {
		for _, value := range store.Scan(start, end) {
			generator := decodeRecord[generatorHead](value)
			generator.key = makeGeneratorKey(table, generator.Site, generator.GeneratorID)
			if !yield(&generator) {
				return
			}
		}
	}
}

// sumBefore returns the totals of the generator's batches that precede the log index end.
func (g *generatorHead) sumBefore(store kv.Reader, end int64) totals {
	if end >= g.End {
		return g.Totals
	}
	if end > g.Start {
		for _, value := range store.Scan(makeTotalsKey(g.key, end-1), makeTotalsKey(g.key, -1)) {
			return decodeRecord[totals](value)
		}
	}
	return totals{}
}
