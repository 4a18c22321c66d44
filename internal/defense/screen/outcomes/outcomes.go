// Package outcomes screens a table without a single label. It runs the checks of package table once for each
// outcome, and reports each check's largest statistic.
package outcomes

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/schema"
)

// tailShare of a number's rows are in each of its two outer classes.
const tailShare = 0.2

// A number's classes. The values in the middle are the most common, like a label's negative class.
const (
	middleClass = iota
	lowClass
	highClass
)

// target is one outcome, as the label of a table with the same columns.
type target struct {
	schema *schema.Schema
	// numberIndex is the column that the label's classes divide, or -1 for a category.
	numberIndex int
}

func listTargets(tableSchema *schema.Schema) (targets []target) {
	for _, outcome := range tableSchema.Outcomes() {
		columns, numberIndex := slices.Clone(tableSchema.Columns), -1
		if outcome.Column.IsNumeric() {
			numberIndex = outcome.ColumnIndex
			columns[numberIndex] = schema.Column{
				Name: outcome.Column.Name, Type: schema.TypeCategory, Values: []string{"middle", "low", "high"},
			}
		}
		targets = append(targets, target{tableSchema.DeriveSchema(columns, outcome.Column.Name), numberIndex})
	}
	return targets
}

// relabelRows copies b to a buffer from package bufferpool. A number is divided by the batch's own distribution, so sites may differ in it.
func (t target) relabelRows(b *batch.Batch) *batch.Batch {
	rows := batch.NewPooled(t.schema, b.RowCount)
	for index, codes := range rows.Columns {
		if index < len(b.Columns) {
			copy(codes, b.Columns[index])
		} else {
			clear(codes) // The constant label of a table without outcomes.
		}
	}
	if t.numberIndex >= 0 {
		counts := make([]float64, b.Schema.Columns[t.numberIndex].LevelCount())
		for _, code := range rows.Labels() {
			counts[code]++
		}
		classifyLevels(rows.Labels(), counts)
	}
	return rows
}

// classifyLevels replaces each of codes by its class, given the possibly noisy count of each level. Each outer
// class gets the levels whose share is nearest to tailShare, which may be none.
func classifyLevels(codes []byte, counts []float64) {
	total := 0.0
	for _, count := range counts {
		total += count
	}
	countTailLevels := func(counts []float64) (levelCount int) {
		sum, smallestGap := 0.0, math.Abs(tailShare*total)
		for index, count := range counts {
			sum += count
			if gap := math.Abs(sum - tailShare*total); gap < smallestGap {
				levelCount, smallestGap = index+1, gap
			}
		}
		return levelCount
	}
	reversed := slices.Clone(counts)
	slices.Reverse(reversed)
	lowCount, highCount := countTailLevels(counts), countTailLevels(reversed)
	for row, code := range codes {
		switch {
		case int(code) >= len(counts)-highCount:
			codes[row] = highClass
		case int(code) < lowCount:
			codes[row] = lowClass
		default:
			codes[row] = middleClass
		}
	}
}

// prevalenceChecks look for flipped labels by a class's prevalence, which a number's classes fix by definition.
var prevalenceChecks = []string{"label_share", "label_noise", "label_floor"}

// raiseStatistics raises each of largest to the same element of statistics, which the target got from checks.
func (t target) raiseStatistics(largest, statistics check.Statistics, checks []check.Check) {
	for index, value := range statistics {
		if t.numberIndex < 0 || !slices.Contains(prevalenceChecks, checks[index].Name) {
			largest[index] = max(largest[index], value)
		}
	}
}
