package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator/table/labelfit"
)

const (
	// The ratio of a minority class's rows to the noise of the whole budget decides the label model's
	// share. At epsilon 1, the thresholds are about 150 and 3,500 one-row patients. Below the first, only a
	// label of two classes has a model. All models together get at most maxLabelFraction of the remaining budget.
	faintEventSignalToNoise = 25
	weakEventSignalToNoise  = 600
	maxLabelFraction        = 0.75
	weakLabelModelShare     = 0.45
	labelModelShare         = 0.3
	// maxLabelTableCount bounds classes times columns, to which the time of a fit is proportional.
	maxLabelTableCount = 1280
	// calibrationRowCount rows set the intercepts.
	calibrationRowCount  = 20_000
	maxSyntheticRowCount = 200_000

	// A histogram of the classes gets the share that measures each to classShareNoise, within these limits.
	classShareNoise                        = 0.01
	minClassCountShare, maxClassCountShare = 0.01, 0.2
	maxClassPriority                       = 16
	// minPriorityLimit is the smallest gain that is worth a second histogram.
	minPriorityLimit = 4
	// targetSignalToNoise is the ratio of a class's count to its noise above which more weight
	// would add bias and little accuracy.
	targetSignalToNoise = 150
)

// labelPlan describes the fit of a label model. All but input.Data and input.Weights are released values.
type labelPlan struct {
	// share is the model's part of the budget. With none, the chain draws the label.
	share      float64
	projection schema.Projection
	// planCount is the number of labels that divide the budget.
	planCount float64
	input     labelfit.Input
	// classShares describes the real rows, and weightedShares those rows under input.Weights.
	classShares, weightedShares []float64
}

// planLabelModels returns a plan for each outcome that is a category, and the sum of their shares. It replaces
// those outcomes' elements of shares by better estimates.
func planLabelModels(
	data *dataset.Dataset, weights *dp.Weights, accountant *dp.Accountant, shares [][]float64, rowCount float64,
) (plans []labelPlan, totalShare float64) {
	projections := data.Schema.ListLabelProjections()
	for _, projection := range projections {
		projected := *data
		projected.Schema, projected.Columns = projection.Schema, schema.SelectColumns(projection, data.Columns)
		p := labelPlan{
			projection: projection, planCount: float64(len(projections)),
			input: labelfit.Input{Data: &projected, Weights: weights, MaxPriority: 1, RowCount: rowCount},
		}
		p.chooseShare(accountant, schema.SelectColumns(projection, shares))
		plans = append(plans, p)
		totalShare += p.share
	}
	factor := min(1, maxLabelFraction*accountant.RemainingShare()/totalShare)
	for index := range plans {
		plans[index].share *= factor
	}
	return plans, factor * totalShare
}

// chooseShare measures the classes again, and writes their shares to the label's element of shares.
func (p *labelPlan) chooseShare(accountant *dp.Accountant, shares [][]float64) {
	data, weights, rowCount := p.input.Data, p.input.Weights, p.input.RowCount
	counts := p.releaseClassCounts(accountant)
	starts := listGroupStarts(&data.Schema.Columns[data.Schema.LabelIndex()], len(counts.Values))
	p.classShares = (&histogram{starts: starts, groups: counts}).estimateProbabilities(
		noisyCount{value: rowCount},
		false,
	)
	if len(p.classShares) == 2 {
		// Both classes surely occur, so a count near zero is more likely noise.
		floor := min(counts.Sigma/rowCount/2, 0.5)
		p.classShares[0] = min(max(p.classShares[0], floor), 1-floor)
		p.classShares[1] = 1 - p.classShares[0]
	}
	p.weightedShares = p.classShares
	copy(shares[data.Schema.LabelIndex()], p.classShares)
	if len(p.classShares)*len(shares) > maxLabelTableCount {
		return
	}
	if priorities := choosePriorities(counts, data.Schema.RowBound()); slices.Max(priorities) > 1 {
		p.input.Weights = dp.WeighRows(data, priorities)
		p.input.MaxPriority = int(slices.Max(priorities))
		weighted := p.releaseClassCounts(accountant)
		for class, count := range weighted.Values {
			weighted.Values[class] = max(count, weighted.Sigma/10)
		}
		p.input.RowCount = floats.Sum(weighted.Values)
		p.weightedShares = weighted.Divide(p.input.RowCount).Values
	}
	signalToNoise := p.input.RowCount * dp.RowWeight / accountant.ComputeSigma(weights.Sensitivity(), 1)
	eventSignalToNoise := signalToNoise * (1 - floats.Max(p.weightedShares)) / float64(len(p.classShares)-1)
	switch {
	case eventSignalToNoise >= weakEventSignalToNoise:
		p.share = labelModelShare
	case eventSignalToNoise >= faintEventSignalToNoise:
		p.share = weakLabelModelShare
	case len(p.classShares) == 2:
		p.share, p.input.IsFaint = 1, true
	}
	p.share /= math.Sqrt(p.planCount)
}

func (p *labelPlan) releaseClassCounts(accountant *dp.Accountant) dp.Noisy {
	labels := p.input.Data.Labels()
	ratio := accountant.ComputeSigma(
		p.input.Weights.Sensitivity(),
		1,
	) / dp.RowWeight / p.input.RowCount / classShareNoise
	share := min(max(ratio*ratio, minClassCountShare), maxClassCountShare) / p.planCount
	return accountant.ReleaseHistogram("classes", p.input.Weights, p.input.Data.Schema.ClassCount(),
		func(row int) int { return int(labels[row]) }, share)
}

// choosePriorities returns the factor of each class's weight.
//
// Noise is sized for a patient with the full number of rows, yet a rare class, such as the hours before
// sepsis, covers few of any patient's rows. Such rows get a larger part of their patient's weight.
func choosePriorities(counts dp.Noisy, rowBound int) []uint8 {
	priorities := slices.Repeat([]uint8{1}, len(counts.Values))
	if limit := float64(min(rowBound/2, maxClassPriority)); limit >= minPriorityLimit {
		targetCount := min(floats.Max(counts.Values)/3, targetSignalToNoise*counts.Sigma)
		for class, count := range counts.Values {
			priorities[class] = uint8(min(max(targetCount/max(count, counts.Sigma/10), 1), limit))
		}
	}
	return priorities
}

// fitModel spends the whole of accountant on the model that redraws the labels of g.
func (p *labelPlan) fitModel(g *Generator, accountant *dp.Accountant) *labelfit.Model {
	rowCount := int(min(max(2*p.input.RowCount, calibrationRowCount), maxSyntheticRowCount))
	synthetic := schema.SelectColumns(p.projection, g.Sample([32]byte{}, rowCount).Columns)
	// Each row is repeated or dropped so that the classes have weightedShares.
	var rows []uint32
	credits := make([]float64, len(p.classShares))
	for row, class := range synthetic[p.projection.Schema.LabelIndex()] {
		credits[class] += min(p.weightedShares[class]/p.classShares[class], 2*maxClassPriority)
		for ; credits[class] > 0; credits[class]-- {
			rows = append(rows, uint32(row))
		}
	}
	p.input.Synthetic = labelmodel.SelectRows(synthetic, rows)
	model := labelfit.Fit(p.input, accountant)
	model.MatchPrevalences(labelmodel.SliceColumns(synthetic, 0, calibrationRowCount), p.classShares)
	return model
}
