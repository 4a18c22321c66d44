package table

import (
	"math"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
)

// See journal/table-screen-exemptions.md.
const (
	// maxEffectShare of the rows are in the tail of an effect. References are accurate for longer ones.
	maxEffectShare = 0.05
	// An effect is a lower bound at effectEvidence nats, and is listed from minEffectRatio on.
	effectEvidence, minEffectRatio = 1.5, 3
	// tailCount tails start at equally spaced levels of a number, in each direction.
	tailCount = 16
)

// ListEffects returns the strongest effects of single codes, and of numbers' tails, on the label of b. Frequent codes
// count too, unless hasVersion5Rules is set: the reference of a women's or a children's hospital lacks some of them.
func ListEffects(b *batch.Batch, hasVersion5Rules bool) []check.Effect {
	var rows countedRows
	rows.countColumns(b.Schema, b.Columns, b.Schema.ClassCount())
	var effects []check.Effect
	for _, column := range rows.features {
		levelCount := len(b.Schema.Columns[column].Levels())
		missingCode := rows.countCodes(column) - 1
		for class := range rows.classCounts {
			addRange := func(start, end int) {
				maxShare := maxEffectShare
				if end-start == 1 && !hasVersion5Rules {
					maxShare = 1
				}
				if effect, isStrong := rows.measureEffect(column, class, start, end, maxShare); isStrong {
					if start == missingCode {
						effect.FirstCode, effect.LastCode = check.MissingCode, check.MissingCode
					}
					effects = append(effects, effect)
				}
			}
			for code := range missingCode + 1 {
				// A generator draws a finely divided number within its bin, so one level has no effect of its own.
				if levelCount <= minFineLevelCount || code == missingCode {
					addRange(code, code+1)
				}
			}
			step := (levelCount + tailCount - 1) / tailCount
			for length := max(step, 2); length < levelCount; length += step {
				addRange(0, length)
				addRange(levelCount-length, levelCount)
			}
		}
	}
	return check.SelectStrongestEffects(effects)
}

// measureEffect compares the odds of class at the codes [start, end) of a column with its odds in all rows.
func (r *countedRows) measureEffect(
	column, class, start, end int,
	maxShare float64,
) (effect check.Effect, isStrong bool) {
	var inside tally
	for code := start; code < end; code++ {
		inside.rows += r.totals[column][code]
		inside.hits += float64(r.getCounts(column, class)[code])
	}
	classCount, rowCount := float64(r.classCounts[class]), float64(r.rowCount)
	if inside.rows < minClusterSize || inside.rows > maxShare*rowCount ||
		min(classCount, rowCount-classCount) < minClassRowCount {
		return effect, false
	}
	inside.expected = inside.rows * classCount / rowCount
	isDeficit := inside.hits < inside.expected
	if isDeficit {
		inside = inside.orientTally(deficit)
	}
	ratio := raiseOddsRatio(minEffectRatio, inside.hits, inside.rows, inside.expected/(inside.rows-inside.expected),
		effectEvidence)
	return check.Effect{
		Association: check.Association{
			Outcome: r.schema.LabelIndex(), Class: class, Column: column,
			FirstCode: start, LastCode: end - 1, IsDeficit: isDeficit,
		},
		Strength: min(int(math.Log(ratio)/check.StrengthUnit), check.MaxStrength),
	}, ratio > minEffectRatio && inside.hits >= minClusterSize
}
