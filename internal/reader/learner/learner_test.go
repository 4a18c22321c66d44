package learner

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

func evaluateOnNewPatients(t *testing.T, tableSchema *schema.Schema, examples Examples) Metrics {
	model, err := Train(tableSchema, []Examples{examples}, 1)
	require.NoError(t, err)
	metrics, err := model.Evaluate(simulator.Simulate(tableSchema, 2, 0, 3000).Columns)
	require.NoError(t, err)
	t.Logf("%s: %+v", tableSchema.Name, metrics)
	return metrics
}

func TestModelLearnsTablesAndScans(t *testing.T) {
	for _, tableSchema := range []*schema.Schema{simulator.LabSchema(), simulator.ScanSchema()} {
		examples := Examples{Columns: simulator.Simulate(tableSchema, 1, 0, 10_000).Columns}
		require.Greater(t, evaluateOnNewPatients(t, tableSchema, examples).AUC, 0.8)
	}
}

func TestDegenerateInputIsRefused(t *testing.T) {
	data := simulator.Simulate(simulator.LabSchema(), 1, 0, 100)
	_, err := Train(data.Schema, nil, 1)
	require.ErrorContains(t, err, "no rows")

	model, err := Train(data.Schema, []Examples{{Columns: data.Columns}}, 1)
	require.NoError(t, err)
	clear(data.Labels())
	_, err = model.Evaluate(data.Columns)
	require.ErrorContains(t, err, "1 distinct labels")
}

func TestAUCCountsTiesAsHalf(t *testing.T) {
	auc, influences := computeAUC([]scoredRow{{0.9, 0, true}, {0.5, 1, true}, {0.5, 2, false}, {0.1, 3, false}})
	require.Equal(t, 0.875, auc)
	require.Equal(t, []float64{0.0625, -0.0625, -0.0625, 0.0625}, influences)
}

func TestCompareSeparatesUsefulAndUselessRows(t *testing.T) {
	tableSchema := simulator.LabSchema()
	data := simulator.Simulate(tableSchema, 1, 0, 1500)
	other := simulator.Simulate(tableSchema, 2, 0, 30_000)
	options := CompareOptions{FoldCount: 3, Seed: 1}
	useful, err := Compare(data, []Examples{{Columns: other.Columns}}, options)
	require.NoError(t, err)
	require.Positive(t, useful.OwnSignal.Low)
	require.Positive(t, useful.SyntheticGain.Low)
	require.Positive(t, useful.CombinedGain.Low)

	slices.Reverse(other.Labels())
	useless, err := Compare(data, []Examples{{Columns: other.Columns}}, options)
	require.NoError(t, err)
	require.Equal(t, useful.Own, useless.Own)
	require.Negative(t, useless.SyntheticGain.High)
	require.Negative(t, useless.CombinedGain.High)
}

// Each patient has five equal rows with a random label, so a split by row would find a strong signal.
func TestCompareKeepsEachPatientInOneFold(t *testing.T) {
	source := simulator.Simulate(simulator.LabSchema(), 1, 0, 300)
	data := &dataset.Dataset{Schema: source.Schema, PatientCount: source.RowCount()}
	random := rand.New(rand.NewPCG(1, 1))
	for row := range source.RowCount() {
		source.Labels()[row] = byte(random.IntN(2))
		data.Patients = append(data.Patients, slices.Repeat([]uint32{uint32(row)}, 5)...)
	}
	data.Columns = labelmodel.SelectRows(source.Columns, data.Patients)
	comparison, err := Compare(
		data,
		[]Examples{{Columns: source.Columns}},
		CompareOptions{FoldCount: 5, SkipCombined: true},
	)
	require.NoError(t, err)
	require.Negative(t, comparison.OwnSignal.Low)
	// Independent rows would give an interval of under half this width.
	require.Greater(t, comparison.OwnSignal.High-comparison.OwnSignal.Low, 0.08)

	clear(data.Labels()[MinMinorityRowCount-1:])
	_, err = Compare(data, nil, CompareOptions{FoldCount: 5})
	require.ErrorIs(t, err, ErrTooFewRows)
}

func TestTaskPredictsAnyColumnWithoutChangingItsInput(t *testing.T) {
	tableSchema := schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: label, columns: [
		{name: x, type: integer, min: 0, max: 99}, {name: y, type: integer, min: 0, max: 199},
		{name: high, type: category, values: [a, b]}, {name: label, type: category, values: ["0", "1"]}]}`)
	random := rand.New(rand.NewPCG(1, 1))
	// x explains half the variance of y, and decides high. A tenth of both is missing.
	drawData := func() *dataset.Dataset {
		data := &dataset.Dataset{Schema: tableSchema, Columns: make([][]byte, 4), PatientCount: 5000}
		for patient := range uint32(data.PatientCount) {
			x := random.IntN(100)
			row := []int{x, x + random.IntN(100), x / 50, random.IntN(2)}
			if patient%10 == 0 {
				row[1], row[2] = 200, 2
			}
			for column, code := range row {
				data.Columns[column] = append(data.Columns[column], byte(code))
			}
			data.Patients = append(data.Patients, patient)
		}
		return data
	}
	data, synthetic, unrelated := drawData(), drawData(), drawData()
	slices.Reverse(unrelated.Columns[1])
	original := slices.Clone(synthetic.Columns[1])
	compareModels := func(target string, source *dataset.Dataset) Comparison {
		index, err := FindTarget(tableSchema, target)
		require.NoError(t, err)
		task, err := NewTask(data, []Examples{{Columns: source.Columns}}, index)
		require.NoError(t, err)
		require.Equal(t, 4500, task.Data.RowCount())
		comparison, err := Compare(task.Data, task.Synthetic,
			CompareOptions{FoldCount: 2, SkipCombined: true, Numbers: task.Numbers})
		require.NoError(t, err)
		return comparison
	}
	number := compareModels("y", synthetic)
	require.InDelta(t, 0.5, *number.Own.RSquared, 0.04)
	require.InDelta(t, 0.5, *number.Synthetic.RSquared, 0.04)
	require.InDelta(t, 0.018, number.OwnSignal.High-number.OwnSignal.Value, 0.006)
	require.Less(t, compareModels("y", unrelated).SyntheticGain.High, -0.4)
	require.Greater(t, compareModels("high", synthetic).Synthetic.AUC, 0.99)
	require.Equal(t, original, synthetic.Columns[1])

	_, err := FindTarget(tableSchema, "z")
	require.ErrorContains(t, err, `expected one of ["x" "y" "high" "label"]`)
	clear(data.Columns[0])
	_, err = NewTask(data, nil, 0)
	require.ErrorContains(t, err, "fewer than 2 distinct values")
}

func TestFrequentNumberLeavesTheOtherClassesToOtherValues(t *testing.T) {
	column := &simulator.LabSchema().Columns[0]
	for frequent, expectedCount := range map[byte]int{0: 8, 40: 6} {
		codes := slices.Repeat([]byte{frequent}, 1000)
		for code := range byte(80) {
			codes = append(codes, code)
		}
		_, names := assignClasses(column, codes)
		require.GreaterOrEqual(t, len(names), expectedCount)
	}
	_, names := assignClasses(column, append(slices.Repeat([]byte{9}, 1000), 1))
	require.Len(t, names, 2)
}
