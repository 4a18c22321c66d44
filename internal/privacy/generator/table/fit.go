package table

import (
	"slices"

	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator/table/chainfit"
)

const (
	histogramShare = 0.12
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
	rowCount := estimateRowCount(histograms)
	shares := make([][]float64, len(histograms))
	sigmas := make([]float64, len(histograms))
	for column, h := range histograms {
		shares[column] = h.estimateProbabilities(rowCount, data.Schema.Columns[column].IsNumeric())
		if data.Schema.IsOutcome(column) {
			shares[column] = append(shares[column], 0)
		}
		sigmas[column] = h.groups.Sigma
	}
	labels := planLabelModel(data, weights, accountant, shares, rowCount)

	minShare := min(max(minValueSignalToNoise*slices.Min(sigmas)/rowCount, lowestMinShare), highestMinShare)
	input := chainfit.Input{
		Data: data, Layout: chain.NewLayout(data.Schema, chain.OrderColumns(data.Schema), shares, minShare),
		RowCount: rowCount, OutcomeScale: provisionalOutcomeScale,
	}
	if labels.share == 0 {
		input.OutcomeScale = finalOutcomeScale
	}
	chainWeights := chainfit.Fit(input, accountant.Split("chain", accountant.RemainingShare()-labels.share))
	g := &Generator{
		data.Schema,
		storedGenerator{SchemaDigest: data.Schema.Digest(), Chain: input.Layout.Calibrate(chainWeights)},
	}
	if labels.share > 0 {
		g.stored.LabelModel = labels.fitModel(g, accountant.Split("label model", accountant.RemainingShare()))
	}
	return g
}
