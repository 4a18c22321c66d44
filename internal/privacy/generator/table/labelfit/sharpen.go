package labelfit

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/softlabel"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const (
	// errorCountShare of the budget is kept for chooseGain.
	errorCountShare = 0.01
	// A label may be a rule if the model expects under this fraction of the errors of the most common class.
	ruleErrorRatio = 0.5
	// maxGainedLogit keeps the sums of a Model within int16, also for rows that are more extreme than the synthetic ones.
	maxGainedLogit = 100
)

// chooseGain returns the factor of m's logits at which it expects as many errors as it makes on the real rows.
// A label that is a rule needs unbounded weights, which the priors and the few steps do not reach. Any other gets 1.
func chooseGain(m *Model, input Input, accountant *dp.Accountant) float64 {
	classCount := len(m.Intercepts)
	synthetic := labelmodel.SliceColumns(input.Synthetic, 0, min(len(input.Synthetic[0]), 8*sliceSize))
	logits := m.ComputeLogits(synthetic)
	predictErrorRate := func(gain float64) (rate float64) {
		for row := range slices.Chunk(logits, classCount) {
			largest, sum := slices.Max(row), 0.0
			for _, logit := range row {
				sum += math.Exp(gain * float64(logit-largest) / softlabel.LogitUnit)
			}
			rate += (1 - 1/sum) / float64(len(synthetic[0]))
		}
		return rate
	}
	shares := labelmodel.CountShares(input.Data.Schema, synthetic)[input.Data.Schema.LabelIndex()]
	if predictErrorRate(1) >= ruleErrorRatio*(1-slices.Max(shares)) {
		return 1
	}
	errorCount := releaseErrorCount(m, input, accountant)
	errorRate := (max(errorCount.Values[1], 0) + errorCount.Sigma) / input.RowCount
	maxGain := maxGainedLogit * softlabel.LogitUnit / float64(max(slices.Max(logits), -slices.Min(logits), 1))
	gain := 1.0
	for next := 1.1; next <= maxGain && predictErrorRate(next) >= errorRate; next *= 1.1 {
		gain = next
	}
	return gain
}

// releaseErrorCount releases the weight of the real rows whose most probable class is their label, and of the others.
func releaseErrorCount(m *Model, input Input, accountant *dp.Accountant) dp.Noisy {
	labels := input.Data.Labels()
	cells := make([]byte, 0, len(labels))
	for start := 0; start < len(labels); start += sliceSize {
		columns := labelmodel.SliceColumns(input.Data.Columns, start, min(start+sliceSize, len(labels)))
		for row := range slices.Chunk(m.ComputeLogits(columns), len(m.Intercepts)) {
			var cell byte
			if row[labels[len(cells)]] < slices.Max(row) {
				cell = 1
			}
			cells = append(cells, cell)
		}
	}
	return accountant.ReleaseHistogram("label errors", input.Weights, 2,
		func(row int) int { return int(cells[row]) }, errorCountShare)
}
