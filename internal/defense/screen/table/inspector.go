package table

import (
	"bytes"
	"crypto/rand"
	"sync"
	"sync/atomic"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/bitset"
)

const (
	// windowRowCount is the capacity of a window. Windows have a fixed size and do not overlap, so
	// their statistics do not drift however many batches a generator publishes.
	windowRowCount = 24_000
	// majorityStride thins the majority class, so that a window spans more batches.
	majorityStride = 16
)

// Inspector runs the checks that need no private data on the batches of one generator.
// It is safe for concurrent use, and holds at most windowRowCount rows.
type Inspector struct {
	schema           *schema.Schema
	hasVersion5Rules atomic.Bool

	mutex  sync.Mutex
	window rowWindow
	// thinnedClass is the majority class of every batch in the window, or else noClass.
	thinnedClass int
	// windowResult describes the last full window, and applies until the next one is full.
	windowResult valueStatistics
	// isWindowReported is set once a committed batch has carried windowResult. Until then, a later
	// window cannot lower it.
	isWindowReported bool
}

// NewInspector returns an Inspector with an empty window.
func NewInspector(tableSchema *schema.Schema) *Inspector { return &Inspector{schema: tableSchema} }

// SetVersion5Rules implements screen.VersionedInspector.
func (i *Inspector) SetVersion5Rules(hasVersion5Rules bool) {
	i.hasVersion5Rules.Store(hasVersion5Rules)
}

var (
	valueScanPool bufferpool.Scratch[valueScan]
	windowRowPool bufferpool.Scratch[[]uint32]
)

// Inspect returns the statistics of ListInspectionChecks. It does not retain b.
func (i *Inspector) Inspect(b *batch.Batch) check.Statistics {
	scan := valueScanPool.Get()
	defer valueScanPool.Put(scan)
	scan.countColumns(i.schema, b.Columns, i.schema.ClassCount())
	defer scan.releaseColumns()
	buffers := measurePool.Get()
	defer measurePool.Put(buffers)
	return i.inspectRows(scan, &buffers.search)
}

// InspectAndSummarize returns the results of Inspect and Summarize, from one count of b's columns.
func (i *Inspector) InspectAndSummarize(b *batch.Batch, seed [32]byte) (check.Statistics, []byte) {
	scan := valueScanPool.Get()
	defer valueScanPool.Put(scan)
	buffers := measurePool.Get()
	defer measurePool.Put(buffers)
	scan.countColumns(i.schema, b.Columns, i.schema.ClassCount())
	defer scan.releaseColumns()
	// The summary goes first, because it sets ownRisks.
	summary := summarizeRows(&scan.countedRows, &buffers.search, seed)
	return i.inspectRows(scan, &buffers.search), summary
}

func (i *Inspector) inspectRows(scan *valueScan, search *subgroupSearch) check.Statistics {
	scan.pairs.hasVersion5Rules = i.hasVersion5Rules.Load()
	result := scan.measureValues(batchEffort, noClass)
	repeatRatio := scan.repeats.measureRepeats(&scan.countedRows, &scan.pairs.index)
	// Only a batch has meaningful clusters, because a window lacks most rows of the majority class.
	statistics := check.Statistics{max(result.label, result.cluster), result.pair, repeatedRowsIndex: repeatRatio,
		labelFloorIndex: search.measureLabelFloor(&scan.countedRows),
	}
	i.ReadWindow(statistics)
	return statistics
}

// ReadWindow sets the window checks in statistics to the result of the last full window.
func (i *Inspector) ReadWindow(statistics check.Statistics) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	statistics[windowLabelIndex] = i.windowResult.label
	statistics[windowPairIndex] = i.windowResult.pair
}

// Commit adds b, for which Inspect returned statistics, to the window. Empty thresholds stand for
// the floors. It does not retain b.
func (i *Inspector) Commit(b *batch.Batch, statistics check.Statistics, thresholds []float64) {
	if len(thresholds) == 0 {
		thresholds = []float64{valueLabelIndex: valueLabelFloor, valuePairIndex: valuePairFloor}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if statistics[windowLabelIndex] >= i.windowResult.label && statistics[windowPairIndex] >= i.windowResult.pair {
		i.isWindowReported = true
	}
	// The window looks for what single batches hide. A batch that is rejected by itself stays
	// out of it, so that it does not also fail its successors.
	if score, _ := statistics[:windowLabelIndex].ComputeScore(thresholds); score > 1 {
		return
	}
	selected, majorityClass := selectWindowRows(b)
	buffer := windowRowPool.Get()
	defer windowRowPool.Put(buffer)
	*buffer = bitset.ListDenseRows(*buffer, selected)
	for rows := *buffer; len(rows) > 0; {
		if i.window.rowCount == 0 {
			i.thinnedClass = majorityClass
		} else if i.thinnedClass != majorityClass {
			i.thinnedClass = noClass
		}
		rowCount := min(len(rows), windowRowCount-i.window.rowCount)
		i.window.addRows(b.Columns, rows[:rowCount])
		if rows = rows[rowCount:]; i.window.rowCount == windowRowCount {
			i.flushWindow(len(b.Columns), thresholds)
		}
	}
}

// selectWindowRows thins the majority class from an offset that the publisher cannot predict.
func selectWindowRows(b *batch.Batch) (selected []uint64, majorityClass int) {
	labels := b.Labels()
	majorityCount := 0
	for class := range b.Schema.ClassCount() {
		if count := bytes.Count(labels, []byte{byte(class)}); count > majorityCount {
			majorityClass = class
			majorityCount = count
		}
	}
	var offset [1]byte
	_, _ = rand.Read(offset[:]) // It never fails.
	selected = selectCodes(nil, labels, majorityClass, majorityClass)
	// This has a bit for every majorityStride rows, which must divide the size of a word.
	const strideBits uint64 = (1<<bitset.WordSize - 1) / (1<<majorityStride - 1)
	for word, isMajority := range selected {
		isOccupied := uint64(1)<<max(len(labels)-word*bitset.WordSize, 0) - 1
		selected[word] = (^isMajority | strideBits<<(-offset[0]%majorityStride)) & isOccupied
	}
	return selected, majorityClass
}

func (i *Inspector) flushWindow(columnCount int, thresholds []float64) {
	buffer := bufferpool.Get(columnCount * windowRowCount)
	defer bufferpool.Put(buffer)
	scan := valueScanPool.Get()
	defer valueScanPool.Put(scan)
	scan.countColumns(i.schema, i.window.takeColumns(buffer, columnCount), i.schema.ClassCount())
	defer scan.releaseColumns()
	scan.pairs.hasVersion5Rules = i.hasVersion5Rules.Load()
	result := scan.measureValues(windowEffort, i.thinnedClass)
	// One calibration batch fills no window, so a window gets the allowance that calibration gave to batches.
	result.label /= max(1, thresholds[valueLabelIndex]/valueLabelFloor)
	result.pair /= max(1, thresholds[valuePairIndex]/valuePairFloor)
	if !i.isWindowReported {
		result.label = max(result.label, i.windowResult.label)
		result.pair = max(result.pair, i.windowResult.pair)
	}
	i.windowResult = result
	i.isWindowReported = false
}
