package table

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
)

// An outcome is drawn among the levels with which the later outcomes can satisfy the constraints. So every prediction
// describes the distribution that its outcome is drawn from, and reveals no later outcome. Rejecting the whole row
// would not keep that.

// constrainedChunkSize bounds the rows whose probabilities of all levels are held at once.
const constrainedChunkSize = 1024

func newOutcomeRandom(seed [32]byte, column int) *rand.Rand {
	return rand.New(rand.NewChaCha8(digest.Sum(fmt.Appendf(seed[:], "constrained outcome %d", column))))
}

// redrawNumbers draws the outcomes that are numbers again, from the first that has a constraint, and replaces their means.
// It draws all of them again if equations have changed the cells that they read.
func (m *Model) redrawNumbers(rows *batch.Batch, means [][]float32, seed [32]byte) {
	isRedrawn := len(m.stored.Equations) > 0
	for _, step := range m.stored.Chain.Steps {
		index := slices.IndexFunc(m.stored.Means, func(t chain.MeanTable) bool { return t.Column == step.Column })
		if index < 0 {
			continue
		}
		filter := newLevelFilter(m.schema, step.Column, rows.RowCount)
		if isRedrawn = isRedrawn || filter.isConstrained; !isRedrawn {
			continue
		}
		random, levels := newOutcomeRandom(seed, step.Column), m.schema.Columns[step.Column].Levels()
		for start := 0; start < rows.RowCount; start += constrainedChunkSize {
			columns := labelmodel.SliceColumns(rows.Columns, start, min(start+constrainedChunkSize, rows.RowCount))
			probabilities := m.stored.Chain.ComputeLevelProbabilities(step.Column, columns)
			drawAllowedLevels(columns, filter, probabilities, random)
			for row := range columns[0] {
				mean := 0.0
				for level, value := range levels {
					// The conversion keeps the compiler from fusing the product with the sum.
					mean += float64(value * float64(probabilities[row*len(levels)+level]))
				}
				means[index][start+row] = float32(min(max(mean, levels[0]), levels[len(levels)-1]))
			}
		}
	}
}

// drawAllowedLevels conditions the positive, row-major probabilities of filter's outcome on the constraints, and draws that
// column from them. A row in which no level is allowed is left for batch.DrawValidRows to reject.
func drawAllowedLevels(columns [][]byte, filter *levelFilter, probabilities []float32, random *rand.Rand) {
	codes := columns[filter.steps[0].column]
	if len(codes) == 0 {
		return
	}
	levelCount := len(probabilities) / len(codes)
	for level := range levelCount {
		for row, isAllowed := range filter.checkLevel(0, columns, len(codes), level) {
			if !isAllowed {
				probabilities[row*levelCount+level] = 0
			}
		}
	}
	for row := range codes {
		rowProbabilities, sum := probabilities[row*levelCount:][:levelCount], 0.0
		for _, probability := range rowProbabilities {
			sum += float64(probability)
		}
		remainder := float64(random.Float64() * sum)
		for level, probability := range rowProbabilities {
			if probability > 0 {
				if remainder >= 0 {
					codes[row] = byte(level)
				}
				remainder -= float64(probability)
				rowProbabilities[level] = float32(float64(probability) / sum)
			}
		}
	}
}
