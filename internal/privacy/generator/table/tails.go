package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

// A row is in the tails of few columns, so one release counts all tails with far less noise than a histogram of each.
// See journal/table-generator-tails.md.
const (
	// These parts of the tails' budget count all of them, count the suspect ones again, and divide the occupied ones.
	// They sum to just under 1.
	firstCountShare, secondCountShare, locationShare = 0.4, 0.3, 0.299
	// The tails are chosen so that a row is in meanTailCount of them, and each has at most maxTailShare of its column.
	meanTailCount, maxTailShare = 0.6, 0.1
	// A row in more cells than this, of the first release or of a later one, has less weight in each.
	maxFirstCellCount, maxLaterCellCount = 4, 2
	// The far part of a tail is expected to have at most farCountToNoise times the noise. These counts, in standard
	// errors, make it suspect and occupied.
	farCountToNoise, minSuspectScore, minOccupiedScore = 0.3, 0.7, 2.8
	// An occupied part has farCellCount cells, whose bounds grow with the power cellExponent.
	farCellCount, cellExponent = 3, 1.7
	// An outer one is occupied from scorePerMeanShift standard errors for each multiple of the column's mean by which
	// one standard error would shift that mean, and always from maxCellScore on.
	scorePerMeanShift, maxCellScore = 5, 2.5
	// cellNormUnit times a row's weight bounds the L2 norm of what the row adds in sumCellWeights.
	cellNormUnit = 64
)

// tailCell is an interval of the groups of one column. It may be empty.
type tailCell struct{ column, start, end int }

// tailCounter adds its releases to histograms. Only data and weights are private.
type tailCounter struct {
	data       *dataset.Dataset
	weights    *dp.Weights
	histograms []histogram
	accountant *dp.Accountant
	// share is the part of accountant for all releases.
	share float64
	total noisyCount
}

// measureTails spends at most share of accountant on the outer groups of each number.
func measureTails(
	data *dataset.Dataset, weights *dp.Weights, histograms []histogram, accountant *dp.Accountant, share float64,
) {
	numbers := listNumbers(data.Schema)
	if len(numbers) == 0 {
		return
	}
	t := &tailCounter{data, weights, histograms, accountant, share, estimateRowCount(histograms)}
	cellLimit := min(len(numbers), maxFirstCellCount)
	nearCells, farCells := t.listTails(numbers, cellLimit)
	firstCounts := t.releaseCells(slices.Concat(farCells, nearCells), cellLimit, firstCountShare)

	// Few rows are in the suspect cells, so their second count has less noise.
	cellLimit = min(cellLimit, maxLaterCellCount)
	suspects, counts := selectCells(farCells, firstCounts, minSuspectScore)
	for index, count := range t.releaseCells(suspects, cellLimit, secondCountShare) {
		counts[index] = averageCounts(counts[index], count)
	}
	occupied, counts := selectCells(suspects, counts, minOccupiedScore)
	var cells []tailCell
	for _, tail := range occupied {
		cells = append(cells, divideTail(tail)...)
	}
	cellCounts := t.releaseCells(cells, min(cellLimit, len(occupied)), locationShare)
	for index, count := range counts {
		t.addOccupiedTail(count, cells[index*farCellCount:][:farCellCount], cellCounts[index*farCellCount:])
	}
}

// listTails returns the two parts of each end of each of numbers.
func (t *tailCounter) listTails(numbers []int, cellLimit int) (nearCells, farCells []tailCell) {
	sigma := t.accountant.ComputeSigma(t.weights.Sensitivity(), t.share*firstCountShare) / dp.RowWeight *
		math.Sqrt(float64(cellLimit))
	for _, column := range numbers {
		counts := t.histograms[column].fitLevelCounts(t.total)
		size, limit := len(
			counts,
		), min(
			meanTailCount*t.total.value/float64(2*len(numbers)),
			maxTailShare*floats.Sum(counts),
		)
		nearLow, nearHigh := countOuterGroups(counts, limit)
		farLow, farHigh := countOuterGroups(counts, min(farCountToNoise*sigma, limit))
		nearCells = append(
			nearCells,
			tailCell{column, farLow, nearLow},
			tailCell{column, size - nearHigh, size - farHigh},
		)
		farCells = append(farCells, tailCell{column, 0, farLow}, tailCell{column, size - farHigh, size})
	}
	return nearCells, farCells
}

// selectCells returns the cells whose counts exceed minScore standard errors, and those counts.
func selectCells(
	cells []tailCell,
	counts []noisyCount,
	minScore float64,
) (selected []tailCell, selectedCounts []noisyCount) {
	for index, cell := range cells {
		if count := counts[index]; count.value > minScore*count.sigma && cell.start < cell.end {
			selected, selectedCounts = append(selected, cell), append(selectedCounts, count)
		}
	}
	return selected, selectedCounts
}

// addOccupiedTail records that count rows lie in cells, up to the outermost one whose own count shows some. A false row
// at a thousand times the mean does more harm than one at twice the mean, so it takes more evidence.
func (t *tailCounter) addOccupiedTail(count noisyCount, cells []tailCell, cellCounts []noisyCount) {
	h, levels := &t.histograms[cells[0].column], t.data.Schema.Columns[cells[0].column].Levels()
	getMagnitude := func(start, end int) float64 { return math.Abs(levels[(h.starts[start]+h.starts[end]-1)/2]) }
	sum := 0.0
	for group, groupCount := range h.fitLevelCounts(t.total) {
		sum += groupCount * getMagnitude(group, group+1)
	}
	tail := intervalCount{cells[0].start, cells[0].end, count}
	for index, cell := range cells {
		if own := cellCounts[index]; cell.start < cell.end &&
			own.value > own.sigma*min(
				scorePerMeanShift*own.sigma*getMagnitude(cell.start, cell.end)/sum,
				maxCellScore,
			) {
			tail.start, tail.end = min(tail.start, cell.start), max(tail.end, cell.end)
		}
	}
	h.occupiedTails = append(h.occupiedTails, tail)
}

// divideTail returns farCellCount cells, from the inside out.
func divideTail(tail tailCell) (cells []tailCell) {
	computeOffset := func(index int) int {
		return int(math.Ceil(float64(tail.end-tail.start) * math.Pow(float64(index)/farCellCount, cellExponent)))
	}
	for index := range farCellCount {
		inner, outer := computeOffset(index), computeOffset(index+1)
		if tail.start == 0 {
			cells = append(cells, tailCell{tail.column, tail.end - outer, tail.end - inner})
		} else {
			cells = append(cells, tailCell{tail.column, tail.start + inner, tail.start + outer})
		}
	}
	return cells
}

// countOuterGroups returns how many of the first groups, and of the last, have at most limit rows.
func countOuterGroups(counts []float64, limit float64) (low, high int) {
	for low < len(counts) && floats.Sum(counts[:low+1]) <= limit {
		low++
	}
	for low+high < len(counts) && floats.Sum(counts[len(counts)-high-1:]) <= limit {
		high++
	}
	return low, high
}

// releaseCells returns the row count of each of cells, for a fraction of the tails' share.
func (t *tailCounter) releaseCells(cells []tailCell, cellLimit int, fraction float64) (counts []noisyCount) {
	if len(cells) == 0 {
		return nil
	}
	clipNorm := math.Sqrt(float64(cellLimit))
	noisy := t.accountant.ReleaseVector("tail counts", t.sumCellWeights(cells, clipNorm),
		cellNormUnit*t.weights.Sensitivity(), t.share*fraction).Divide(cellNormUnit * dp.RowWeight / clipNorm)
	for index, cell := range cells {
		counts = append(counts, noisyCount{noisy.Values[index], noisy.Sigma})
		if h := &t.histograms[cell.column]; cell.start < cell.end {
			h.intervals = append(h.intervals, intervalCount{cell.start, cell.end, counts[index]})
		}
	}
	return counts
}

// sumCellWeights returns the private sum of each row's indicators of cells, clipped to clipNorm.
func (t *tailCounter) sumCellWeights(cells []tailCell, clipNorm float64) []int64 {
	cellsByCode := slices.Repeat([][256]int{[256]int(slices.Repeat([]int{-1}, 256))}, len(t.histograms))
	for index, cell := range cells {
		starts := t.histograms[cell.column].starts
		for code := starts[cell.start]; code < starts[cell.end]; code++ {
			cellsByCode[cell.column][code] = index
		}
	}
	sums := make([]int64, len(cells))
	var indexes []int
	var terms []float64
	for row, weight := range t.weights.Values() {
		indexes, terms = indexes[:0], terms[:0]
		for column, codes := range t.data.Columns {
			if index := cellsByCode[column][codes[row]]; index >= 0 {
				indexes, terms = append(indexes, index), append(terms, 1)
			}
		}
		dp.QuantizeVector(terms, terms, clipNorm, cellNormUnit*int64(weight))
		for position, index := range indexes {
			sums[index] += int64(terms[position])
		}
	}
	return sums
}
