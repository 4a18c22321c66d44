package table

import (
	"fmt"
	"math"
	"strings"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator/table/labelfit"
)

const (
	// The shares of the budget. The rounds get the remainder.
	histogramShare = 0.25
	labelShare     = 0.18
	// provisionalLabelShare replaces labelShare if a label model will redraw the network's labels.
	provisionalLabelShare = 0.04
	// selectionFraction is the part of a round's budget that selects its marginals.
	selectionFraction = 0.1
)

// fitter holds the state of one fit. Private data reaches the model only through the accountant.
type fitter struct {
	schema      *schema.Schema
	accountant  *dp.Accountant
	sensitivity int64
	candidates  *candidateSet
	model       *model
	plan        plan
}

// Fit spends the remaining budget of accountant on a generator for data, which may be empty.
// It cannot fail, because a failure would reveal something about the data.
func Fit(data *dataset.Dataset, accountant *dp.Accountant) *Generator {
	weights, priorities := weighRows(data, accountant)
	accountant = accountant.Split("table generator", accountant.RemainingShare())
	histograms := measureHistograms(data, weights, accountant.Split("columns", histogramShare))
	m := newIndependentModel(data.Schema, histograms)
	f := &fitter{
		schema: data.Schema, accountant: accountant, sensitivity: weights.Sensitivity(), model: m,
		candidates: newCandidateSet(m.domain, m.labelIndex, data.Columns, weights),
	}
	shares := f.chooseCorrectionShares(priorities)
	f.fitNetwork(shares.labelModel + shares.transport)
	var fitted corrections
	if shares.labelModel > 0 {
		input := labelfit.Input{Data: data, Weights: weights, MaxPriority: priorities.maximum}
		fitted = f.fitCorrections(input, shares.transport)
	}
	if priorities.classCounts != nil {
		restoreClassCounts(m, priorities.classCounts)
	}
	g := newGenerator(data.Schema, m)
	if fitted.labelModel != nil {
		g.setCorrections(fitted, m.computeClassShares())
	}
	return g
}

// fitNetwork spends all of the remaining budget but reservedShare, which is for its corrections.
func (f *fitter) fitNetwork(reservedShare float64) {
	marginalShare := labelShare
	if reservedShare > 0 {
		marginalShare = provisionalLabelShare
	}
	roundShare := f.accountant.RemainingShare() - marginalShare - reservedShare
	f.plan = newPlan(f.model.rowCount/f.computeSigma(roundShare), len(f.model.domain))
	f.measureLabelMarginals(marginalShare)
	f.runRounds(roundShare)
	f.model.fitParameters(f.plan.finalIterationCount)
}

// newIndependentModel derives the bins of every column and a model without dependencies.
func newIndependentModel(tableSchema *schema.Schema, histograms []histogram) *model {
	m := &model{labelIndex: tableSchema.LabelIndex(), rowCount: estimateRowCount(histograms)}
	for index, h := range histograms {
		column := &tableSchema.Columns[index]
		base := h.estimateProbabilities(m.rowCount, column.IsNumeric())
		m.domain = append(m.domain, newBinnedColumn(column, base, h.groups.Sigma/m.rowCount))
		masses := m.domain.computeBinMasses(m.domain.getFinestAxis(index))
		counts := dp.Noisy{
			Values: floats.ScaleTo(make([]float64, len(masses)), m.rowCount, masses),
			Sigma:  h.groups.Sigma,
		}
		m.addMeasurement(newScope(m.domain.getFinestAxis(index)), counts).base = masses
	}
	return m
}

// computeSigma returns the noise, in rows, of a marginal that is measured with share.
func (f *fitter) computeSigma(share float64) float64 {
	return f.accountant.ComputeSigma(f.sensitivity, share) / dp.RowWeight
}

// measureMarginal releases the counts over s. They are a histogram of weighted rows, so one
// patient moves them by at most the sum of that patient's weights.
func (f *fitter) measureMarginal(s scope, share float64) {
	var names []string
	for a := range s.iterateAxes() {
		names = append(names, fmt.Sprintf("%s[%d]", f.schema.Columns[a.column].Name, f.model.domain.countBins(a)))
	}
	counts := f.accountant.ReleaseVector(
		strings.Join(names, " x "),
		f.candidates.countMarginal(s),
		f.sensitivity,
		share,
	)
	f.model.addMeasurement(s, counts.Divide(dp.RowWeight))
}

// measureMarginals divides share among scopes, by the sizes of the matching sizingScopes. Larger
// tables get more, since noise adds error in every cell.
func (f *fitter) measureMarginals(scopes, sizingScopes []scope, share float64) {
	shares := make([]float64, len(scopes))
	for index := range scopes {
		shares[index] = math.Pow(f.model.domain.countCells(&sizingScopes[index]), 2.0/3)
	}
	floats.Scale(share/floats.Sum(shares), shares)
	for index, s := range scopes {
		f.measureMarginal(s, shares[index])
	}
}

// measureLabelMarginals measures every column against the label. Selection by L1 error would
// overlook a rare label, which is what most readers want to predict.
func (f *fitter) measureLabelMarginals(share float64) {
	d := f.model.domain
	label := f.model.labelIndex
	classMasses := d.computeBinMasses(d.getFinestAxis(label))
	minorityCount := f.model.rowCount * (1 - floats.Max(classMasses)) / float64(len(classMasses)-1)
	// A bin is informative only if its rows of a minority class outnumber the noise.
	binLimit := minorityCount / (1.3 * f.computeSigma(share/float64(len(d)-1)))
	var scopes, finestScopes []scope
	for column := range d {
		if column == label {
			continue
		}
		feature := d.getFinestAxis(column)
		finestScopes = append(finestScopes, newScope(feature, d.getFinestAxis(label)))
		presentFraction := 1 - d[column].base[len(d[column].base)-1]
		for d[column].isNumeric && float64(d.countBins(feature)-1) > max(binLimit*presentFraction, 3) {
			feature.stage--
		}
		scopes = append(scopes, newScope(feature, d.getFinestAxis(label)))
	}
	// A rarely ordered test is coarsened because its signal is weak, and must not also get more noise.
	f.measureMarginals(scopes, finestScopes, share)
}

// runRounds spends roundShare equally over the rounds.
func (f *fitter) runRounds(roundShare float64) {
	share := roundShare / float64(f.plan.roundCount*f.plan.selectionsPerRound)
	selectionShare := selectionFraction * share
	measurementShare := (1 - selectionFraction) * share
	m := f.model
	sigma := f.computeSigma(measurementShare)
	m.ridgeScale = m.rowCount / sigma
	for round := range f.plan.roundCount {
		m.fitParameters(f.plan.roundIterationCount)
		sampledBins := m.sampleBins([32]byte{byte(round)}, f.plan.sampleCount)
		ranking := dp.NewRanking(f.candidates.computeScores(sampledBins, m.rowCount, sigma))
		cellLimit := f.plan.cellLimit * float64(round+1) / float64(f.plan.roundCount)
		selected := f.selectMarginals(ranking, cellLimit, selectionShare)
		f.measureMarginals(selected, selected, measurementShare*float64(f.plan.selectionsPerRound))
	}
}

// selectMarginals spends share on each selection of a marginal that the model fits badly.
func (f *fitter) selectMarginals(ranking dp.Ranking, cellLimit, share float64) (selected []scope) {
	eligible := newEligibility(f.model, f.candidates.scopes, cellLimit)
	for range f.plan.selectionsPerRound {
		index := f.accountant.SelectIndex("next marginal", ranking, eligible.isEligible, f.sensitivity, share)
		if index < 0 {
			break
		}
		eligible.addSelection(index)
		selected = append(selected, f.candidates.scopes[index])
	}
	return selected
}
