package table

import (
	"math"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const (
	// maxFamilyCellCount bounds the true counts that include the label, at 8 bytes a cell.
	maxFamilyCellCount = 32 << 20
	// cellCost is the least error per cell, as a fraction of all rows, that justifies a larger model.
	cellCost = 1e-4
)

// family is the contingency table of two columns at their finest stages, and usually the label.
// Every candidate marginal is a coarsening of one family.
type family struct {
	// axes are the table's dimensions, in order. The last is the label, or has stage 0.
	axes [3]axis
	// counts is private. Each row adds its weight to one cell.
	counts     []int64
	candidates []int
}

// candidateSet holds the marginals that a fit may measure. Its scopes are public.
type candidateSet struct {
	domain   domain
	families []*family
	scopes   []scope
	familyOf map[scope]*family
	// labelAxis is the label's resolution in the families of two other columns.
	labelAxis axis
}

// newCandidateSet lists every column and pair of columns, at every stage, with and without the
// label, and counts the private rows for each.
func newCandidateSet(d domain, labelIndex int, columns [][]byte, weights *dp.Weights) *candidateSet {
	set := &candidateSet{domain: d, familyOf: map[scope]*family{}, labelAxis: d.chooseLabelAxis(labelIndex)}
	for second := range d {
		for first := range second {
			f := &family{axes: [3]axis{d.getFinestAxis(first), d.getFinestAxis(second), set.labelAxis}}
			if first == labelIndex || second == labelIndex {
				f.axes[2].stage = 0
			}
			set.addFamily(f)
		}
	}
	bins := make([][]byte, len(d))
	parallel.RunTasks(len(d), func(column int) { bins[column] = translateBytes(columns[column], d[column].mapCodes()) })
	set.countFamilies(bins, weights.Values(), func(f *family, counts []int64) { f.counts = counts })
	return set
}

// chooseLabelAxis returns the finest stage of the label that is affordable beside two other columns.
func (d domain) chooseLabelAxis(labelIndex int) axis {
	binSum := 0
	for column := range d {
		binSum += d.countBins(d.getFinestAxis(column))
	}
	label := d.getFinestAxis(labelIndex)
	for label.stage > 0 && d.countBins(label) > min(8, 2*maxFamilyCellCount/(binSum*binSum)) {
		label.stage--
	}
	return label
}

// addFamily registers the family's coarsenings, in the order in which visitCoarsenings visits them.
func (c *candidateSet) addFamily(f *family) {
	c.families = append(c.families, f)
	for _, labelStage := range slices.Compact([]int{f.axes[2].stage, 0}) {
		for firstStage := f.axes[0].stage; firstStage >= 0; firstStage-- {
			for secondStage := f.axes[1].stage; secondStage >= 0; secondStage-- {
				s := newScope(
					axis{f.axes[2].column, labelStage},
					axis{f.axes[0].column, firstStage},
					axis{f.axes[1].column, secondStage},
				)
				index := -1
				if s != (scope{}) && c.familyOf[s] == nil {
					index = len(c.scopes)
					c.scopes = append(c.scopes, s)
					c.familyOf[s] = f
				}
				f.candidates = append(f.candidates, index)
			}
		}
	}
}

// countFamilies passes the weighted counts of each family to use, concurrently. bins holds each
// row's finest bin in each column.
func (c *candidateSet) countFamilies(bins [][]byte, weights []uint32, use func(f *family, counts []int64)) {
	label := c.domain[c.labelAxis.column]
	labelBins := translateBytes(bins[c.labelAxis.column], label.mapBins(label.finestStage, c.labelAxis.stage))
	zeroBins := make([]byte, len(weights))
	parallel.RunTasks(len(c.families), func(index int) {
		f := c.families[index]
		third := labelBins
		if f.axes[2].stage == 0 {
			third = zeroBins
		}
		first := bins[f.axes[0].column][:len(weights)]
		second := bins[f.axes[1].column][:len(weights)]
		third = third[:len(weights)]
		secondSize := c.domain.countBins(f.axes[1])
		thirdSize := c.domain.countBins(f.axes[2])
		counts := make([]int64, c.domain.countBins(f.axes[0])*secondSize*thirdSize)
		for row, weight := range weights {
			counts[(int(first[row])*secondSize+int(second[row]))*thirdSize+int(third[row])] += int64(weight)
		}
		use(f, counts)
	})
}

// countMarginal returns the private counts over s. Each row adds its weight to one cell.
func (c *candidateSet) countMarginal(s scope) []int64 {
	f := c.familyOf[s]
	counts := make([]int64, int(c.domain.countCells(&s)))
	for cell, target := range c.domain.mapCells(f.axes[:], &s) {
		counts[target] += f.counts[cell]
	}
	return counts
}

// cellPair is a cell's private count and the model's public estimate of it, in weight units.
type cellPair struct{ actual, estimate int64 }

var cellBufferPool = sync.Pool{New: func() any { return new([]cellPair) }}

// computeScores returns each candidate's private score: the L1 error of the marginal of
// sampledBins, less the error that a measurement with noise sigma would leave.
//
// Only Σ|actual - estimate| depends on private data. It is computed in integers, and one patient
// moves it by at most the sum of that patient's weights.
func (c *candidateSet) computeScores(sampledBins [][]byte, rowCount, sigma float64) []int64 {
	sampleCount := len(sampledBins[0])
	sampleWeight := rowCount * dp.RowWeight / float64(sampleCount)
	noise := math.Hypot(sigma/2, cellCost*rowCount) * dp.RowWeight
	scores := make([]int64, len(c.scopes))
	c.countFamilies(sampledBins, slices.Repeat([]uint32{1}, sampleCount), func(f *family, sampledCounts []int64) {
		buffer := cellBufferPool.Get().(*[]cellPair)
		defer cellBufferPool.Put(buffer)
		*buffer = slices.Grow((*buffer)[:0], 3*len(f.counts))[:3*len(f.counts)]
		cells := (*buffer)[:len(f.counts)]
		scratch := (*buffer)[len(f.counts):]
		for index := range cells {
			cells[index] = cellPair{f.counts[index], int64(float64(sampledCounts[index]) * sampleWeight)}
		}
		c.visitCoarsenings(f, cells, scratch, func(candidate int, cells []cellPair) {
			distance := int64(0)
			penalty := 0.0
			for _, cell := range cells {
				distance += max(cell.actual-cell.estimate, cell.estimate-cell.actual)
				penalty += estimateResidualError(float64(cell.estimate), noise, sampleWeight+dp.RowWeight)
			}
			scores[candidate] = distance - int64(penalty)
		})
	})
	return scores
}

// estimateResidualError returns the error that a cell keeps after it is measured. The prior removes
// most noise from nearly empty cells. Sampling adds a variance of estimate·dispersion.
func estimateResidualError(estimate, noise, dispersion float64) float64 {
	keptFraction := (estimate + noise/4) / (estimate + 5*noise)
	return math.Sqrt(keptFraction*noise*noise + 2/math.Pi*estimate*dispersion)
}

// visitCoarsenings passes the table of each of the family's candidates to visit. It derives each
// table from the next finer one. scratch is twice as long as cells; both are overwritten.
func (c *candidateSet) visitCoarsenings(f *family, cells, scratch []cellPair, visit func(int, []cellPair)) {
	first := c.domain[f.axes[0].column]
	second := c.domain[f.axes[1].column]
	candidates := f.candidates
	firstScratch := scratch[:len(cells)]
	secondScratch := scratch[len(cells):]
	for labelBinCount := c.domain.countBins(f.axes[2]); len(candidates) > 0; labelBinCount = 1 {
		firstCells := cells
		firstStride := c.domain.countBins(f.axes[1]) * labelBinCount
		for firstStage := first.finestStage; firstStage >= 0; firstStage-- {
			if firstStage < first.finestStage {
				firstCells = mergeBins(firstScratch, firstCells, first.childCounts[firstStage], firstStride)
			}
			secondCells := firstCells
			for secondStage := second.finestStage; secondStage >= 0; secondStage-- {
				if secondStage < second.finestStage {
					secondCells = mergeBins(secondScratch, secondCells, second.childCounts[secondStage], labelBinCount)
				}
				if candidates[0] >= 0 {
					visit(candidates[0], secondCells)
				}
				candidates = candidates[1:]
			}
		}
		cells = mergeBins(cells, cells, []int{labelBinCount}, 1)
	}
}

// mergeBins sums runs of bins along the dimension that has the given stride. merged may alias cells.
func mergeBins(merged, cells []cellPair, runLengths []int, stride int) []cellPair {
	mergedCount := 0
	for len(cells) > 0 {
		for _, runLength := range runLengths {
			run := cells[:runLength*stride]
			for offset := range stride {
				var sum cellPair
				for index := uint(offset); index < uint(len(run)); index += uint(stride) {
					sum.actual += run[index].actual
					sum.estimate += run[index].estimate
				}
				merged[mergedCount] = sum
				mergedCount++
			}
			cells = cells[len(run):]
		}
	}
	return merged[:mergedCount]
}
