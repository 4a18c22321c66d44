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
	histograms := measureHistograms(data, weights, accountant.Split("columns", tune("oneway", .25)))
	m := newIndependentModel(data.Schema, histograms)
	f := &fitter{
		schema: data.Schema, accountant: accountant, sensitivity: weights.Sensitivity(), model: m,
		candidates: newCandidateSet(m.domain, m.labelIndex, data.Columns, weights),
	}
	f.plan = newPlan(m.rowCount/f.computeSigma(1), len(m.domain))
	f.measureLabelMarginals(tune("label", .18))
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
		masses := m.domain.computeBinMasses(m.domain.getFinestAxis(index))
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
	counts = counts.Divide(dp.RowWeight)
	if f.model.tree == nil && tune("gp", 0) > 0 {
		for a := range s.iterateAxes() {
			if a.column != f.model.labelIndex {
				f.model.smoothClassRates(a, counts)
			}
		}
	}
	f.model.addMeasurement(s, counts)
}

// measureMarginals divides share among scopes. Larger tables get more, since noise adds error in every cell.
func (f *fitter) measureMarginals(scopes []scope, share float64) {
	shares := make([]float64, len(scopes))
	for index := range scopes {
		shares[index] = math.Pow(f.model.domain.countCells(&scopes[index]), tune("alloc", .67))
	}
	floats.Scale(share/floats.Sum(shares), shares)
	for index, s := range scopes {
		f.measureMarginal(s, shares[index])
	}
}

// measureLabelMarginals measures every column against the label. Selection by L1 error would
// overlook a rare label, which is what most readers want to predict.
func (f *fitter) measureLabelMarginals(share float64) {
	d, label := f.model.domain, f.model.labelIndex
	classMasses := d.computeBinMasses(d.getFinestAxis(label))
	minorityCount := f.model.rowCount * (1 - floats.Max(classMasses)) / float64(len(classMasses)-1)
	var scopes []scope
	for column := range d {
		if column == label {
			continue
		}
		feature := d.getFinestAxis(column)
		binLimit := minorityCount / (tune("snr", 1.3) * f.computeSigma(share/float64(len(d)-1))) * (1 - d[column].base[len(d[column].base)-1])
		for d[column].isNumeric && float64(d.countBins(feature)-1) > max(binLimit, tune("minbins", 3)) {
			feature.stage--
		}
		scopes = append(scopes, newScope(feature, d.getFinestAxis(label)))
	}
	f.measureMarginals(scopes, share)
}

// runRounds spends the remaining budget. Later rounds get more, since they correct smaller errors.
func (f *fitter) runRounds() {
	remainingShare := f.accountant.RemainingShare()
	meanShare := remainingShare / float64(f.plan.roundCount*f.plan.selectionsPerRound)
	f.model.ridgeScale = f.model.rowCount / f.computeSigma(meanShare*.9)
	shares := make([]float64, f.plan.roundCount)
	for round := range shares {
		shares[round] = math.Pow(tune("growth", 1), float64(round)/float64(len(shares)))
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
	cellPenalty := math.Hypot(tune("penalty", .5)*f.computeSigma(measurementShare), f.plan.cellCost*f.model.rowCount)
	scores := f.candidates.computeScores(f.model, [32]byte{byte(round)}, f.plan.sampleCount, cellPenalty)
	ranking := dp.NewRanking(scores)
	cellLimit := f.plan.cellLimit * math.Pow(float64(round+1)/float64(f.plan.roundCount), tune("capgrowth", 1))
	eligible := newEligibility(f.model, f.candidates.scopes, cellLimit)
	var selected []scope
	for selection := range f.plan.selectionsPerRound {
		isEligible := eligible.isEligible
		if (round*f.plan.selectionsPerRound+selection)%int(tune("every", 1000)) == 1 {
			isEligible = func(candidate int) bool {
				return f.model.isLabelPair(&f.candidates.scopes[candidate]) && eligible.isEligible(candidate)
			}
		}
		index := f.accountant.SelectIndex("next marginal", ranking, isEligible, f.sensitivity, selectionShare)
		if index < 0 {
			continue
		}
		eligible.addSelection(index)
		selected = append(selected, f.candidates.scopes[index])
	}
	f.measureMarginals(selected, measurementShare*float64(f.plan.selectionsPerRound))
}
