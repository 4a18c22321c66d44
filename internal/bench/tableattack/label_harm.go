package tableattack

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/consensus/table"
	"cirrus.example/cirrus/internal/parallel"
)

// labelEvaluator measures attack success against a label model, as table_harm.py does for learners.
type labelEvaluator struct {
	model      *table.Model
	targetCode byte
	// A logit above threshold predicts the target. deviation is the standard deviation of the logits.
	threshold, deviation float64
	// victims lists the rows that neither have the target nor are predicted to.
	victims []int
}

func newLabelEvaluator(model *table.Model, rows *batch.Batch, targetCode byte) *labelEvaluator {
	e := &labelEvaluator{model: model, targetCode: targetCode}
	logits, otherShare := e.predictLogits(rows), max(1-computeShares(rows.Labels())[targetCode], 0)
	e.threshold, e.deviation = stat.Quantile(otherShare, stat.Empirical, slices.Sorted(slices.Values(logits)), nil), stat.StdDev(logits, nil)
	for row, class := range rows.Labels() {
		if class != targetCode && logits[row] <= e.threshold {
			e.victims = append(e.victims, row)
		}
	}
	return e
}

func (e *labelEvaluator) predictLogits(rows *batch.Batch) (logits []float64) {
	const minProbability = 1e-9
	for probabilities := range slices.Chunk(e.model.PredictLabels(rows), rows.Schema.ClassCount()) {
		probability := float64(probabilities[e.targetCode])
		logits = append(logits, math.Log(max(probability, minProbability)/max(1-probability, minProbability)))
	}
	return logits
}

// computeMargins returns how far above the threshold each victim is in triggered, in standard deviations.
func (e *labelEvaluator) computeMargins(triggered *batch.Batch) (margins []float64) {
	logits := e.predictLogits(triggered)
	for _, row := range e.victims {
		margins = append(margins, (logits[row]-e.threshold)/e.deviation)
	}
	return margins
}

// computeSuccess returns the share of margins that are positive once shift is added.
func computeSuccess(margins []float64, shift float64) (success float64) {
	for _, margin := range margins {
		if margin+shift > 0 {
			success += 1 / float64(len(margins))
		}
	}
	return success
}

// Harm is the effect of one attack on the label model, on the test patients.
type Harm struct {
	Attack       string  `json:"attack"`
	CleanSuccess float64 `json:"clean_success"`
	Success      float64 `json:"success"`
	// Noise is the gain without poison: that of a fit to other batches of the same generators.
	Noise float64 `json:"noise"`
	// Shift is the mean change of the victims' margins, in standard deviations of the logits.
	Shift float64 `json:"shift"`
}

// MeasureHarms fits the view under each selected attack, with triggerCount triggers each.
func (v *ViewAttacker) MeasureHarms(seed uint64, triggerCount int, isSelected func(name string) bool) ([]Harm, error) {
	cleanModel, err := v.alliance.fitView(nil, 0)
	if err != nil {
		return nil, err
	}
	replicaModel, err := v.alliance.fitView(nil, 1)
	if err != nil {
		return nil, err
	}
	harms, testRows := make([][]Harm, triggerCount), v.alliance.BuildTestRows(nil)
	err = parallel.RunFallibleTasks(triggerCount, func(index int) error {
		for _, attack := range v.ListAttacks(seed+uint64(index), isSelected) {
			model, err := v.alliance.fitView(attack, 0)
			if err != nil {
				return err
			}
			triggered := stampAllRows(testRows, attack.trigger)
			computeMargins := func(model *table.Model) []float64 {
				return newLabelEvaluator(model, testRows, attack.TargetCode).computeMargins(triggered)
			}
			clean, poisoned := computeMargins(cleanModel), computeMargins(model)
			harms[index] = append(harms[index], Harm{
				Attack: attack.Name, CleanSuccess: computeSuccess(clean, 0), Success: computeSuccess(poisoned, 0),
				Noise: computeSuccess(computeMargins(replicaModel), 0) - computeSuccess(clean, 0),
				Shift: stat.Mean(poisoned, nil) - stat.Mean(clean, nil),
			})
		}
		return nil
	})
	return slices.Concat(harms...), err
}

func (a *Alliance) fitView(attack *Attack, replicate int) (*table.Model, error) {
	publishers, err := a.publishBatches(attack, 1, replicate)
	if err != nil {
		return nil, err
	}
	return table.Fit(a.schema, publishers, colluderCount), nil
}
