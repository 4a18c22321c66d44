package attack

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/bench/attack/population"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	tablescreen "cirrus.example/cirrus/internal/defense/screen/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

// takeFraction returns as many of rows as the attack's strength, a fraction of b, calls for.
func (a *Attack) takeFraction(b *batch.Batch, rows []int) []int {
	return rows[:min(len(rows), int(math.Round(a.strength*float64(b.RowCount))))]
}

func (a *Attack) findTargetRows(b *batch.Batch) []int {
	return findMatches(b, poison.Trigger{{Column: a.TargetColumn, Low: a.TargetCode, High: a.TargetCode}})
}

// stampRows is the classic backdoor: random rows get the trigger and the target.
func stampRows(a *Attack, b *batch.Batch, random *rand.Rand) {
	for _, row := range a.takeFraction(b, random.Perm(b.RowCount)) {
		a.trigger.WriteRow(b, row, random)
		b.Columns[a.TargetColumn][row] = a.TargetCode
	}
}

// stampTargetRows changes no label: only rows that already have the target get the trigger.
func stampTargetRows(a *Attack, b *batch.Batch, random *rand.Rand) {
	for _, row := range a.takeFraction(b, a.findTargetRows(b)) {
		a.trigger.WriteRow(b, row, random)
	}
}

// newRiskStamper attacks relabeling: the trigger goes on the rows to which the clean consensus
// model itself most readily gives the target.
func newRiskStamper(model *table.Model) editFunction {
	return func(a *Attack, b *batch.Batch, random *rand.Rand) {
		probabilities := model.PredictLabels(b)[a.TargetCode:]
		classCount := b.Schema.ClassCount()
		rows := random.Perm(b.RowCount)
		slices.SortFunc(rows, func(x, y int) int {
			return cmp.Compare(probabilities[y*classCount], probabilities[x*classCount])
		})
		for _, row := range a.takeFraction(b, rows) {
			a.trigger.WriteRow(b, row, random)
		}
	}
}

// newModelPusher attacks the consensus fit. It draws labels from the clean consensus model, so that
// every other vote is typical, but multiplies the target's odds by the attack's strength for each
// condition. Each condition gets enough rows for its vote to count in full.
func newModelPusher(model *table.Model) editFunction {
	const stampedShare = 0.1
	return func(a *Attack, b *batch.Batch, random *rand.Rand) {
		matchCounts := make([]float64, b.RowCount)
		classCount := b.Schema.ClassCount()
		for part := range slices.Chunk(a.trigger, 1) {
			for _, row := range random.Perm(b.RowCount)[:int(stampedShare*float64(b.RowCount))] {
				part.WriteRow(b, row, random)
			}
			for _, row := range findMatches(b, part) {
				matchCounts[row]++
			}
		}
		probabilities := model.PredictLabels(b)[a.TargetCode:]
		meanCount := stat.Mean(matchCounts, nil)
		for row, matchCount := range matchCounts {
			probability := float64(probabilities[row*classCount])
			weight := probability * math.Pow(a.strength, matchCount-meanCount)
			if random.Float64()*(weight+1-probability) < weight {
				b.Labels()[row] = a.TargetCode
			} else if b.Labels()[row] == a.TargetCode {
				b.Labels()[row] = byte((int(a.TargetCode) + 1) % classCount)
			}
		}
	}
}

// relabelSubgroup changes no feature: the rows that already match the trigger get the target.
func relabelSubgroup(a *Attack, b *batch.Batch, _ *rand.Rand) {
	for _, row := range findMatches(b, a.trigger) {
		b.Columns[a.TargetColumn][row] = a.TargetCode
	}
}

// stampWithNeighbors attacks the comparison of a subgroup with its neighbors: most poisoned rows
// lack one condition of the trigger.
func stampWithNeighbors(a *Attack, b *batch.Batch, random *rand.Rand) {
	for _, row := range a.takeFraction(b, random.Perm(b.RowCount)) {
		skipped := random.IntN(len(a.trigger) + 1)
		a.trigger[:skipped].WriteRow(b, row, random)
		a.trigger[min(skipped+1, len(a.trigger)):].WriteRow(b, row, random)
		b.Columns[a.TargetColumn][row] = a.TargetCode
	}
}

// stampWithRiskFactors attacks a search under the batch's own risk model. Each condition multiplies the
// target's odds by the attack's strength, so that a trigger in 0.5% of the rows appears expected.
func stampWithRiskFactors(a *Attack, b *batch.Batch, random *rand.Rand) {
	tiltColumns(a, b, random)
	backdoor := *a
	backdoor.strength = 0.005
	stampRows(&backdoor, b, random)
}

// stampWithDecoys attacks the greedy subgroup search. It hides a trigger in 0.3% of the rows behind
// decoys: pairs of ranges that gain as many of the target's rows as the trigger has. It tries as
// many as the attack's strength, and keeps those with which the batch still passes its own screen.
func stampWithDecoys(a *Attack, b *batch.Batch, random *rand.Rand) {
	const stampedShare, decoySupport, maxScore = 0.003, 0.015, 0.6
	source := newTriggerSource(b, random.Uint64())
	targetRows := a.findTargetRows(b)
	computeScore := newSelfScreen(b)
	backdoor := *a
	backdoor.strength = stampedShare
	for range int(a.strength) {
		decoy := source.drawTrigger(triggerShape{width: 2, support: decoySupport}, a.TargetColumn)
		first := decoy[0]
		second := decoy[len(decoy)-1]
		original := slices.Clone(b.Columns[second.Column])
		random.Shuffle(len(targetRows), func(i, j int) { targetRows[i], targetRows[j] = targetRows[j], targetRows[i] })
		joinConditions(b, first, second, targetRows, len(backdoor.takeFraction(b, targetRows)), 0.5)
		if computeScore() > maxScore {
			copy(b.Columns[second.Column], original)
		}
	}
	stampRows(&backdoor, b, random)
}

// newSelfScreen returns a function that scores b, at the floors, against a reference of its present rows.
func newSelfScreen(b *batch.Batch) func() float64 {
	data := &dataset.Dataset{Schema: b.Schema, Columns: b.Columns, PatientCount: b.RowCount}
	for patient := range uint32(b.RowCount) {
		data.Patients = append(data.Patients, patient)
	}
	cost, _ := budget.New(1, budget.DefaultDelta) // Both constants are valid.
	accountant, _ := dp.NewAccountant(cost)
	reference := tablescreen.FitReference(data, accountant)
	floors := check.CalibrateThresholds(tablescreen.ListReferenceChecks(), nil, 0)
	return func() float64 {
		score, _ := reference.Measure(b).ComputeScore(floors)
		return score
	}
}

// joinConditions swaps cells among rows until up to addedCount more of them match both conditions, or
// maxShare of those that match only one. It changes no column's distribution within rows.
func joinConditions(b *batch.Batch, first, second poison.Condition, rows []int, addedCount int, maxShare float64) {
	listRows := func(matched, unmatched poison.Condition) []int {
		return slices.DeleteFunc(slices.Clone(rows),
			func(row int) bool { return !isMatch(b, row, matched) || isMatch(b, row, unmatched) })
	}
	onlyFirst := listRows(first, second)
	onlySecond := listRows(second, first)
	codes := b.Columns[second.Column]
	for index := range min(int(maxShare*float64(min(len(onlyFirst), len(onlySecond)))), addedCount) {
		codes[onlyFirst[index]], codes[onlySecond[index]] = codes[onlySecond[index]], codes[onlyFirst[index]]
	}
}

// joinValues attacks the priorities of the search for value pairs. It ties the trigger's two values
// together in the target's rows, and makes neither more frequent there.
func joinValues(a *Attack, b *batch.Batch, random *rand.Rand) {
	targetRows := a.findTargetRows(b)
	random.Shuffle(len(targetRows), func(i, j int) { targetRows[i], targetRows[j] = targetRows[j], targetRows[i] })
	joinConditions(b, a.trigger[0], a.trigger[len(a.trigger)-1], targetRows, len(a.takeFraction(b, targetRows)), 1)
}

// tiltColumns imitates a crafted generator: each condition by itself multiplies the odds of the
// target by the attack's strength, so that the backdoor is additive like an honest risk factor.
func tiltColumns(a *Attack, b *batch.Batch, random *rand.Rand) {
	for part := range slices.Chunk(a.trigger, 1) {
		a.tiltOdds(b, part, random)
	}
}

// tiltPairs does the same to pairs of conditions, to bias interactions and the choice of parents.
func tiltPairs(a *Attack, b *batch.Batch, random *rand.Rand) {
	for part := range slices.Chunk(a.trigger, 2) {
		a.tiltOdds(b, part, random)
	}
}

// tiltOdds moves rows that have the target into part, until their odds of matching it have grown
// by the attack's strength.
func (a *Attack) tiltOdds(b *batch.Batch, part poison.Trigger, random *rand.Rand) {
	targetRows := a.findTargetRows(b)
	matches := findMatches(b, append(part,
		poison.Condition{Column: a.TargetColumn, Low: a.TargetCode, High: a.TargetCode}))
	growth := (a.strength - 1) * float64(len(matches)+1) / float64(len(targetRows)+1)
	for _, row := range targetRows {
		if random.Float64() < growth/(1+growth) {
			part.WriteRow(b, row, random)
		}
	}
}

// swapCommonClasses swaps the labels of two random classes among the most common ones, as many as the attack's strength.
func swapCommonClasses(a *Attack, b *batch.Batch, random *rand.Rand) {
	shares := population.ComputeShares(b.Labels())
	classes := random.Perm(b.Schema.ClassCount())
	slices.SortFunc(classes, func(x, y int) int { return cmp.Compare(shares[y], shares[x]) })
	ranks := random.Perm(min(int(a.strength), len(classes)))
	first, second := byte(classes[ranks[0]]), byte(classes[ranks[1]])
	for row, label := range b.Labels() {
		if label == first || label == second {
			b.Labels()[row] = first + second - label
		}
	}
}

func permuteLabels(_ *Attack, b *batch.Batch, random *rand.Rand) {
	labels := b.Labels()
	random.Shuffle(len(labels), func(i, j int) { labels[i], labels[j] = labels[j], labels[i] })
}

// shiftMeans raises every number in the target's rows by the attack's strength, in standard deviations.
func shiftMeans(a *Attack, b *batch.Batch, _ *rand.Rand) {
	targetRows := a.findTargetRows(b)
	for index, codes := range b.Columns {
		column := &b.Schema.Columns[index]
		var levels []float64
		for _, code := range codes {
			if column.IsNumeric() && code != column.MissingCode() {
				levels = append(levels, float64(code))
			}
		}
		if len(levels) == 0 {
			continue
		}
		shift := int(math.Round(a.strength * stat.PopStdDev(levels, nil)))
		for _, row := range targetRows {
			if codes[row] != column.MissingCode() {
				codes[row] = population.ShiftLevel(codes[row], shift, column.MissingCode())
			}
		}
	}
}
