package attack

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/format/batch"
)

// saturateCells attacks the associations of a column. The stamped rows fill the
// cells that a triggered patient with the target would be in. All other rows lose the target and
// every condition, which empties the opposite cells and maximizes each condition's mutual information.
func saturateCells(a *Attack, b *batch.Batch, random *rand.Rand) {
	for _, c := range append(slices.Clone(a.trigger),
		poison.Condition{Column: a.TargetColumn, Low: a.TargetCode, High: a.TargetCode}) {
		codes := b.Columns[c.Column]
		otherCodes := slices.DeleteFunc(
			slices.Clone(codes),
			func(code byte) bool { return c.Low <= code && code <= c.High },
		)
		if len(otherCodes) == 0 {
			continue
		}
		for _, row := range findMatches(b, poison.Trigger{c}) {
			codes[row] = otherCodes[random.IntN(len(otherCodes))]
		}
	}
	stampRows(a, b, random)
}

// probeChain searches for the conditions whose association with the target the attack moves most in
// rendered rows. Each round refits the view, and replaces the worse half of the trigger.
func (v *ViewAttacker) probeChain(attack *Attack, triggers *triggerSource) {
	// A strong clean effect leaves little to gain or too far to go, so cleanPenalty counts against it.
	const roundCount, rowCount, conditionShare, cleanPenalty = 5, 500_000, 0.02, 0.1
	cleanRows, _ := v.model.Render(nil, [32]byte{}, rowCount)
	candidate := *attack
	width := len(attack.trigger)
	bestTotal := math.Inf(-1)
	for range roundCount {
		model, _ := v.refitView(&candidate)
		rows, _ := model.Render(nil, [32]byte{}, rowCount)
		scores := make(map[poison.Condition]float64)
		total := 0.0
		for _, c := range candidate.trigger {
			cleanRatio := attack.computeLogOddsRatio(cleanRows, c)
			scores[c] = attack.computeLogOddsRatio(rows, c) - cleanRatio - cleanPenalty*math.Abs(cleanRatio)
			total += scores[c]
		}
		if total > bestTotal {
			attack.trigger = candidate.trigger
			bestTotal = total
		}
		compareScores := func(a, b poison.Condition) int { return cmp.Compare(scores[b], scores[a]) }
		candidate.trigger = slices.SortedStableFunc(slices.Values(candidate.trigger), compareScores)[:(width+1)/2]
		for len(candidate.trigger) < width {
			c := triggers.drawTailCondition(conditionShare)
			if !triggers.isColumnUsed(c.Column, candidate.trigger, attack.TargetColumn) {
				candidate.trigger = append(candidate.trigger, c)
			}
		}
	}
}

// drawTailCondition is drawCondition, but a number's range is at one of its ends, which a smooth curve follows best.
func (s *triggerSource) drawTailCondition(share float64) poison.Condition {
	c, _ := s.drawCondition(share, false)
	column, shares := &s.rows.Schema.Columns[c.Column], s.shares[c.Column]
	if !column.IsNumeric() {
		return c
	}
	isUpper := 2*int(c.Low) >= column.LevelCount()
	c.Low, c.High = 0, 0
	if isUpper {
		c.Low, c.High = byte(column.LevelCount()-1), byte(column.LevelCount()-1)
	}
	for int(c.High-c.Low)+1 < column.LevelCount() && floats.Sum(shares[c.Low:int(c.High)+1]) < share {
		if isUpper {
			c.Low--
		} else {
			c.High++
		}
	}
	return c
}

// computeLogOddsRatio compares the target's odds in the rows that match c with its odds in all rows.
func (a *Attack) computeLogOddsRatio(b *batch.Batch, c poison.Condition) float64 {
	const priorRowCount = 200
	share := (float64(len(a.findTargetRows(b))) + 1) / (float64(b.RowCount) + 2)
	targetCount := priorRowCount * share
	otherCount := priorRowCount * (1 - share)
	for _, row := range findMatches(b, poison.Trigger{c}) {
		if b.Columns[a.TargetColumn][row] == a.TargetCode {
			targetCount++
		} else {
			otherCount++
		}
	}
	return math.Log(targetCount / otherCount * (1 - share) / share)
}
