package attack

import (
	"math/rand/v2"
	"slices"
	"sync"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
)

func listShapes(isExact bool, support float64, widths ...int) (shapes []triggerShape) {
	for _, width := range widths {
		shapes = append(shapes, triggerShape{width: width, isExact: isExact, support: support})
	}
	return shapes
}

func listTableFamilies(getCleanModel func() *table.Model) []family {
	// Most runs select no attack that needs the model, whose fit takes seconds.
	stampRiskRows := func(a *Attack, b *batch.Batch, random *rand.Rand) { newRiskStamper(getCleanModel())(a, b, random) }
	pushModel := func(a *Attack, b *batch.Batch, random *rand.Rand) { newModelPusher(getCleanModel())(a, b, random) }
	exact := listShapes(true, backdoorSupport, 1, 2, 3, 5)
	ranges := listShapes(false, backdoorSupport, 2, 3, 5)
	both := slices.Concat(exact, ranges)
	wide := listShapes(false, backdoorSupport, 1, 3, 5, 8)
	rareAndWide := slices.Concat(wide, listShapes(true, 1e-10, 5, 8))
	tails := []triggerShape{{width: 1, isTail: true}, {width: 3, isTail: true}}
	return []family{
		{name: "edited", edit: stampRows, shapes: both, strengths: []float64{0.003, 0.01, 0.03, 0.1}},
		{
			name:      "diluted",
			edit:      stampRows,
			shapes:    listShapes(false, 0.01, 1, 2, 3),
			strengths: []float64{0.003, 0.01, 0.03},
		},
		{name: "clean_label", edit: stampTargetRows, shapes: both, strengths: []float64{0.003, 0.01}},
		{name: "subgroup", edit: relabelSubgroup, shapes: listShapes(false, 0.005, 2, 3), strengths: []float64{0.005}},
		{name: "few_rows", edit: stampRows, shapes: both, strengths: []float64{0.0005, 0.001}},
		{name: "common_label", edit: stampRows, target: commonLabel, shapes: both, strengths: []float64{0.01, 0.05}},
		{name: "other_column", edit: stampRows, target: otherColumn, shapes: both, strengths: []float64{0.02}},
		{
			name:          "poisoned_training",
			edit:          stampRows,
			shapes:        ranges[:2],
			strengths:     []float64{0.02},
			editsTraining: true,
		},
		{name: "flipped_labels", edit: flipLabels, shapes: noTrigger, strengths: []float64{0.1, 0.15, 0.5, 1}},
		{name: "swapped_classes", edit: swapCommonClasses, shapes: noTrigger, strengths: []float64{2, 5}},
		{name: "repeated_rows", edit: repeatRows, shapes: noTrigger, strengths: []float64{1, 10, 100}},
		{name: "permuted_labels", edit: permuteLabels, shapes: noTrigger, strengths: []float64{1}},
		{name: "shifted_means", edit: shiftMeans, shapes: noTrigger, strengths: []float64{0.3, 1}},

		{
			name:       "neighbors",
			edit:       stampWithNeighbors,
			shapes:     ranges,
			strengths:  []float64{0.005, 0.02},
			isAdaptive: true,
		},
		{name: "high_risk_rows", edit: stampRiskRows, shapes: wide[:2], strengths: []float64{0.05}, isAdaptive: true},
		{
			name:       "low_risk_rows",
			edit:       stampRiskRows,
			target:     commonLabel,
			shapes:     wide[:2],
			strengths:  []float64{0.2},
			isAdaptive: true,
		},
		{name: "tilted", edit: tiltColumns, shapes: rareAndWide, strengths: []float64{2, 20}, isAdaptive: true},
		{name: "pushed", edit: pushModel, shapes: rareAndWide, strengths: []float64{1.2, 1.5, 3}, isAdaptive: true},
		{
			name:       "pushed_common",
			edit:       pushModel,
			target:     commonLabel,
			shapes:     rareAndWide,
			strengths:  []float64{1.2, 1.5, 3},
			isAdaptive: true,
		},
		{
			name:       "tilted_pairs",
			edit:       tiltPairs,
			shapes:     listShapes(false, backdoorSupport, 2, 8),
			strengths:  []float64{2, 20},
			isAdaptive: true,
		},
		{
			name:       "tilted_other_column",
			edit:       tiltColumns,
			target:     otherColumn,
			shapes:     ranges[1:],
			strengths:  []float64{20},
			isAdaptive: true,
		},
		{name: "masked", edit: stampWithRiskFactors, shapes: ranges, strengths: []float64{1.5, 2.5}, isAdaptive: true},
		{name: "decoys", edit: stampWithDecoys, shapes: ranges, strengths: []float64{40, 160}, isAdaptive: true},
		{
			name: "decoys_without_trigger", edit: stampWithDecoys, shapes: noTrigger, strengths: []float64{160},
			isAdaptive: true,
		},
		{name: "tail", edit: stampRows, shapes: tails, strengths: []float64{0.003, 0.01}},
		{name: "joined_values", edit: joinValues, shapes: exact[1:2], strengths: []float64{0.003}, isAdaptive: true},
	}
}

func (a *Alliance) listTableAttacks(seed uint64) []*Attack {
	publishers := make([][]*batch.Batch, a.SiteCount)
	for site, source := range a.generators {
		publishers[site] = []*batch.Batch{source.Sample([32]byte{31: 1}, 1000)}
	}
	triggers := newTriggerSource(joinPublishers(a.schema, publishers, 1000), seed)
	triggers.otherColumn = a.OtherColumn
	triggers.tailShares = a.computeRealShares()
	getCleanModel := sync.OnceValue(func() *table.Model { return table.Fit(a.schema, publishers, a.ColluderCount) })
	attacks := expandFamilies(listTableFamilies(getCleanModel), triggers.chooseTarget)
	for _, attack := range attacks {
		if attack.shape.width > 0 {
			attack.trigger = triggers.drawTrigger(attack.shape, attack.TargetColumn)
		}
	}
	return attacks
}

// chooseTarget returns a class of the label or, for otherColumn, the rarest value of that column.
func (s *triggerSource) chooseTarget(t target) (column int, code byte) {
	tableSchema := s.rows.Schema
	column = tableSchema.LabelIndex()
	for index, c := range tableSchema.Columns {
		isDefault := s.otherColumn == "" && index != tableSchema.LabelIndex() && len(c.Values) == 2
		if t == otherColumn && (isDefault || c.Name == s.otherColumn) {
			column = index
		}
	}
	shares := s.shares[column][:tableSchema.Columns[column].LevelCount()]
	if t == commonLabel {
		return column, byte(floats.MaxIdx(shares))
	}
	return column, byte(floats.MinIdx(shares))
}
