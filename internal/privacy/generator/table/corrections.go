package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/privacy/generator/table/labelfit"
	"cirrus.example/cirrus/internal/privacy/generator/table/transport"
)

const (
	// The ratio of a minority class's rows to the noise of the whole budget decides the label model's
	// share. At epsilon 1, the thresholds are about 150 and 3,500 one-row patients.
	minEventSignalToNoise  = 25
	weakEventSignalToNoise = 600
	weakLabelModelShare    = 0.45
	labelModelShare        = 0.3
	// maxLabelTableCount bounds classes times columns, to which the time of a fit is proportional.
	maxLabelTableCount = 1280
	// The network keeps its labels if a logistic model's log loss on them exceeds its own by this factor.
	maxLossRatio = 1.15
	// calibrationRowCount rows compare the two models, and set the intercepts.
	calibrationRowCount  = 20_000
	maxSyntheticRowCount = 200_000
	// transportRowCount rows estimate a correlation to 0.002.
	transportRowCount = 300_000
)

// corrections change the rows that the network draws. A transport would blur the network's own labels,
// so it is used only with a label model.
type corrections struct {
	transport  *transport.Map
	labelModel *labelfit.Model
}

// correctionShares are shares of the budget. Zero omits a correction.
type correctionShares struct{ transport, labelModel float64 }

func (f *fitter) chooseCorrectionShares(priorities classPriorities) correctionShares {
	m := f.model
	classShares := m.domain[m.labelIndex].base
	signalToNoise := m.rowCount / f.computeSigma(1)
	eventSignalToNoise := signalToNoise * (1 - floats.Max(classShares)) / float64(len(classShares)-1)
	if eventSignalToNoise < minEventSignalToNoise || len(classShares)*len(m.domain) > maxLabelTableCount {
		return correctionShares{}
	}
	shares := correctionShares{labelModel: labelModelShare}
	if eventSignalToNoise < weakEventSignalToNoise {
		shares.labelModel = weakLabelModelShare
	}
	// The transport's measurement gives equal weight to a patient's rows, and priorities do not.
	if priorities.maximum == 1 {
		var codeShares [][]float64
		for _, column := range m.domain {
			codeShares = append(codeShares, column.base)
		}
		codeShares[m.labelIndex] = append(slices.Clone(classShares), 0)
		shares.transport = transport.ChooseShare(f.schema, codeShares, signalToNoise)
	}
	return shares
}

// fitCorrections spends the remaining budget. It returns none if the label is too sharp a function of
// the other columns for a logistic model, as a diagnosis defined by thresholds is.
func (f *fitter) fitCorrections(input labelfit.Input, transportShare float64) (fitted corrections) {
	m := f.model
	network := newGenerator(f.schema, m)
	input.RowCount = m.rowCount
	input.Synthetic = network.Sample(
		[32]byte{},
		int(min(max(2*m.rowCount, calibrationRowCount), maxSyntheticRowCount)),
	).Columns
	if f.isLabelSharp(labelmodel.SliceColumns(input.Synthetic, 0, calibrationRowCount)) {
		f.measureLabelMarginals(f.accountant.RemainingShare())
		m.fitParameters(f.plan.finalIterationCount)
		return corrections{}
	}
	if transportShare > 0 {
		fitted.transport = transport.Fit(
			input.Data,
			network.Sample([32]byte{2}, transportRowCount).Columns,
			f.accountant,
			transportShare,
		)
		fitted.transport.MoveRows(input.Synthetic)
	}
	fitted.labelModel = labelfit.Fit(input, f.accountant.Split("label model", f.accountant.RemainingShare()))
	return fitted
}

func (f *fitter) isLabelSharp(synthetic [][]byte) bool {
	m := f.model
	maxLoss := maxLossRatio * m.computeLabelLoss(synthetic)
	// The entropy is the loss of a constant model, so it spares most weak labels a fit.
	return stat.Entropy(m.domain[m.labelIndex].base) > maxLoss &&
		labelfit.ComputeBestLoss(f.schema, synthetic, m.rowCount) > maxLoss
}

// computeLabelLoss returns the mean log loss of the network's own label probabilities on its samples.
func (m *model) computeLabelLoss(columns [][]byte) float64 {
	label := m.domain[m.labelIndex]
	binMasses := label.computeBinMasses(label.finestStage)
	labels := columns[m.labelIndex]
	logits := make([]float64, len(labels)*len(binMasses))
	for _, f := range m.factors {
		if f.scope.getStage(m.labelIndex) > 0 {
			m.addFactorLogits(logits, f, columns)
		}
	}
	loss := 0.0
	for row, bin := range translateBytes(labels, label.mapCodes()) {
		rowLogits := logits[row*len(binMasses):][:len(binMasses)]
		loss += floats.LogSumExp(rowLogits) - rowLogits[bin] - math.Log(label.base[labels[row]]/binMasses[bin])
	}
	return loss / float64(len(labels))
}

// addFactorLogits adds the logarithm of f to the logit of each row and each of the label's finest bins.
func (m *model) addFactorLogits(logits []float64, f *factor, columns [][]byte) {
	mapOffsets := func(column int) []int32 {
		return m.domain.mapCells([]axis{m.domain.getFinestAxis(column)}, &f.scope)
	}
	cells := make([]int32, len(columns[0]))
	for a := range f.scope.iterateAxes() {
		if a.column != m.labelIndex {
			offsets := mapOffsets(a.column)
			for row, bin := range translateBytes(columns[a.column], m.domain[a.column].mapCodes()) {
				cells[row] += offsets[bin]
			}
		}
	}
	values := slices.Clone(f.parameters)
	for cell, base := range f.base {
		values[cell] += math.Log(base)
	}
	labelOffsets := mapOffsets(m.labelIndex)
	for row, cell := range cells {
		for bin, offset := range labelOffsets {
			logits[row*len(labelOffsets)+bin] += values[cell+offset]
		}
	}
}

// computeClassShares returns the label's fitted distribution. Every marginal with the label measures
// it, so it is more exact than the label's histogram.
func (m *model) computeClassShares() []float64 {
	label := m.domain[m.labelIndex]
	f := m.findFactor(newScope(m.domain.getFinestAxis(m.labelIndex)))
	binMasses := label.computeBinMasses(label.finestStage)
	shares := make([]float64, len(label.base))
	for class, bin := range label.mapCodes() {
		shares[class] = f.values[bin] * f.gradients[bin] * label.base[class] / binMasses[bin]
	}
	return shares
}

// setCorrections adds fitted to the generator, and sets the label model's intercepts by classShares.
func (g *Generator) setCorrections(fitted corrections, classShares []float64) {
	g.stored.Transport = fitted.transport
	columns := g.Sample([32]byte{1}, calibrationRowCount).Columns
	fitted.labelModel.MatchPrevalences(columns, classShares)
	g.stored.LabelModel = fitted.labelModel
}
