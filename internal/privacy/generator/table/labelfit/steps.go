package labelfit

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/codesum"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/softlabel"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const (
	// tailSearchShare of the budget finds the tail that the curves fit worst, and tailShare measures it again.
	tailSearchShare = 0.02
	tailShare       = 0.04
	// minTailSignalToNoise is the ratio of the rows to the search's noise below which it would find no step.
	minTailSignalToNoise = 500
	// tailResidualUnit is the integer value of the largest residual in a row of weight 1.
	tailResidualUnit = 64
)

// listTails returns none if the rows are too few to show a step.
func listTails(input Input, accountant *dp.Accountant) []labelmodel.Tail {
	sigma := accountant.ComputeSigma(input.Weights.Sensitivity(), tailSearchShare) / dp.RowWeight
	if input.RowCount < minTailSignalToNoise*sigma {
		return nil
	}
	return labelmodel.ListTails(input.Data.Schema, labelmodel.CountShares(input.Data.Schema, input.Synthetic))
}

// expectedTail holds the mean class probabilities of the synthetic rows in each cell, in the layout of
// labelmodel.TailResiduals, and the variance of the real rows' counts around them.
type expectedTail struct {
	labelmodel.Tail
	shares, variances []float64
}

// fitSteps returns the steps of the tail in which the classes of the real rows differ most from those that m gives the
// synthetic ones. Against each real row's own probabilities, it would miss what the chain has blurred in that tail.
func fitSteps(m *Model, tails []labelmodel.Tail, input Input, accountant *dp.Accountant) []labelmodel.Step {
	logits, classCount := m.ComputeLogits(input.Synthetic), len(m.Intercepts)
	probabilities := softlabel.ComputeProbabilities(logits, classCount)
	rowWeight := input.RowCount / float64(len(input.Synthetic[0]))
	releaseResiduals := func(tails []labelmodel.Tail, share float64) (released []labelmodel.TailResiduals) {
		var expected []expectedTail
		for _, tail := range tails {
			expected = append(expected, computeExpectedTail(tail, input.Synthetic[tail.Column], probabilities))
		}
		noisy := accountant.ReleaseVector("tail residuals", sumTailResiduals(expected, input),
			tailResidualUnit*input.Weights.Sensitivity(), share).Divide(tailResidualUnit * dp.RowWeight / math.Sqrt2)
		for _, tail := range expected {
			r := labelmodel.TailResiduals{Tail: tail.Tail, Variances: tail.variances}
			r.Sums, noisy.Values = noisy.Values[:len(tail.shares)], noisy.Values[len(tail.shares):]
			variance := noisy.Sigma * noisy.Sigma
			if classCount == 2 { // Both classes measure the same residual.
				variance /= 2
				for pair := range slices.Chunk(r.Sums, 2) {
					pair[1] = (pair[1] - pair[0]) / 2
					pair[0] = -pair[1]
				}
			}
			floats.Scale(rowWeight*float64(input.MaxPriority), r.Variances)
			floats.AddConst(variance, r.Variances)
			released = append(released, r)
		}
		return released
	}
	strongest := slices.MaxFunc(releaseResiduals(tails, tailSearchShare), func(a, b labelmodel.TailResiduals) int {
		return cmp.Compare(a.Score(), b.Score())
	})
	// The search's noise has selected this tail, and would exaggerate its step.
	measured := releaseResiduals([]labelmodel.Tail{strongest.Tail}, tailShare)[0]
	return measured.FitSteps(input.Synthetic[measured.Column], logits, rowWeight)
}

func computeExpectedTail(tail labelmodel.Tail, codes []byte, probabilities []float32) expectedTail {
	classCount := len(probabilities) / len(codes)
	e := expectedTail{Tail: tail, shares: make([]float64, tail.CellCount*classCount)}
	for row, code := range codes {
		for class := 0; class < classCount && tail.CellsByCode[code] >= 0; class++ {
			e.shares[tail.CellsByCode[code]*classCount+class] += float64(probabilities[row*classCount+class])
		}
	}
	for shares := range slices.Chunk(e.shares, classCount) {
		rowCount := floats.Sum(shares)
		floats.Scale(1/rowCount, shares)
		for _, share := range shares {
			e.variances = append(e.variances, rowCount*share*(1-share))
		}
	}
	return e
}

// sumTailResiduals returns the private Sums of each of tails in turn, in integers. A row's residuals are divided among
// its cells, and have an L2 norm of at most tailResidualUnit times its weight.
func sumTailResiduals(tails []expectedTail, input Input) []int64 {
	classCount, size := input.Data.Schema.ClassCount(), 0
	for _, tail := range tails {
		size += len(tail.shares)
	}
	sums := make([]int64, size)
	var positions []int
	var terms []float64
	for row, label := range input.Data.Labels() {
		positions, terms, size = positions[:0], terms[:0], 0
		for _, tail := range tails {
			if cell := tail.CellsByCode[input.Data.Columns[tail.Column][row]]; cell >= 0 {
				positions = append(positions, size+cell*classCount)
				for _, share := range tail.shares[cell*classCount:][:classCount] {
					terms = append(terms, -share)
				}
				terms[len(terms)-classCount+int(label)]++
			}
			size += len(tail.shares)
		}
		dp.QuantizeVector(terms, terms, math.Sqrt(2*float64(len(positions))),
			tailResidualUnit*int64(input.Weights.Values()[row]))
		for index, term := range terms {
			sums[positions[index/classCount]+index%classCount] += int64(term)
		}
	}
	return sums
}

// addSteps must precede any use of m.
func (m *Model) addSteps(steps []labelmodel.Step) {
	logitCount, stride := labelmodel.CountLogits(len(m.Intercepts)), 1
	if len(m.PositiveCounts) > 0 {
		stride = codesum.BlockWidth
	}
	for _, step := range steps {
		for index, shift := range step.Shifts[len(step.Shifts)-logitCount:] {
			values := make([]float64, slices.Max(step.Codes)+1)
			for _, code := range step.Codes {
				values[code] = float64(shift)
			}
			m.Table.AddValues(step.Column, index*stride, values)
		}
	}
}
