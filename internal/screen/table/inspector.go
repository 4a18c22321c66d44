package table

import (
	"sync"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/bufferpool"
	"cirrus.example/cirrus/internal/schema"
	"cirrus.example/cirrus/internal/screen/check"
)

const (
	// windowRowCount is the capacity of a window. Windows have a fixed size and do not overlap, so
	// their statistics do not drift however many batches a generator publishes.
	windowRowCount = 24_000
	// majorityStride thins the majority class, so that a window spans more batches.
	majorityStride = 16
	// The effort spent on the minority classes; see measureValues. The search is exhaustive in a
	// batch of 40 columns with a 10% minority, and in any window of up to 64 columns.
	batchVisitFactor, windowVisitFactor = 2, 32
)

// Inspector runs the checks that need no private data on the batches of one generator.
// It is safe for concurrent use, and holds at most windowRowCount rows.
type Inspector struct {
	schema *schema.Schema

	mutex  sync.Mutex
	window [][]byte
	// windowResult describes the last full window, and applies until the next one is full.
	windowResult valueStatistics
}

// NewInspector returns an Inspector with an empty window.
func NewInspector(tableSchema *schema.Schema) *Inspector { return &Inspector{schema: tableSchema} }

var valueScanPool bufferpool.Scratch[valueScan]

// Inspect returns the statistics of ListInspectionChecks. It does not retain b.
func (i *Inspector) Inspect(b *batch.Batch) check.Statistics {
	scan := valueScanPool.Get()
	defer valueScanPool.Put(scan)
	result := scan.measureValues(i.schema, b.Columns, batchVisitFactor)
	// Only a batch has meaningful clusters, because a window lacks most rows of the majority class.
	result.label = max(result.label, result.cluster)

	i.mutex.Lock()
	defer i.mutex.Unlock()
	// The window looks for what single batches hide. A batch that is conspicuous by itself stays
	// out of it, so that it does not also fail its successors.
	if result.label <= valueLabelFloor && result.pair <= valuePairFloor {
		i.extendWindow(b, scan.findMajorityClass())
		if len(i.window[0]) == windowRowCount {
			i.windowResult = scan.measureValues(i.schema, i.window, windowVisitFactor)
			for column := range i.window {
				i.window[column] = i.window[column][:0]
			}
		}
	}
	return check.Statistics{result.label, result.pair, i.windowResult.label, i.windowResult.pair}
}

// extendWindow appends the rows of b until the window is full.
func (i *Inspector) extendWindow(b *batch.Batch, majorityClass int) {
	if i.window == nil {
		for range b.Columns {
			i.window = append(i.window, make([]byte, 0, windowRowCount))
		}
	}
	var selected []int32
	for row, class := range b.Labels() {
		if int(class) != majorityClass || row%majorityStride == 0 {
			selected = append(selected, int32(row))
		}
	}
	selected = selected[:min(len(selected), windowRowCount-len(i.window[0]))]
	for column, codes := range b.Columns {
		window := i.window[column]
		for _, row := range selected {
			window = append(window, codes[row])
		}
		i.window[column] = window
	}
}
