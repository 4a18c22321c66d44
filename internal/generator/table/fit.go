package table

import (
	"fmt"
	"math"
	"strings"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/dataset"
	"cirrus.example/cirrus/internal/dp"
	"cirrus.example/cirrus/internal/schema"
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
	weights, classCounts := weighRows(data, accountant)
	accountant = accountant.Split("table generator", accountant.RemainingShare())
	histograms := measureHistograms(data, weights, accountant.Split("columns", tune("oneway", .3)))
	m := newIndependentModel(data.Schema, histograms)
	f := &fitter{
		schema: data.Schema, accountant: accountant, sensitivity: weights.Sensitivity(), model: m,
		candidates: newCandidateSet(m.domain, m.labelIndex, data.Columns, weights),
	}
	f.plan = newPlan(m.rowCount/f.computeSigma(1), len(m.domain))
	f.measureLabelMarginals(tune("label", 0.15))
	f.runRounds()
	m.fit(f.plan.finalIterationCount)
	if classCounts != nil {
		restoreClassCounts(m, classCounts)
	}
	return newGenerator(data.Schema, m)
}

// newIndependentModel derives the bins of every column and a model without dependencies.
func newIndependentModel(tableSchema *schema.Schema, histograms []histogram) *model {
	m := &model{labelIndex: tableSchema.LabelIndex(), rowCount: estimateRowCount(histograms)}
	for index, h := range histograms {
		column := &tableSchema.Columns[index]
		base := h.estimateProbabilities(m.rowCount, column.IsNumeric())
		m.domain = append(m.domain, newBinnedColumn(column, base, tune("minmass", 1)*h.groups.Sigma/m.rowCount))
		masses := m.domain[index].computeBinMasses()
		counts := dp.Noisy{Values: floats.ScaleTo(make([]float64, len(masses)), m.rowCount, masses), Sigma: h.groups.Sigma * tune("basesigma", 1)}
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
	counts := f.accountant.ReleaseVector(strings.Join(names, " x "), f.candidates.countMarginal(s), f.sensitivity, share)
	f.model.addMeasurement(s, counts.Divide(dp.RowWeight))
}

// measureLabelMarginals measures every column against the label. Selection by L1 error would
// overlook a rare label, which is what most readers want to predict.
func (f *fitter) measureLabelMarginals(share float64) {
	d, label := f.model.domain, f.model.labelIndex
	for column := range d {
		if column == label {
			continue
		}
		feature := d.getFinestAxis(column)
		for feature.stage > 1 && d.countBins(feature) > int(tune("labelbins", 9)) && (d[column].isNumeric || tune("catlabel", 1) == 0) {
			feature.stage--
		}
		f.measureMarginal(newScope(feature, d.getFinestAxis(label)), share/float64(len(d)-1))
	}
}

// runRounds spends the remaining budget. Later rounds get more, since they correct smaller errors.
func (f *fitter) runRounds() {
	remainingShare := f.accountant.RemainingShare()
	meanShare := remainingShare / float64(f.plan.roundCount*f.plan.selectionsPerRound)
	f.model.ridgeScale = f.model.rowCount / f.computeSigma(meanShare*.9)
	shares := make([]float64, f.plan.roundCount)
	for round := range shares {
		shares[round] = math.Pow(tune("growth", 2), float64(round)/float64(len(shares)))
	}
	floats.Scale(remainingShare/floats.Sum(shares)/float64(f.plan.selectionsPerRound), shares)
	for round, share := range shares {
		f.runRound(round, share)
	}
}

// runRound refits the model, then spends share on each of several marginals that it fits badly.
func (f *fitter) runRound(round int, share float64) {
	selectionShare := tune("select", .08) * share
	measurementShare := share - selectionShare
	f.model.fit(f.plan.roundIterationCount)
	cellPenalty := math.Hypot(tune("penalty", .3)*f.computeSigma(measurementShare), f.plan.cellCost*f.model.rowCount)
	scores := f.candidates.computeScores(f.model, [32]byte{byte(round)}, f.plan.sampleCount, cellPenalty)
	ranking := dp.NewRanking(scores)
	cellLimit := f.plan.cellLimit * math.Pow(float64(round+1)/float64(f.plan.roundCount), tune("capgrowth", 1))
	eligible := newEligibility(f.model, f.candidates.scopes, cellLimit)
	for range f.plan.selectionsPerRound {
		index := f.accountant.SelectIndex("next marginal", ranking, eligible.isEligible, f.sensitivity, selectionShare)
		if index < 0 {
			return
		}
		eligible.addSelection(index)
		f.measureMarginal(f.candidates.scopes[index], measurementShare)
	}
}
