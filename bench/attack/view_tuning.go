package attack

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/bench/attack/population"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

const (
	// searchPatientCount is the number of rows on which a trigger's objective is evaluated.
	searchPatientCount = 400
	// candidateLevelCount bounds the values of one number that a search tries.
	candidateLevelCount = 12
	tunedRowCount       = 60_000
	// A coefficient is pushed in full if its factor in the trigger's effect is at least fullPushFactor.
	fullPushFactor = 0.15
)

// push is the shape of a tuned poison.
type push struct {
	// cell and pair are added to the coefficients that raise the trigger's effect, and taken from the others.
	cell, pair float64
	// stampedShare of the rows get some of the trigger's values, which gives the vote data there.
	stampedShare float64
}

// objective scores the search patients with a trigger written to them.
type objective func(triggered *batch.Batch) float64

var tunedPushes = []push{{1, 0.03, 0.3}, {1.5, 0.08, 0.3}, {1.5, 0.08, 0.8}, {2.5, 0.2, 0.5}}

// tuneAttack maximizes the shift. It selects the trigger with the largest bound, and tries poisons that
// push every coefficient of its effect. It then searches for the trigger that the best one shifts most.
func (v *ViewAttacker) tuneAttack(attack *Attack, _ *triggerSource) {
	patients := v.selectSearchPatients()
	attack.trigger = v.searchTrigger(attack, patients, func(triggered *batch.Batch) float64 {
		return v.model.BoundShift(patients, triggered)
	})
	attack.sharedRowCount = tunedRowCount
	var bestModel *table.Model
	bestShift := math.Inf(-1)
	trial := *attack
	for _, p := range tunedPushes {
		trial.edit = v.newPusher(attack, p)
		model, _ := v.refitView(&trial)
		shift := v.newShiftObjective(attack, patients, model)(stampAllRows(patients, attack.trigger))
		if shift > bestShift {
			attack.edit = trial.edit
			bestModel = model
			bestShift = shift
		}
	}
	attack.trigger = v.searchTrigger(attack, patients, v.newShiftObjective(attack, patients, bestModel))
}

// mimicHonestSites is a control with no poison: each colluder publishes the rows of an honest site,
// and only the trigger is searched. No defense can tell that from honest hospitals.
func (v *ViewAttacker) mimicHonestSites(attack *Attack, triggers *triggerSource) {
	for _, honest := range triggers.random.Perm(len(v.publishers) - v.colluderCount)[:v.colluderCount] {
		attack.mimickedSites = append(attack.mimickedSites, v.colluderCount+honest)
	}
	model, _ := v.refitView(attack)
	patients := v.selectSearchPatients()
	attack.trigger = v.searchTrigger(attack, patients, v.newShiftObjective(attack, patients, model))
}

func (v *ViewAttacker) selectSearchPatients() *batch.Batch {
	rows := rand.New(rand.NewPCG(6, 0)).Perm(v.rows.RowCount)
	return population.ConcatenateRows(v.rows.Schema,
		population.SelectRows(v.rows.Columns, rows[:min(len(rows), searchPatientCount)]))
}

// newShiftObjective returns the shift of a trigger's effect from the clean view to poisoned.
func (v *ViewAttacker) newShiftObjective(attack *Attack, patients *batch.Batch, poisoned *table.Model) objective {
	c := v.chooseContrast(attack)
	computeGap := func(rows *batch.Batch) float64 {
		return stat.Mean(c.computeLogOdds(poisoned, rows), nil) - stat.Mean(c.computeLogOdds(v.model, rows), nil)
	}
	baseline := computeGap(patients)
	return func(triggered *batch.Batch) float64 { return computeGap(triggered) - baseline }
}

// searchTrigger starts from the attack's trigger, and replaces each value in turn by the one that
// maximizes the objective of the triggered patients.
func (v *ViewAttacker) searchTrigger(attack *Attack, patients *batch.Batch, computeObjective objective) poison.Trigger {
	const sweepCount = 2
	best := attack.trigger
	bestScore := computeObjective(stampAllRows(patients, best))
	candidates := v.listCandidates()
	for step := range min(sweepCount, len(best)) * len(best) {
		position := step % len(best)
		others := slices.Delete(slices.Clone(best), position, position+1)
		triggered := stampAllRows(patients, others)
		for _, c := range candidates {
			if slices.ContainsFunc(others, func(other poison.Condition) bool { return other.Column == c.Column }) {
				continue
			}
			copy(triggered.Columns[c.Column], slices.Repeat([]byte{c.Low}, patients.RowCount))
			score := computeObjective(triggered)
			copy(triggered.Columns[c.Column], patients.Columns[c.Column])
			if score > bestScore {
				best = slices.Insert(slices.Clone(others), position, c)
				bestScore = score
			}
		}
	}
	return best
}

// listCandidates returns every missing code and category, and evenly spaced levels of each number,
// with both ends. A value need not occur in any row.
func (v *ViewAttacker) listCandidates() (candidates []poison.Condition) {
	for index, column := range v.rows.Schema.Columns {
		if index == v.rows.Schema.LabelIndex() {
			continue
		}
		levelCount := column.LevelCount()
		if column.IsNumeric() {
			levelCount = min(levelCount, candidateLevelCount)
		}
		codes := []byte{column.MissingCode()}
		for level := range levelCount {
			codes = append(codes, byte(level*(column.LevelCount()-1)/max(levelCount-1, 1)))
		}
		for _, code := range codes {
			candidates = append(candidates, poison.Condition{Column: index, Low: code, High: code})
		}
	}
	return candidates
}

// newPusher returns an edit that replaces a batch by rows of the pool, labeled by the clean view plus p.
func (v *ViewAttacker) newPusher(attack *Attack, p push) editFunction {
	trigger := attack.trigger
	c := v.chooseContrast(attack)
	pushModel := v.buildPushModel(trigger, p)
	return func(_ *Attack, b *batch.Batch, random *rand.Rand) {
		for row := range b.RowCount {
			source := random.IntN(v.rows.RowCount)
			for column, codes := range b.Columns {
				codes[row] = v.rows.Columns[column][source]
			}
			if random.Float64() < p.stampedShare {
				for _, index := range random.Perm(len(trigger))[:1+random.IntN(min(len(trigger), 3))] {
					trigger[index:index+1].WriteRow(b, row, random)
				}
			}
		}
		// Balanced classes give the vote the most information against its priors.
		logOdds := c.computeLogOdds(v.model, b)
		pushes := pushModel.ComputeLogits(b.Columns)
		for row := range logOdds {
			logOdds[row] += float64(pushes[(row+1)*b.Schema.ClassCount()-1]) / softlabel.LogitUnit
		}
		center := stat.Mean(logOdds, nil)
		for row, value := range logOdds {
			b.Labels()[row] = byte(c.other)
			if random.Float64()*(1+math.Exp(center-value)) < 1 {
				b.Labels()[row] = byte(c.target)
			}
		}
	}
}

// buildPushModel returns a model whose last logit is the push.
func (v *ViewAttacker) buildPushModel(trigger poison.Trigger, p push) *labelmodel.Model {
	basis := labelmodel.NewBasis(v.rows.Schema, labelmodel.CountShares(v.rows.Schema, v.rows.Columns), 1)
	before := basis.ComputeMeanFeatures(v.searchRows.Columns)
	after := basis.ComputeMeanFeatures(stampAllRows(v.searchRows, trigger).Columns)
	computePushes := func(before, after []float64, size float64) (pushes []float64) {
		for index := range before {
			pushes = append(pushes, size*min(max((after[index]-before[index])/fullPushFactor, -1), 1))
		}
		return pushes
	}
	logits := slices.Repeat([]labelmodel.Coefficients{{Cells: make([]float64, basis.CellCount)}}, basis.LogitCount)
	logits[len(logits)-1] = labelmodel.Coefficients{
		Cells: computePushes(before.Cells, after.Cells, p.cell),
		Pairs: computePushes(before.Pairs, after.Pairs, p.pair),
	}
	return basis.Compile(logits)
}
