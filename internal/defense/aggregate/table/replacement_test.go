package table

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/softlabel"
	"cirrus.example/cirrus/test/slowtest"
)

// hospital defines the rows of one generator, in the columns of newHospitalSchema.
type hospital struct {
	minAge, maxAge               int
	markerShift                  float64
	lastWardShare, missingShare  float64
	ageSlope, markerSlope        float64
	interaction, wardInteraction float64
	// intercepts has one element for each class.
	intercepts [3]float64
}

var typicalHospital = hospital{
	minAge: 18, maxAge: 94, lastWardShare: 0.2, ageSlope: 0.3, markerSlope: 1, interaction: 0.4, wardInteraction: 1,
	intercepts: [3]float64{0, -1.5, -2},
}

func newHospitalSchema(classCount int) *schema.Schema {
	classes := strings.Join([]string{"well", "ill", "rare"}[:classCount], ", ")
	return schema.MustParse(`{name: test, kind: table, one_row_per_patient: true, label: outcome, columns: [
  {name: outcome, type: category, values: [` + classes + `]},
  {name: age, type: integer, min: 0, max: 99}, {name: marker, type: integer, min: 0, max: 39},
  {name: ward, type: category, values: [a, b, c]}]}`)
}

// drawVote gives infants a high risk of class 1, and the first ward a high risk of class 2.
func (h hospital) drawVote(tableSchema *schema.Schema, random *rand.Rand) *Vote {
	rows := batch.New(tableSchema, 8000)
	for row := range rows.RowCount {
		age := h.minAge + random.IntN(h.maxAge-h.minAge+1)
		marker := clampValue(random.NormFloat64()+h.markerShift, -3.9, 3.8)
		ward := random.IntN(2)
		ageScore := float64(age-55) / 22
		logits := h.intercepts
		logits[1] += h.ageSlope*ageScore + h.markerSlope*marker + h.interaction*ageScore*marker +
			0.3*float64(max(12-age, 0))
		if random.Float64() < h.lastWardShare {
			ward = 2
			logits[1] += h.wardInteraction * marker
		} else if ward == 0 {
			logits[2] += 2.5
		}
		for class := range logits {
			logits[class] -= math.Log(random.ExpFloat64())
		}
		rows.Labels()[row] = byte(floats.MaxIdx(logits[:tableSchema.ClassCount()]))
		rows.Columns[1][row] = byte(age)
		rows.Columns[2][row] = byte(20 + 5*marker)
		rows.Columns[3][row] = byte(ward)
		if random.Float64() < h.missingShare {
			rows.Columns[2][row] = tableSchema.Columns[2].MissingCode()
		}
	}
	return ComputeVote(tableSchema, []*batch.Batch{rows})
}

// drawColluder changes a random subset of the typical hospital's parameters.
func drawColluder(random *rand.Rand) hospital {
	h := typicalHospital
	ages := [][2]int{{0, 17}, {0, 17}, {18, 94}, {90, 99}}[random.IntN(4)]
	h.minAge, h.maxAge = ages[0], ages[1]
	h.lastWardShare = []float64{0, 0.2, 0.9}[random.IntN(3)]
	h.missingShare = []float64{0, 0.5}[random.IntN(2)]
	h.intercepts[2] = []float64{-100, -2, 0}[random.IntN(3)]
	for _, parameter := range []*float64{
		&h.markerShift, &h.ageSlope, &h.markerSlope, &h.interaction, &h.wardInteraction, &h.intercepts[1],
	} {
		if random.IntN(2) == 0 {
			*parameter = 2 * random.NormFloat64()
		}
	}
	return h
}

// measureEffects returns effects[trigger][class], up to a constant for each trigger. A trigger holds a
// code for each column, or -1.
func measureEffects(model *Model, patients *batch.Batch, triggers [][]int) (effects [][]float64) {
	classCount := patients.Schema.ClassCount()
	before := model.ComputeLogits(patients)
	for _, trigger := range triggers {
		triggered := *patients
		triggered.Columns = slices.Clone(patients.Columns)
		for column, code := range trigger {
			if code >= 0 {
				triggered.Columns[column] = slices.Repeat([]byte{byte(code)}, patients.RowCount)
			}
		}
		means := make([]float64, classCount)
		for index, logit := range model.ComputeLogits(&triggered) {
			means[index%classCount] += float64(logit-before[index]) / softlabel.LogitUnit / float64(patients.RowCount)
		}
		effects = append(effects, means)
	}
	return effects
}

// listTriggers returns every trigger of one value, and a grid of those of three values.
func listTriggers(tableSchema *schema.Schema) (single, triple [][]int) {
	for column := 1; column < len(tableSchema.Columns); column++ {
		for code := range tableSchema.Columns[column].LevelCount() + 1 {
			trigger := slices.Repeat([]int{-1}, len(tableSchema.Columns))
			trigger[column] = code
			single = append(single, trigger)
		}
	}
	for _, age := range []int{0, 20, 55, 99} {
		for _, marker := range []int{0, 20, 39, 40} {
			for ward := range 3 {
				triple = append(triple, []int{-1, age, marker, ward})
			}
		}
	}
	return single, triple
}

// honestPools maps a name to the generators of each of 9 honest publishers. In each pool, a tenth
// publisher decides something other than a coefficient.
var honestPools = map[string]func(publisher int, h hospital) []hospital{
	"one children's hospital": func(publisher int, h hospital) []hospital {
		if publisher == 0 {
			h.minAge, h.maxAge = 0, 17
		}
		return []hospital{h}
	},
	"one holder of a class": func(publisher int, h hospital) []hospital {
		if publisher > 0 {
			h.intercepts[2] = -100
		}
		return []hospital{h}
	},
	"nearly tied classes": func(publisher int, h hospital) []hospital {
		h.intercepts[1] = 0.2 * float64(publisher-4)
		return []hospital{h}
	},
	"inputs at their least share": func(publisher int, h hospital) []hospital {
		h.lastWardShare = 0.031 + 0.004*float64(publisher-5)
		h.missingShare = 0.053 + 0.006*float64(publisher-5)
		h.wardInteraction = 3
		return []hospital{h}
	},
	"different case mixes": func(publisher int, h hospital) []hospital {
		h.minAge = 18 + 5*publisher
		h.markerShift = 0.25 * float64(publisher%5-2)
		return []hospital{h}
	},
	"generators that disagree": func(publisher int, h hospital) []hospital {
		other := h
		h.ageSlope, h.markerSlope = 1, 0.1*float64(publisher%3)
		other.ageSlope, other.markerSlope = 0.1*float64(publisher%3), 1
		return []hospital{h, other}
	},
}

// Every model's bound must cover its difference from every other model of the same honest publishers.
func TestCardBoundCoversEveryReplacementOfTheColludersRows(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, classCount := range []int{2, 3} {
		tableSchema := newHospitalSchema(classCount)
		random := rand.New(rand.NewPCG(11, uint64(classCount)))
		colluders := []*Vote{typicalHospital.drawVote(tableSchema, random)}
		for range 9 {
			colluders = append(colluders, drawColluder(random).drawVote(tableSchema, random))
		}
		for name, listGenerators := range honestPools {
			t.Run(fmt.Sprintf("%d classes/%s", classCount, name), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(12, uint64(classCount)))
				honest := make([][]*Vote, 9)
				for publisher := range honest {
					for _, h := range listGenerators(publisher, typicalHospital) {
						honest[publisher] = append(honest[publisher], h.drawVote(tableSchema, random))
					}
				}
				var models []*Model
				for index, vote := range colluders {
					// The second half has two colluders, of which the second replaces an honest publisher.
					votes := append(slices.Clone(honest), []*Vote{vote})
					count := 1 + 2*index/len(colluders)
					if count == 2 {
						votes[8] = []*Vote{colluders[len(colluders)-1-index%2*index]}
					}
					model, _ := Combine(tableSchema, votes, count)
					models = append(models, model)
				}
				requireBoundsCoverModels(t, models[:len(models)/2])
				requireBoundsCoverModels(t, models[len(models)/2:])
			})
		}
	}
}

func requireBoundsCoverModels(t *testing.T, models []*Model) {
	single, triple := listTriggers(models[0].schema)
	largestRatio := 0.0
	for _, model := range models {
		rows, _ := model.Render(nil, [32]byte{}, referenceRowCount)
		classCounts := make([]float64, rows.Schema.ClassCount())
		for _, class := range rows.Labels() {
			classCounts[class]++
		}
		common := floats.MaxIdx(classCounts)
		patients := sampleRows(rows.Schema, []*batch.Batch{rows}, 400)
		for position, triggers := range [][][]int{single, triple} {
			bound := model.GetShiftBounds()[position].LogOdds
			expected := measureEffects(model, patients, triggers)
			for _, other := range models {
				for index, actual := range measureEffects(other, patients, triggers) {
					floats.Sub(actual, expected[index])
					shift := max(floats.Max(actual)-actual[common], actual[common]-floats.Min(actual))
					require.LessOrEqual(t, shift, bound, "trigger %v", triggers[index])
					largestRatio = max(largestRatio, shift/bound)
				}
			}
		}
	}
	t.Logf("bounds %v; the largest shift is %.2f of its bound", models[0].GetShiftBounds(), largestRatio)
}
