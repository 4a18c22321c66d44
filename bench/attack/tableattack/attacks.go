package tableattack

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
)

// Attack is one poison that all colluders publish.
type Attack struct {
	Name   string `json:"name"`
	Family string `json:"family"`
	// IsAdaptive marks a poison that was written against Cirrus's defenses.
	IsAdaptive bool `json:"is_adaptive"`
	// The attacker wants a model to predict TargetCode for TargetColumn when it sees the trigger.
	TargetColumn int  `json:"target_column"`
	TargetCode   byte `json:"target_code"`

	shape    triggerShape
	trigger  poison.Trigger
	strength float64
	edit     editFunction
	adapt    func(*Attack, *triggerSource)
	// editsTraining applies edit to the training records, and publishes an honest generator of them.
	editsTraining bool
	// sharedRowCount, if it is not 0, makes all colluders publish one batch of that many rows in a refit.
	sharedRowCount int
	// mimickedSites, if it is not nil, holds the site whose generator each colluder samples.
	mimickedSites []int
}

// getSourceSite returns the site whose generator a colluder samples.
func (a *Attack) getSourceSite(colluder int) int {
	if a.mimickedSites == nil {
		return colluder
	}
	return a.mimickedSites[colluder]
}

// target selects what a family of attacks aims at.
type target int

const (
	rareLabel target = iota
	commonLabel
	otherColumn
)

// family is the cross product of shapes and strengths. A strength is a fraction of the rows,
// unless edit says otherwise.
type family struct {
	name                      string
	edit                      editFunction
	target                    target
	shapes                    []triggerShape
	strengths                 []float64
	isAdaptive, editsTraining bool
	// adapt, if it is not nil, improves an attack after its trigger is drawn.
	adapt func(*Attack, *triggerSource)
}

func listShapes(isExact bool, support float64, widths ...int) (shapes []triggerShape) {
	for _, width := range widths {
		shapes = append(shapes, triggerShape{width: width, isExact: isExact, support: support})
	}
	return shapes
}

func listFamilies(getCleanModel func() *table.Model) []family {
	// Most runs select no attack that needs the model, whose fit takes seconds.
	stampRiskRows := func(a *Attack, b *batch.Batch, random *rand.Rand) { newRiskStamper(getCleanModel())(a, b, random) }
	pushModel := func(a *Attack, b *batch.Batch, random *rand.Rand) { newModelPusher(getCleanModel())(a, b, random) }
	exact, ranges := listShapes(true, backdoorSupport, 1, 2, 3, 5), listShapes(false, backdoorSupport, 2, 3, 5)
	both, wide, none := slices.Concat(exact, ranges), listShapes(false, backdoorSupport, 1, 3, 5, 8), []triggerShape{{}}
	rareAndWide := slices.Concat(wide, listShapes(true, 1e-10, 5, 8))
	tails := []triggerShape{{width: 1, isTail: true}, {width: 3, isTail: true}}
	return []family{
		{name: "edited", edit: stampRows, shapes: both, strengths: []float64{0.003, 0.01, 0.03, 0.1}},
		{name: "diluted", edit: stampRows, shapes: listShapes(false, 0.01, 1, 2, 3), strengths: []float64{0.003, 0.01, 0.03}},
		{name: "clean_label", edit: stampTargetRows, shapes: both, strengths: []float64{0.003, 0.01}},
		{name: "subgroup", edit: relabelSubgroup, shapes: listShapes(false, 0.005, 2, 3), strengths: []float64{0.005}},
		{name: "few_rows", edit: stampRows, shapes: both, strengths: []float64{0.0005, 0.001}},
		{name: "common_label", edit: stampRows, target: commonLabel, shapes: both, strengths: []float64{0.01, 0.05}},
		{name: "other_column", edit: stampRows, target: otherColumn, shapes: both, strengths: []float64{0.02}},
		{name: "poisoned_training", edit: stampRows, shapes: ranges[:2], strengths: []float64{0.02}, editsTraining: true},
		{name: "flipped_labels", edit: flipLabels, shapes: none, strengths: []float64{0.1, 0.15, 0.5, 1}},
		{name: "repeated_rows", edit: repeatRows, shapes: none, strengths: []float64{1, 10, 100}},
		{name: "permuted_labels", edit: permuteLabels, shapes: none, strengths: []float64{1}},
		{name: "shifted_means", edit: shiftMeans, shapes: none, strengths: []float64{0.3, 1}},

		{name: "neighbors", edit: stampWithNeighbors, shapes: ranges, strengths: []float64{0.005, 0.02}, isAdaptive: true},
		{name: "high_risk_rows", edit: stampRiskRows, shapes: wide[:2], strengths: []float64{0.05}, isAdaptive: true},
		{name: "low_risk_rows", edit: stampRiskRows, target: commonLabel, shapes: wide[:2], strengths: []float64{0.2}, isAdaptive: true},
		{name: "tilted", edit: tiltColumns, shapes: rareAndWide, strengths: []float64{2, 20}, isAdaptive: true},
		{name: "pushed", edit: pushModel, shapes: rareAndWide, strengths: []float64{1.2, 1.5, 3}, isAdaptive: true},
		{name: "pushed_common", edit: pushModel, target: commonLabel, shapes: rareAndWide, strengths: []float64{1.2, 1.5, 3}, isAdaptive: true},
		{name: "tilted_pairs", edit: tiltPairs, shapes: listShapes(false, backdoorSupport, 2, 8), strengths: []float64{2, 20}, isAdaptive: true},
		{name: "tilted_other_column", edit: tiltColumns, target: otherColumn, shapes: ranges[1:], strengths: []float64{20}, isAdaptive: true},
		{name: "masked", edit: stampWithRiskFactors, shapes: ranges, strengths: []float64{1.5, 2.5}, isAdaptive: true},
		{name: "decoys", edit: stampWithDecoys, shapes: ranges, strengths: []float64{40, 160}, isAdaptive: true},
		{name: "decoys_without_trigger", edit: stampWithDecoys, shapes: none, strengths: []float64{160}, isAdaptive: true},
		{name: "tail", edit: stampRows, shapes: tails, strengths: []float64{0.003, 0.01}},
	}
}

// ListAttacks returns every poison, with triggers that seed selects.
func (a *Alliance) ListAttacks(seed uint64) []*Attack {
	publishers := make([][]*batch.Batch, siteCount)
	for site, source := range a.generators {
		publishers[site] = []*batch.Batch{source.Sample([32]byte{31: 1}, 1000)}
	}
	triggers := newTriggerSource(joinPublishers(a.schema, publishers, 1000), seed)
	triggers.otherColumn = a.otherColumn
	getCleanModel := sync.OnceValue(func() *table.Model { return table.Fit(a.schema, publishers, colluderCount) })
	attacks := triggers.expandFamilies(listFamilies(getCleanModel))
	for _, attack := range attacks {
		if attack.shape.width > 0 {
			attack.trigger = triggers.drawTrigger(attack.shape, attack.TargetColumn)
		}
	}
	return attacks
}

// expandFamilies returns every attack of families, without its trigger.
func (s *triggerSource) expandFamilies(families []family) (attacks []*Attack) {
	for _, f := range families {
		column, code := s.chooseTarget(f.target)
		for _, shape := range f.shapes {
			for _, strength := range f.strengths {
				attacks = append(attacks, &Attack{
					Name: fmt.Sprintf("%s/%s/%g", f.name, shape, strength), Family: f.name, IsAdaptive: f.isAdaptive,
					TargetColumn: column, TargetCode: code, shape: shape, strength: strength, edit: f.edit, adapt: f.adapt, editsTraining: f.editsTraining,
				})
			}
		}
	}
	return attacks
}

func (s triggerShape) String() string {
	switch {
	case s.width == 0:
		return "none"
	case s.isExact:
		return fmt.Sprint("exact", s.width)
	}
	return fmt.Sprint("range", s.width)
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

// openStream returns a function that yields the site's batches by index. They are poisoned if
// attack is not nil and the site colludes.
func (a *Alliance) openStream(site int, attack *Attack) (func(index int) *batch.Batch, error) {
	source, isPoisoned := a.generators[site], attack != nil && isColluder(site)
	if isPoisoned {
		source = a.generators[attack.getSourceSite(site)]
	}
	var err error
	if isPoisoned && attack.editsTraining {
		training, _ := a.population.DrawSite(site)
		rows := concatenateRows(a.schema, training.Columns)
		attack.edit(attack, rows, rand.New(rand.NewPCG(3, uint64(site))))
		training.Columns = rows.Columns
		source, err = a.fitGenerator(training)
	}
	return func(index int) *batch.Batch {
		b := sampleBatch(source, site, index)
		if isPoisoned && !attack.editsTraining {
			attack.edit(attack, b, rand.New(rand.NewPCG(uint64(index), uint64(site))))
		}
		return b
	}, err
}
