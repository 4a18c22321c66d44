package table

import (
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator/table/chainfit"
	"cirrus.example/cirrus/internal/privacy/generator/table/labelfit"
)

var histogramShare, tailShare = 0.11, 0.07

const (
	// A value gets weights of its own if its count is minValueSignalToNoise times a histogram's noise. The
	// share that this requires is kept within these limits.
	minValueSignalToNoise           = 2
	lowestMinShare, highestMinShare = 1e-4, 0.05
	// The chain spends less on an outcome that a label model will redraw, and more on any other.
	provisionalOutcomeScale, finalOutcomeScale = 0.5, 2
)

// Fit spends the remaining budget of accountant on a generator for data, which may be empty.
// It cannot fail, because a failure would reveal something about the data.
func Fit(data *dataset.Dataset, accountant *dp.Accountant) *Generator {
	accountant = accountant.Split("table generator", accountant.RemainingShare())
	weights := dp.WeighRows(data, nil)
	histograms := measureHistograms(data, weights, accountant.Split("columns", histogramShare))
	measureTails(data, weights, histograms, accountant, tailShare)
	total := estimateRowCount(histograms)
	rowCount := total.value
	shares := make([][]float64, len(histograms))
	sigmas := make([]float64, len(histograms))
	for column, h := range histograms {
		shares[column] = h.estimateProbabilities(total, data.Schema.Columns[column].IsNumeric())
		if data.Schema.IsOutcome(column) {
			levelShares := shares[column][:data.Schema.Columns[column].LevelCount()]
			floats.Scale(1/floats.Sum(levelShares), levelShares)
			shares[column] = append(levelShares, 0)
		}
		_, group := h.listMeasurements()
		sigmas[column] = group.sigma
	}
	plans, labelShare := planLabelModels(data, weights, accountant, shares, rowCount)

	minShare := min(max(minValueSignalToNoise*slices.Min(sigmas)/rowCount, lowestMinShare), highestMinShare)
	input := chainfit.Input{
		Data: data, Layout: chain.NewLayout(data.Schema, chain.OrderColumns(data.Schema), shares, minShare),
		RowCount: rowCount, OutcomeScales: map[int]float64{},
	}
	for _, outcome := range data.Schema.Outcomes() {
		input.OutcomeScales[outcome.ColumnIndex] = finalOutcomeScale
	}
	for index, column := range data.Schema.ListCategoryOutcomes() {
		if plans[index].share > 0 {
			input.OutcomeScales[column] = provisionalOutcomeScale
		}
	}
	chainWeights := chainfit.Fit(input, accountant.Split("chain", accountant.RemainingShare()-labelShare))
	g := newGenerator(data.Schema)
	g.stored.Chain = input.Layout.Calibrate(chainWeights)
	g.stored.Equations = g.Sample(
		[32]byte{},
		batch.EquationRowCount,
	).ChooseEquations(
		data.Schema.ListCategoryOutcomes(),
	)
	for index, plan := range plans {
		var model *labelfit.Model
		if plan.share > 0 {
			model = plan.fitModel(g, accountant.Split("label model", min(plan.share, accountant.RemainingShare())))
		}
		if index == 0 {
			g.stored.LabelModel = model
		} else {
			g.stored.LaterLabelModels = append(g.stored.LaterLabelModels, model)
		}
	}
	batch.CompensateConstraints(data.Schema, shareModel{g, input.Layout, chainWeights}, shares, g.stored.Equations...)
	return g
}

// shareModel is a fitted generator as a batch.ShareModel. It holds only released values.
type shareModel struct {
	*Generator

	layout  *chain.Layout
	weights linalg.Matrix
}

func (m shareModel) SetShares(shares [][]float64) {
	m.stored.Chain = m.layout.CalibrateToShares(m.weights, shares)
	for index, model := range m.listLabelModels() {
		if model != nil {
			projection := m.projections[index]
			labelShares := schema.SelectColumns(projection, shares)[projection.Schema.LabelIndex()]
			columns := schema.SelectColumns(projection, m.Sample([32]byte{}, calibrationRowCount).Columns)
			model.MatchPrevalences(columns, labelShares[:projection.Schema.ClassCount()])
		}
	}
}
