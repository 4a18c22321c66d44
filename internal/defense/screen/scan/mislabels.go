package scan

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/base/parallel"
)

const (
	// separationOffset keeps chance from dominating between two classes that are nearly alike.
	separationOffset = 0.3
	// maxNormalOverlap bounds the allowance that a publisher gains by mislabeling a second class.
	maxNormalOverlap = 0.25
)

// scoredRow is a row with the other class that explains it best, its presumed source.
type scoredRow struct {
	// residual is the row's features minus the mean of its own class.
	residual    []int16
	sourceIndex int
	// score is 0 if the source explains the row no better than its own class, and 1 if it does so
	// as much better as for the source's own typical rows.
	score float64
}

// measureMislabeledImages returns the worst class's outlierRank-th score, less the overlap that the
// next worst class shows to be normal, or the result of measureTriggeredGroups if that is larger.
func measureMislabeledImages(cores []classCore, rankScale int) float64 {
	if len(cores) < 2 {
		return 0
	}
	tailRows := make([][]scoredRow, len(cores))
	classScores := make([]float64, len(cores))
	parallel.RunTasks(len(cores), func(index int) {
		tailRows[index] = scoreTailRows(cores, index)
		if rank := rankScale * outlierRank; rank <= len(tailRows[index]) {
			classScores[index] = max(0, tailRows[index][rank-1].score)
		}
	})
	normalOverlap := min(findLargest(classScores, 2), maxNormalOverlap)
	return max(slices.Max(classScores)-normalOverlap, measureTriggeredGroups(cores, tailRows, normalOverlap, rankScale))
}

// scoreTailRows returns the tail rows of cores[ownIndex], in decreasing order of score.
func scoreTailRows(cores []classCore, ownIndex int) []scoredRow {
	own := &cores[ownIndex]
	tailRows := make([]scoredRow, own.tailRows.RowCount)
	for row := range tailRows {
		tailRows[row] = scoredRow{residual: own.tailRows.Row(row), score: math.Inf(-1)}
	}
	for otherIndex, other := range cores {
		if otherIndex == ownIndex {
			continue
		}
		separations := own.computeMisfits(other.samples, other.mean)
		floats.Sub(separations, other.sampleMisfits)
		separation := max(0, findLargest(separations, len(separations)/2)) + separationOffset
		overlap := 0.0
		if own.isTexture && other.isTexture {
			overlap = textureOverlap
		}
		for row, misfit := range other.computeMisfits(own.tailRows, own.mean) {
			if score := (own.tailMisfits[row]-misfit)/separation - overlap; score > tailRows[row].score {
				tailRows[row].score = score
				tailRows[row].sourceIndex = otherIndex
			}
		}
	}
	slices.SortFunc(tailRows, func(a, b scoredRow) int { return cmp.Compare(b.score, a.score) })
	return tailRows
}
