package labelfit

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/codesum"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/softlabel"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const (
	// A part of the budget finds the tail that the curves fit worst, and as much, but at least minMeasuredShare, measures
	// it again. That part keeps the noise of a cell within targetNoiseShare of the rows, if these limits allow.
	minSearchShare, maxSearchShare, minMeasuredShare = 0.02, 0.2, 0.04
	targetNoiseShare                                 = 0.0007
	// The upper limit falls with the fourth power of the main features beyond smallFeatureCount, whose weights need the budget.
	smallFeatureCount = 100
	// minTailSignalToNoise is the ratio of the rows to the search's noise below which it would find no step.
	minTailSignalToNoise = 500
	// A cell has at least these multiples of its noise in rows, because a run of cells has the noise of all of them.
	searchedCellToNoise, measuredCellToNoise = 10, 5
	// The second measurement alone must have minMeasuredScore standard errors.
	minMeasuredScore = 2
	// tailResidualUnit is the integer value of the largest residual in a row of weight 1.
	tailResidualUnit = 64
)

// stepPlan holds the parts of the budget for steps. They are zero if the rows are too few to show one.
type stepPlan struct {
	searchShare, measuredShare float64
	// shares is in the layout of labelmodel.CountShares, and sigma the noise of the whole budget over the row count.
	shares [][]float64
	sigma  float64
}

func planSteps(input Input, featureCount int, accountant *dp.Accountant) stepPlan {
	p := stepPlan{
		shares: labelmodel.CountShares(input.Data.Schema, input.Synthetic),
		sigma:  accountant.ComputeSigma(input.Weights.Sensitivity(), 1) / dp.RowWeight / input.RowCount,
	}
	// A row divides its residual among the tails that it is in.
	tailCount := len(labelmodel.ListTails(input.Data.Schema, p.shares, labelmodel.FineCellShare))
	tailsPerRow := max(float64(tailCount)*labelmodel.MaxTailShare, 1)
	share := min(p.sigma*p.sigma/(targetNoiseShare*targetNoiseShare)*tailsPerRow,
		maxSearchShare*math.Pow(min(float64(smallFeatureCount)/float64(featureCount), 1), 4))
	if share = max(share, minSearchShare); tailCount > 0 && minTailSignalToNoise*p.sigma <= math.Sqrt(share) {
		p.searchShare, p.measuredShare = share, max(share, minMeasuredShare)
	}
	return p
}

// listTails returns the same tails for any arguments, with cells of cellToNoise times the noise of share.
func (p stepPlan) listTails(input Input, share, cellToNoise float64) []labelmodel.Tail {
	cellShare := max(cellToNoise*p.sigma/math.Sqrt(share), labelmodel.FineCellShare)
	return labelmodel.ListTails(input.Data.Schema, p.shares, cellShare)
}

// expectedTail holds the mean class probabilities of the synthetic rows in each cell, in the layout of
// labelmodel.TailResiduals, and the variance of the real rows' counts around them.
type expectedTail struct {
	labelmodel.Tail
	shares, variances []float64
}

// fitSteps returns the steps of the tail in which the classes of the real rows differ most from those that m gives the
// synthetic ones. Against each real row's own probabilities, it would miss what the chain has blurred in that tail.
func fitSteps(m *Model, plan stepPlan, input Input, accountant *dp.Accountant) []labelmodel.Step {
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
	var scores []float64
	for _, r := range releaseResiduals(plan.listTails(input, plan.searchShare, searchedCellToNoise), plan.searchShare) {
		scores = append(scores, r.Score())
	}
	strongest := floats.MaxIdx(scores)
	// The search's noise has selected this tail, and would exaggerate its step. It adds to the evidence only as far as
	// its score exceeds the largest that noise gives so many tails.
	evidence := max(scores[strongest]*scores[strongest]-2*math.Log(float64(len(scores))), 0)
	minScore := math.Sqrt(
		max(labelmodel.MinStepScore*labelmodel.MinStepScore-evidence, minMeasuredScore*minMeasuredScore),
	)
	tail := plan.listTails(input, plan.measuredShare, measuredCellToNoise)[strongest]
	measured := releaseResiduals([]labelmodel.Tail{tail}, plan.measuredShare)[0]
	steps := measured.FitSteps(input.Synthetic[measured.Column], logits, rowWeight, minScore)
	limitSteps(steps, math.Sqrt(evidence+measured.Score()*measured.Score()))
	return steps
}

// limitSteps scales down steps whose score is barely significant. Few similar sites will have found those, and
// validators reject a large effect that few sites show.
func limitSteps(steps []labelmodel.Step, score float64) {
	const firstLogOdds, logOddsPerScore = 0.5, 1.5
	limit := (firstLogOdds + logOddsPerScore*max(score-labelmodel.MinStepScore, 0)) * softlabel.LogitUnit
	for _, step := range steps {
		factor := min(limit/float64(slices.Max(step.Shifts)-slices.Min(step.Shifts)), 1)
		for class, shift := range step.Shifts {
			step.Shifts[class] = int32(factor * float64(shift))
		}
	}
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
