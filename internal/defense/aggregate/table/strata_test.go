package table

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

var vitalsSchema = schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: died, columns: [
  {name: died, type: category, values: [n, y]}, {name: age, type: integer, min: 0, max: 99},
  {name: pulse, type: integer, min: 0, max: 199}, {name: drug, type: category, values: [n, y]},
  {name: weight, type: integer, min: 0, max: 149}]}`)

const pulseColumn, drugColumn, weightColumn = 2, 3, 4

// population defines the rows of one publisher of vitalsSchema.
type population struct {
	minAge, maxAge        int
	meanPulse, meanWeight float64
	// drugEffect is in log odds, and rises by drugAgeEffect from the middle age to maxAge.
	drugEffect, drugAgeEffect float64
	// editRow may be nil.
	editRow func(row []byte, random *rand.Rand)
}

var (
	adults   = population{minAge: adultAge, maxAge: 79, meanPulse: 78, meanWeight: 80, drugEffect: -0.7}
	children = population{maxAge: adultAge - 1, meanPulse: 102, meanWeight: 30, drugEffect: 1}
)

func (p population) withEdit(editRow func(row []byte, random *rand.Rand)) population {
	p.editRow = editRow
	return p
}

// withMissingCells leaves missingShare of the cells of each of columns empty.
func (p population) withMissingCells(missingShare float64, columns ...int) population {
	return p.withEdit(func(row []byte, random *rand.Rand) {
		for _, column := range columns {
			if random.Float64() < missingShare {
				row[column] = vitalsSchema.Columns[column].MissingCode()
			}
		}
	})
}

func (p population) drawRows(random *rand.Rand) *batch.Batch {
	rows := batch.New(vitalsSchema, 10_000)
	for index := range rows.RowCount {
		position, drug := random.Float64(), random.IntN(2)
		logit := -1 + float64(drug)*(p.drugEffect+p.drugAgeEffect*(2*position-1))
		row := []byte{
			byte(random.Float64() + 1/(1+math.Exp(-logit))),
			byte(p.minAge + int(position*float64(p.maxAge-p.minAge+1))),
			byte(clampValue(p.meanPulse+12*random.NormFloat64(), 0, 199)),
			byte(drug),
			byte(clampValue(p.meanWeight+8*random.NormFloat64(), 0, 149)),
		}
		if p.editRow != nil {
			p.editRow(row, random)
		}
		for column, code := range row {
			rows.Columns[column][index] = code
		}
	}
	return rows
}

// fitPopulations gives each of unusual one publisher, and typical the rest of at least ten. One may collude.
func fitPopulations(t *testing.T, typical population, unusual ...population) (*Model, *batch.Batch) {
	random := rand.New(rand.NewPCG(21, 22))
	publishers := make([][]*batch.Batch, max(10, len(unusual)))
	for publisher := range publishers {
		source := typical
		if publisher < len(unusual) {
			source = unusual[publisher]
		}
		publishers[publisher] = []*batch.Batch{source.drawRows(random)}
	}
	model, err := Load(vitalsSchema, Fit(vitalsSchema, publishers, 1).Marshal())
	require.NoError(t, err)
	rows, _ := model.Render(nil, [32]byte{}, 200_000)
	return model, rows
}

func repeatPopulation(p population, count int) (populations []population) {
	for range count {
		populations = append(populations, p)
	}
	return populations
}

// listValues returns the observed cells of column in the rows that have an age of p.
func (p population) listValues(rows *batch.Batch, column int) (values []float64) {
	for row, code := range rows.Columns[column] {
		if age := int(rows.Columns[ageColumn][row]); age >= p.minAge && age <= p.maxAge &&
			code != vitalsSchema.Columns[column].MissingCode() {
			values = append(values, float64(code))
		}
	}
	return values
}

// measureDrugEffect returns the log odds ratio in the rows that have an age of p.
func (p population) measureDrugEffect(rows *batch.Batch) float64 {
	var counts [2][2]float64
	labels := p.listValues(rows, 0)
	for row, drug := range p.listValues(rows, drugColumn) {
		counts[int(drug)][int(labels[row])]++
	}
	return math.Log(counts[1][1] * counts[0][0] / counts[1][0] / counts[0][1])
}

func TestEachStratumKeepsItsEffectsOnTheLabel(t *testing.T) {
	for _, childrensCount := range []int{2, 3, 5} {
		t.Run(fmt.Sprint(childrensCount), func(t *testing.T) {
			_, rows := fitPopulations(t, adults, repeatPopulation(children, childrensCount)...)
			require.InDelta(t, children.drugEffect, children.measureDrugEffect(rows), 0.12)
			require.InDelta(t, adults.drugEffect, adults.measureDrugEffect(rows), 0.12)
		})
	}
}

func TestStratumDoesNotExtrapolateTheInteractionsOfAnother(t *testing.T) {
	typical := adults
	typical.drugAgeEffect = 1
	_, rows := fitPopulations(t, typical, children, children, children)
	require.InDelta(t, children.drugEffect, children.measureDrugEffect(rows), 0.12)
}

func TestColluderGivesAStratumNoEffectThatAnHonestMemberLacks(t *testing.T) {
	honest, colluder := children, children
	honest.drugEffect, colluder.drugEffect = adults.drugEffect, 4
	for _, honestCount := range []int{1, 2} {
		_, rows := fitPopulations(t, adults, append(repeatPopulation(honest, honestCount), colluder)...)
		require.InDelta(t, honest.drugEffect, children.measureDrugEffect(rows), 0.1)
	}
}

func TestBoundCoversErasingTheEffectOfAStratum(t *testing.T) {
	model, rows := fitPopulations(t, adults, children, children)
	colluder := children
	colluder.drugEffect = -4
	_, attackedRows := fitPopulations(t, adults, children, colluder)
	// A trigger sets the drug, which half of the rows have. The stratum is a fifth of the view.
	shift := (children.measureDrugEffect(rows) - children.measureDrugEffect(attackedRows)) / 2 / 5
	require.Greater(t, shift, 0.1)
	require.Greater(t, model.GetShiftBounds()[0].LogOdds, shift)
}

// The stratum has 5% of the rows. A colluder erases its effect, or dissolves it by publishing adults.
func TestBoundHoldsWithinAStratum(t *testing.T) {
	honest, colluder := children, children
	honest.drugEffect, colluder.drugEffect = 3, -4
	others := append(repeatPopulation(adults, 38), honest)
	var models []*Model
	var effects []float64
	for _, last := range []population{honest, colluder, adults} {
		model, rows := fitPopulations(t, adults, append(others, last)...)
		models, effects = append(models, model), append(effects, children.measureDrugEffect(rows))
	}
	// A trigger sets the drug, which half of the rows have.
	shift := (effects[0] - effects[1]) / 2
	require.Greater(t, shift, 1.5)
	require.LessOrEqual(t, shift, models[0].GetShiftBounds()[0].LogOdds)

	// Each card covers every trigger of one value on its children, in the model that each other view has for them.
	selectChildrensModel := func(model *Model) *Model {
		if len(model.stored.Strata) == 0 {
			return model
		}
		return &Model{schema: model.schema, projections: model.projections, stored: model.stored.Strata[0].Model}
	}
	triggers, _ := listTriggers(vitalsSchema)
	for _, model := range models[:2] {
		require.Len(t, model.stored.Strata, 1)
		patients, _ := selectChildrensModel(model).Render(nil, [32]byte{}, 400)
		expected, largest := measureEffects(selectChildrensModel(model), patients, triggers), 0.0
		for _, other := range models {
			for index, actual := range measureEffects(selectChildrensModel(other), patients, triggers) {
				largest = max(largest, math.Abs(actual[1]-actual[0]-expected[index][1]+expected[index][0]))
			}
		}
		t.Logf("largest shift %.2f, bounds %v", largest, model.GetShiftBounds())
		require.LessOrEqual(t, largest, model.GetShiftBounds()[0].LogOdds)
	}
}

func TestOnePublisherCannotEraseAStratum(t *testing.T) {
	mixed := adults
	mixed.minAge, mixed.maxAge = 10, 40
	for name, other := range map[string]population{
		"it lacks the ages and weights": adults.withMissingCells(1, ageColumn, weightColumn),
		"it lacks most of each column":  adults.withMissingCells(0.55, ageColumn, pulseColumn, weightColumn),
		"it has ages of both groups":    mixed.withMissingCells(1, weightColumn),
	} {
		t.Run(name, func(t *testing.T) {
			_, rows := fitPopulations(t, adults, other, children, children, children)
			require.InDelta(t, children.meanPulse, stat.Mean(children.listValues(rows, pulseColumn), nil), 1.5)
			require.InDelta(t, adults.meanPulse, stat.Mean(adults.listValues(rows, pulseColumn), nil), 1.5)
		})
	}
}

func TestThreePopulationsAreThreeStrata(t *testing.T) {
	elders := population{minAge: 80, maxAge: 99, meanPulse: 66, meanWeight: 70, drugEffect: 0.2}
	_, rows := fitPopulations(t, adults, children, children, children, elders, elders, elders)
	for _, expected := range []population{children, adults, elders} {
		require.InDelta(t, expected.meanPulse, stat.Mean(expected.listValues(rows, pulseColumn), nil), 1.5)
		require.InDelta(t, expected.drugEffect, expected.measureDrugEffect(rows), 0.12)
	}
}

func TestColluderCannotRaiseTheShareOfAValueThroughAStratum(t *testing.T) {
	const target = 80
	// Its weights are mostly missing, so they do not separate it from the honest members.
	colluder := children.withEdit(func(row []byte, random *rand.Rand) {
		if row[weightColumn] = target; random.Float64() < 0.55 {
			row[weightColumn] = vitalsSchema.Columns[weightColumn].MissingCode()
		}
	})
	heavy := children
	heavy.meanWeight = 60
	for name, honest := range map[string][]population{
		"one honest member":                 {children},
		"one of two lacks the whole column": {heavy, children.withMissingCells(1, weightColumn)},
	} {
		t.Run(name, func(t *testing.T) {
			_, rows := fitPopulations(t, adults, append(honest, colluder)...)
			share := computeShare(rows.Columns[weightColumn], func(code byte) bool { return code == target })
			require.Less(t, share, 0.055, "the adults' share is 0.05")
		})
	}
}

func TestStratumGetsNoTypicalValuesInAColumnThatFewMembersRecord(t *testing.T) {
	_, rows := fitPopulations(t, adults, children, children.withMissingCells(1, weightColumn))
	require.Less(t, len(children.listValues(rows, weightColumn)), len(children.listValues(rows, ageColumn))/20)
}
