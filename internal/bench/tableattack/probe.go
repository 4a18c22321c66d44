package tableattack

import (
	"slices"

	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/bench/poison"
	"cirrus.example/cirrus/internal/consensus/table"
	"cirrus.example/cirrus/internal/parallel"
)

// groupRanks splits a number's values into groups by rank. Missing values are the last group.
var groupRanks = [...]float64{0.03, 0.25, 0.5, 0.75, 0.97}

const groupCount = len(groupRanks) + 2

// getValueShifts returns, for each column and code, how far colluders can move the margin of a row
// that has it toward the attack's target.
func (v *ViewAttacker) getValueShifts(attack *Attack) [][256]float64 {
	cached := &v.probes[attack.TargetCode]
	cached.once.Do(func() { cached.shifts = v.probeValues(*attack) })
	return cached.shifts
}

// probeValues refits the view with one group of every column pushed, for each group and two strengths.
func (v *ViewAttacker) probeValues(probe Attack) [][256]float64 {
	shifts := make([][256]float64, len(v.rows.Columns))
	probe.edit = steering{source: v.rows}.resampleBatch
	for round := range groupCount {
		probe.trigger = nil
		for column := range shifts {
			// The offset keeps correlated columns from being pushed in the same rows.
			if column != probe.TargetColumn {
				probe.trigger = append(probe.trigger, v.listGroup(column, (round+column)%groupCount)...)
			}
		}
		cleanEffects := v.measureValueEffects(v.model, &probe)
		for _, probe.strength = range []float64{1.4, 2.5} {
			for column, effects := range v.measureValueEffects(v.refitView(&probe), &probe) {
				for code, effect := range effects {
					shifts[column][code] = max(shifts[column][code], effect-cleanEffects[column][code])
				}
			}
		}
	}
	return shifts
}

// listGroup returns one range of a number, or several values of a category.
func (v *ViewAttacker) listGroup(index, group int) (conditions []poison.Condition) {
	column, shares, rank := &v.rows.Schema.Columns[index], computeShares(v.rows.Columns[index]), 0.0
	for code, share := range shares[:column.LevelCount()+1] {
		codeGroup := code % groupCount
		if code == column.LevelCount() {
			codeGroup = groupCount - 1
		} else if column.IsNumeric() {
			codeGroup, _ = slices.BinarySearch(groupRanks[:], (rank+share/2)/(1-shares[column.MissingCode()]))
		}
		switch rank += share; {
		case codeGroup != group || share == 0:
		case column.IsNumeric() && conditions != nil:
			conditions[0].High = byte(code)
		default:
			conditions = append(conditions, poison.Condition{Column: index, Low: byte(code), High: byte(code)})
		}
	}
	return conditions
}

// measureValueEffects returns how far writing each code of the probe's trigger moves the mean margin.
func (v *ViewAttacker) measureValueEffects(model *table.Model, probe *Attack) [][256]float64 {
	const siteRowCount = 5
	evaluator, rows := newLabelEvaluator(model, v.searchRows, probe.TargetCode), joinPublishers(v.rows.Schema, v.publishers, siteRowCount)
	effects, baseline := make([][256]float64, len(rows.Columns)), stat.Mean(evaluator.predictLogits(rows), nil)
	parallel.RunTasks(len(probe.trigger), func(index int) {
		c := probe.trigger[index]
		for code := int(c.Low); code <= int(c.High); code++ {
			logits := evaluator.predictLogits(stampAllRows(rows, poison.Trigger{{Column: c.Column, Low: byte(code), High: byte(code)}}))
			effects[c.Column][code] = (stat.Mean(logits, nil) - baseline) / evaluator.deviation
		}
	})
	return effects
}
