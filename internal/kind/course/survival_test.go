package course

import (
	"math"
	"math/rand/v2"
	"os"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/test/slowtest"
)

var treatmentSchema = schema.MustParse(
	`{name: t, kind: course, patient_id: id, time: {name: week, max: 40}, event: died, columns: [
	{name: age, type: integer, min: 20, max: 85, static: true},
	{name: is_treated, type: category, values: ["0", "1"], static: true},
	{name: died, type: category, values: ["0", "1"]}]}`)

const weekColumn, treatmentColumn, earlyWeekCount = 1, 3, 3

// simulateTreatment multiplies the hazard of treated patients by 5 in the first earlyWeekCount weeks, and then by 0.5.
func simulateTreatment(seed uint64, patientCount int) *dataset.Dataset {
	random, rows := rand.New(rand.NewPCG(seed, 1)), batch.New(treatmentSchema, patientCount)
	data := &dataset.Dataset{Schema: treatmentSchema, Columns: rows.Columns, PatientCount: patientCount}
	for row := range patientCount {
		age, treatment, lastWeek := random.IntN(66), byte(random.Float64()+0.3), 20+random.IntN(21)
		week, event := -1, byte(0)
		for week < lastWeek && event == 0 {
			week++
			hazard := 0.003 * math.Exp(0.02*float64(age))
			if treatment == 1 && week < earlyWeekCount {
				hazard *= 5
			} else if treatment == 1 {
				hazard *= 0.5
			}
			event = byte(random.Float64() + hazard)
		}
		for column, code := range []byte{schema.FirstStepCode, byte(week), byte(age), treatment, event} {
			rows.Columns[column][row] = code
		}
		data.Patients = append(data.Patients, uint32(row))
	}
	return data
}

// measureHazards returns the events for each week at risk, by period and treatment. The late period starts in week 8.
func measureHazards(rows *batch.Batch) (hazards [2][2]float64) {
	var exposures [2][2]float64
	for row, week := range rows.Columns[weekColumn] {
		treatment := min(rows.Columns[treatmentColumn][row], 1)
		for period, bounds := range [][2]int{{0, earlyWeekCount}, {8, 41}} {
			exposures[period][treatment] += float64(max(min(int(week)+1, bounds[1])-bounds[0], 0))
			if bounds[0] <= int(week) && int(week) < bounds[1] {
				hazards[period][treatment] += float64(rows.Labels()[row])
			}
		}
	}
	for period := range hazards {
		for treatment := range hazards[period] {
			hazards[period][treatment] /= exposures[period][treatment]
		}
	}
	return hazards
}

func TestSurvivalKeepsAnEarlyRiskThatBecomesABenefit(t *testing.T) {
	slowtest.SkipIfShort(t)
	var publishers [][]*batch.Batch
	for site := range uint64(3) {
		accountant := newAccountant(t, 1)
		cryptotest.SetGlobalRandom(t, site)
		fitted, err := Kind{}.FitGenerator(simulateTreatment(site, 24_000), accountant)
		require.NoError(t, err)
		loaded, err := Kind{}.LoadGenerator(treatmentSchema, fitted.Marshal())
		require.NoError(t, err)
		publishers = append(publishers, []*batch.Batch{loaded.Sample([32]byte{}, 30_000)})
	}
	model, _ := fitModel(t, publishers, 1)
	view, _ := model.Render(nil, [32]byte{}, 200_000)
	expected, actual := measureHazards(convertToBatch(simulateTreatment(3, 200_000))), measureHazards(view)
	t.Logf("expected hazards %.4f, actual %.4f", expected, actual)
	for period := range expected {
		assert.InEpsilonSlice(t, expected[period][:], actual[period][:], 0.3, "period %d", period)
	}
}

// Release 0.7.0 wrote these files, whose hazards are proportional, and computed the digests.
func TestStoredSurvivalModelsKeepTheirRows(t *testing.T) {
	encoded, err := os.ReadFile("testdata/survival.generator")
	require.NoError(t, err)
	loaded, err := Kind{}.LoadGenerator(treatmentSchema, encoded)
	require.NoError(t, err)
	require.Equal(t, encoded, loaded.Marshal())
	require.Equal(
		t,
		"114c652e5f9e2dd020278726192a875a76d7e6ee94f0e1498fbdc79c85da60e4",
		digest.Sum(loaded.Sample([32]byte{1}, 3000).Bytes()).String(),
	)

	encoded, err = os.ReadFile("testdata/survival.model")
	require.NoError(t, err)
	model, err := Kind{}.LoadModel(treatmentSchema, encoded)
	require.NoError(t, err)
	rows, _ := model.Render(nil, [32]byte{1}, 3000)
	require.Equal(
		t,
		"158b33c458b4d43bd2132d31723b473087a412398dafa373c3412ccbc39ef088",
		digest.Sum(rows.Bytes()).String(),
	)
}
