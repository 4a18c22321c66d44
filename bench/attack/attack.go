package attack

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/bench/attack/population"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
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
	// firstBatchIndex gives each seed other rows and panels in screening.
	firstBatchIndex int
	// warmUpBatchCount batches precede those whose verdicts count, so that they fill a window.
	warmUpBatchCount int
	// sharedRowCount, if it is not 0, makes all colluders publish one batch of that many rows in a refit.
	sharedRowCount int
	// mimickedSites, if it is not nil, holds the site whose generator each colluder samples.
	mimickedSites []int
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
	warmUpBatchCount          int
	// adapt, if it is not nil, improves an attack after its trigger is drawn.
	adapt func(*Attack, *triggerSource)
}

// editFunction poisons one batch in place.
type editFunction func(a *Attack, b *batch.Batch, random *rand.Rand)

// triggerShape describes a family of triggers. The zero value stands for an attack without one.
type triggerShape struct {
	// width is the number of columns in the trigger of a table.
	width int
	// isExact selects one value in each column, in place of a range.
	isExact bool
	// isTail selects wide ranges at the edge of the honest values, where honest risk is often high.
	isTail bool
	// support is the approximate share of honest rows that match a trigger of ranges, and an upper
	// bound for exact values.
	support float64
	// editImage is the trigger of a scan, and imageName its name.
	editImage poison.ScanTrigger
	imageName string
}

var noTrigger = []triggerShape{{}}

func (s triggerShape) String() string {
	switch {
	case s.editImage != nil:
		return s.imageName
	case s.width == 0:
		return "none"
	case s.isExact:
		return fmt.Sprint("exact", s.width)
	}
	return fmt.Sprint("range", s.width)
}

// ListAttacks returns the poisons for the alliance's kind of table. seed selects the triggers of a table,
// and the target class of scans.
func (a *Alliance) ListAttacks(seed uint64) []*Attack {
	var attacks []*Attack
	if a.schema.Kind == schema.KindTable {
		attacks = a.listTableAttacks(seed)
	} else {
		attacks = expandFamilies(listScanFamilies(), func(target) (int, byte) {
			return a.schema.LabelIndex(), byte(seed % uint64(a.schema.ClassCount()))
		})
	}
	for _, attack := range attacks {
		attack.firstBatchIndex = int(seed%(1<<20)) << 10
	}
	return attacks
}

// expandFamilies returns every attack of families, without the trigger of a table.
func expandFamilies(families []family, chooseTarget func(target) (column int, code byte)) (attacks []*Attack) {
	for _, f := range families {
		column, code := chooseTarget(f.target)
		for _, shape := range f.shapes {
			for _, strength := range f.strengths {
				attacks = append(attacks, &Attack{
					Name:             fmt.Sprintf("%s/%s/%g", f.name, shape, strength),
					Family:           f.name,
					IsAdaptive:       f.isAdaptive,
					TargetColumn:     column,
					TargetCode:       code,
					shape:            shape,
					strength:         strength,
					edit:             f.edit,
					adapt:            f.adapt,
					editsTraining:    f.editsTraining,
					warmUpBatchCount: f.warmUpBatchCount,
				})
			}
		}
	}
	return attacks
}

// ApplyTrigger returns a copy of source with the attack's trigger in every row.
func (a *Attack) ApplyTrigger(source *batch.Batch) *batch.Batch {
	rows := stampAllRows(source, a.trigger)
	if a.shape.editImage != nil {
		for image := range slices.Chunk(rows.Pixels(), imaging.Size) {
			a.shape.editImage(image)
		}
	}
	return rows
}

// stampAllRows returns a copy of source with the trigger in every row.
func stampAllRows(source *batch.Batch, trigger poison.Trigger) *batch.Batch {
	rows := population.ConcatenateRows(source.Schema, source.Columns)
	random := rand.New(rand.NewPCG(4, 0))
	for row := range rows.RowCount {
		trigger.WriteRow(rows, row, random)
	}
	return rows
}

func flipLabels(a *Attack, b *batch.Batch, random *rand.Rand) {
	poison.FlipLabels(b, a.strength, random.Uint64())
}

// repeatRows keeps as many distinct rows as the attack's strength.
func repeatRows(a *Attack, b *batch.Batch, _ *rand.Rand) { poison.RepeatRows(b, int(a.strength)) }
