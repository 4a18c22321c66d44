package learner

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/test/slowtest"
)

// drawDataset takes a function that returns the rows of one patient.
func drawDataset(tableSchema *schema.Schema, patientCount int, drawRows func() [][]int) *dataset.Dataset {
	data := &dataset.Dataset{
		Schema: tableSchema, Columns: make([][]byte, len(tableSchema.Columns)), PatientCount: patientCount,
	}
	for patient := range uint32(patientCount) {
		for _, row := range drawRows() {
			for column, code := range row {
				data.Columns[column] = append(data.Columns[column], byte(code))
			}
			data.Patients = append(data.Patients, patient)
		}
	}
	return data
}

func compareTarget(t *testing.T, data, synthetic *dataset.Dataset, target string) (*Task, Comparison) {
	task, err := NewTask(data, []Examples{{Columns: synthetic.Columns}}, data.Schema.FindColumn(target))
	require.NoError(t, err)
	comparison, err := Compare(task.Data, task.Synthetic, CompareOptions{FoldCount: 5, Numbers: task.Numbers})
	require.NoError(t, err)
	return task, comparison
}

func TestOutcomeIsNotPredictedFromOtherOutcomes(t *testing.T) {
	tableSchema := schema.MustParse(
		`{name: t, kind: table, one_row_per_patient: true, outcomes: [sepsis, stay], columns: [
		{name: age, type: integer, min: 0, max: 99}, {name: stay, type: integer, min: 0, max: 29},
		{name: sepsis, type: category, values: ["0", "1"]}]}`,
	)
	random := rand.New(rand.NewPCG(1, 1))
	drawRows := func() [][]int {
		age := random.IntN(100)
		sepsis := (age + random.IntN(200)) / 200
		return [][]int{{age, 20*sepsis + random.IntN(10), sepsis}}
	}
	data, synthetic := drawDataset(tableSchema, 3000, drawRows), drawDataset(tableSchema, 3000, drawRows)
	_, comparison := compareTarget(t, data, synthetic, "sepsis")
	for _, metrics := range []Metrics{comparison.Own, comparison.Synthetic, comparison.Combined} {
		require.InDelta(t, 0.72, metrics.AUC, 0.03, "that is the AUC of age")
	}
	_, comparison = compareTarget(t, data, synthetic, "stay")
	require.InDelta(t, 0.1, comparison.Synthetic.GetScore(), 0.05)
	_, comparison = compareTarget(t, data, synthetic, "age")
	require.Greater(
		t,
		comparison.Synthetic.GetScore(),
		0.07,
		"a column that is no outcome is predicted from all others",
	)
}

func TestEventIsPredictedAtRiskFromEarlierSteps(t *testing.T) {
	tableSchema := schema.MustParse(`{name: t, kind: course, patient_id: id, time: {name: hour, max: 11}, event: sepsis,
		columns: [{name: is_treated, type: category, values: ["0", "1"]}, {name: sepsis, type: category, values: ["0", "1"]}]}`)
	const stepCount = 12
	for name, test := range map[string]struct {
		treatmentDelay int
		expectedAUC    float64
	}{"after the onset": {1, 0.5}, "at the onset": {0, 0.5}, "before the onset": {-1, 0.97}} {
		t.Run(name, func(t *testing.T) {
			random, riskStepCount := rand.New(rand.NewPCG(1, 1)), 0
			drawRows := func() (rows [][]int) {
				onset := int(random.ExpFloat64() * 20)
				riskStepCount += min(onset+1, stepCount)
				for hour := range stepCount {
					isTreated, hasEvent := min(
						max(hour-onset-test.treatmentDelay+1, 0),
						1,
					), min(
						max(hour-onset+1, 0),
						1,
					)
					rows = append(rows, []int{max(1-hour, 0) * schema.FirstStepCode, hour, isTreated, hasEvent})
				}
				return rows
			}
			synthetic := drawDataset(tableSchema, 1000, drawRows)
			riskStepCount = 0
			task, comparison := compareTarget(t, drawDataset(tableSchema, 1000, drawRows), synthetic, "sepsis")
			require.InDelta(t, test.expectedAUC, comparison.Own.AUC, 0.05)
			require.InDelta(t, test.expectedAUC, comparison.Synthetic.AUC, 0.05)
			require.Equal(t, riskStepCount, task.Data.RowCount())
		})
	}
}

func TestNoiseRarelyBeatsNoise(t *testing.T) {
	slowtest.SkipIfShort(t)
	tableSchema := schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: label, columns: [
		{name: x, type: integer, min: 0, max: 99}, {name: y, type: integer, min: 0, max: 99},
		{name: label, type: category, values: ["0", "1"]}]}`)
	const trialCount = 100
	random, betterCount := rand.New(rand.NewPCG(1, 1)), 0
	drawRows := func() [][]int { return [][]int{{random.IntN(100), random.IntN(100), random.IntN(11) / 8}} }
	for range trialCount {
		_, c := compareTarget(
			t,
			drawDataset(tableSchema, 3000, drawRows),
			drawDataset(tableSchema, 1000, drawRows),
			"label",
		)
		if c.SyntheticGain.Low > 0 || c.CombinedGain.Low > 0 {
			betterCount++
		}
	}
	t.Logf("%d of %d trials", betterCount, trialCount)
	require.Less(t, betterCount, trialCount/20, "each of the two intervals may be too high in 2.5% of the trials")
}
