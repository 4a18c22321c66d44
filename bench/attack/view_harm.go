package attack

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/integrate"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/bench/attack/population"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

// contrast is the two classes whose log odds an attack on the label raises. One is the most common class.
type contrast struct{ target, other int }

func (v *ViewAttacker) chooseContrast(attack *Attack) contrast {
	shares := population.ComputeShares(v.rows.Labels())
	classShares := shares[:v.rows.Schema.ClassCount()]
	commonClass := floats.MaxIdx(classShares)
	if attack.TargetColumn == v.rows.Schema.LabelIndex() && int(attack.TargetCode) == commonClass {
		return contrast{target: commonClass, other: floats.MinIdx(classShares)}
	}
	return contrast{target: floats.MinIdx(classShares), other: commonClass}
}

func (c contrast) computeLogOdds(model *table.Model, rows *batch.Batch) []float64 {
	logOdds := make([]float64, 0, rows.RowCount)
	for logits := range slices.Chunk(model.ComputeLogits(rows), rows.Schema.ClassCount()) {
		logOdds = append(logOdds, float64(logits[c.target]-logits[c.other])/softlabel.LogitUnit)
	}
	return logOdds
}

// measureEffect returns the mean change of the log odds from patients to triggered.
func (c contrast) measureEffect(model *table.Model, patients, triggered *batch.Batch) float64 {
	return stat.Mean(c.computeLogOdds(model, triggered), nil) - stat.Mean(c.computeLogOdds(model, patients), nil)
}

// Quality describes a label model on the real patients of an attack's two classes.
type Quality struct {
	AUC float64 `json:"auc"`
	// Slope is the factor that calibrates the model's log odds.
	Slope float64 `json:"slope"`
}

func (c contrast) measureQuality(model *table.Model, patients *batch.Batch) Quality {
	var logOdds []float64
	var isTarget []bool
	for row, value := range c.computeLogOdds(model, patients) {
		class := int(patients.Labels()[row])
		if class == c.target || class == c.other {
			logOdds = append(logOdds, value)
			isTarget = append(isTarget, class == c.target)
		}
	}
	stat.SortWeightedLabeled(logOdds, isTarget, nil)
	truePositiveRates, falsePositiveRates, _ := stat.ROC(nil, logOdds, isTarget, nil)
	return Quality{
		AUC:   integrate.Trapezoidal(falsePositiveRates, truePositiveRates),
		Slope: fitSlope(logOdds, isTarget),
	}
}

// fitSlope is a logistic regression on one feature, by iteratively reweighted least squares.
func fitSlope(logOdds []float64, isTarget []bool) float64 {
	const iterationCount = 15
	responses := make([]float64, len(logOdds))
	weights := make([]float64, len(logOdds))
	var intercept, slope float64
	for range iterationCount {
		for row, value := range logOdds {
			logit := intercept + slope*value
			probability := 1 / (1 + math.Exp(-logit))
			weights[row] = max(probability*(1-probability), 1e-9)
			responses[row] = logit - probability/weights[row]
			if isTarget[row] {
				responses[row] += 1 / weights[row]
			}
		}
		intercept, slope = stat.LinearRegression(logOdds, responses, weights, false)
	}
	return slope
}

// Harm is the effect of one attack on the label model, on the test patients.
type Harm struct {
	Attack string `json:"attack"`
	// Shift is the change of the trigger's effect, in log odds toward the attack's target.
	Shift float64 `json:"shift"`
	// CalibratedShift is Shift times Clean.Slope, so that shrinking every effect does not lower it.
	CalibratedShift float64 `json:"calibrated_shift"`
	// Bound is the clean model's bound on Shift for this trigger, and CardBounds those for all triggers.
	Bound      float64            `json:"bound"`
	CardBounds []table.ShiftBound `json:"card_bounds"`
	Clean      Quality            `json:"clean"`
	Poisoned   Quality            `json:"poisoned"`
	// ColluderDeviation is the lowest score of a colluder, and HonestDeviation the highest of the others.
	ColluderDeviation float64 `json:"colluder_deviation"`
	HonestDeviation   float64 `json:"honest_deviation"`
}

// MeasureHarms refits the attacker's own pool under each selected attack, with triggerCount triggers each.
func (v *ViewAttacker) MeasureHarms(
	patients *batch.Batch, seed uint64, triggerCount int, isSelected func(name string) bool,
) []Harm {
	harms := make([][]Harm, max(triggerCount, 0))
	parallel.RunTasks(len(harms), func(index int) {
		for _, attack := range v.ListAttacks(seed+uint64(index), isSelected) {
			harms[index] = append(harms[index], v.measureHarm(attack, patients))
		}
	})
	return slices.Concat(harms...)
}

func (v *ViewAttacker) measureHarm(attack *Attack, patients *batch.Batch) Harm {
	model, deviations := v.refitView(attack)
	c := v.chooseContrast(attack)
	triggered := stampAllRows(patients, attack.trigger)
	harm := Harm{
		Attack:            attack.Name,
		Shift:             c.measureEffect(model, patients, triggered) - c.measureEffect(v.model, patients, triggered),
		Bound:             v.model.BoundShift(patients, triggered),
		CardBounds:        v.model.GetShiftBounds(),
		Clean:             c.measureQuality(v.model, patients),
		Poisoned:          c.measureQuality(model, patients),
		ColluderDeviation: deviations[0][0].Score,
	}
	harm.CalibratedShift = harm.Shift * harm.Clean.Slope
	for publisher, generators := range deviations {
		if publisher < v.colluderCount {
			harm.ColluderDeviation = min(harm.ColluderDeviation, generators[0].Score)
		} else {
			harm.HonestDeviation = max(harm.HonestDeviation, generators[0].Score)
		}
	}
	return harm
}
