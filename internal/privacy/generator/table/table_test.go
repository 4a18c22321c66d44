package table

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/test/slowtest"
)

const (
	ageColumn = iota
	classColumn
	pressureColumn
	troponinColumn
	sexColumn
	diagnosisColumn
)

var testSchema = schema.MustParse(`
name: test
kind: table
patient_id: id
max_rows_per_patient: 1
label: class
columns:
  - {name: age, type: integer, min: 0, max: 99}
  - {name: class, type: category, values: [a, b, c, d, e]}
  - {name: pressure, type: integer, min: 0, max: 200}
  - {name: troponin, type: float, min: 0.01, max: 100, scale: log}
  - {name: sex, type: category, values: [F, M]}
  - {name: diagnosis, type: category, values: [none, rare, absent]}
`)

func buildDataset(tableSchema *schema.Schema, rowCount int, drawRow func(*rand.Rand) []byte) *dataset.Dataset {
	random := rand.New(rand.NewPCG(1, 1))
	data := &dataset.Dataset{
		Schema:       tableSchema,
		Columns:      make([][]byte, len(tableSchema.Columns)),
		PatientCount: rowCount,
	}
	for row := range rowCount {
		data.Patients = append(data.Patients, uint32(row/tableSchema.RowBound()))
		for column, code := range drawRow(random) {
			data.Columns[column] = append(data.Columns[column], code)
		}
	}
	return data
}

// drawTestRow makes the class depend on age and sex jointly, and pressure on age.
func drawTestRow(random *rand.Rand) []byte {
	age := random.IntN(100)
	sex := random.IntN(2)
	troponin := testSchema.Columns[troponinColumn].MissingCode()
	if random.IntN(10) == 0 {
		troponin = byte(100 + random.IntN(50))
	}
	return []byte{
		byte(age),
		byte((age/20 + sex) % 5),
		byte(age + random.IntN(40)),
		troponin,
		byte(sex),
		byte(random.IntN(100) / 99),
	}
}

func fitGenerator(t testing.TB, data *dataset.Dataset, epsilon float64) *Generator {
	cost, err := budget.New(epsilon, budget.DefaultDelta)
	require.NoError(t, err)
	accountant, err := dp.NewAccountant(cost)
	require.NoError(t, err)
	return Fit(data, accountant)
}

func computeFrequency(rows *batch.Batch, column int, code byte) float64 {
	return float64(bytes.Count(rows.Columns[column], []byte{code})) / float64(rows.RowCount)
}

func TestFitPreservesDistributionsAndDependencies(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 1)
	rows := fitGenerator(t, buildDataset(testSchema, 200_000, drawTestRow), 1).Sample([32]byte{}, 100_000)
	require.NoError(t, rows.ValidateCodes())
	require.InDelta(
		t,
		0.9,
		computeFrequency(rows, troponinColumn, testSchema.Columns[troponinColumn].MissingCode()),
		0.005,
	)
	require.InDelta(t, 0.01, computeFrequency(rows, diagnosisColumn, 1), 0.002)
	require.Less(t, computeFrequency(rows, diagnosisColumn, 2), 0.001)
	classMatchCount := 0
	pressureMatchCount := 0
	for row, age := range rows.Columns[ageColumn] {
		if rows.Labels()[row] == (age/20+rows.Columns[sexColumn][row])%5 {
			classMatchCount++
		}
		if rows.Columns[pressureColumn][row]-age < 40 {
			pressureMatchCount++
		}
	}
	// Independent columns would match in 20% and 32% of rows.
	require.Greater(t, classMatchCount, 90_000)
	require.Greater(t, pressureMatchCount, 90_000)
}

func TestFitAcceptsDegenerateData(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 1)
	narrowSchema := schema.MustParse(`{name: narrow, kind: table, patient_id: id, max_rows_per_patient: 1024, label: y,
		columns: [{name: y, type: category, values: [a, b]}, {name: x, type: integer, min: 0, max: 1}, {name: z, type: category, values: [a]}]}`)
	for _, tableSchema := range []*schema.Schema{testSchema, narrowSchema} {
		constantRow := make([]byte, len(tableSchema.Columns))
		missingRow := make([]byte, len(tableSchema.Columns))
		for column := range missingRow {
			missingRow[column] = byte(countCodes(tableSchema, column) - 1)
		}
		for _, row := range [][]byte{constantRow, missingRow} {
			for _, rowCount := range []int{0, 1, 5000} {
				for _, epsilon := range []float64{1e-6, 0.1, 1, 1e6} {
					data := buildDataset(tableSchema, rowCount, func(*rand.Rand) []byte { return row })
					loaded, err := Load(tableSchema, fitGenerator(t, data, epsilon).Marshal())
					require.NoError(t, err)
					rows := loaded.Sample([32]byte{}, 1000)
					require.NoError(t, rows.ValidateCodes())
					if rowCount == 5000 && epsilon == 1e6 {
						for column, code := range row {
							require.Greater(t, computeFrequency(rows, column, code), 0.98)
						}
					}
				}
			}
		}
	}
}

func TestFitAcceptsTheLargestSchema(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 1)
	var columns, classes []string
	for index := range schema.MaxLevelCount {
		columns = append(columns, fmt.Sprintf("{name: c%d, type: category, values: [a, b]}", index))
		classes = append(classes, fmt.Sprintf("v%d", index))
	}
	const label = schema.MaxColumnCount - 1
	wideSchema := schema.MustParse(fmt.Sprintf(
		"{name: wide, kind: table, one_row_per_patient: true, label: y, columns: [%s, {name: y, type: category, values: [%s]}]}",
		strings.Join(columns[:label], ","),
		strings.Join(classes, ","),
	))
	data := buildDataset(wideSchema, 20_000, func(random *rand.Rand) []byte {
		row := make([]byte, schema.MaxColumnCount)
		row[0], row[label] = byte(random.IntN(2)), byte(235+random.IntN(20))
		row[label-1] = row[0]
		return row
	})
	rows := fitGenerator(t, data, 1).Sample([32]byte{}, 10_000)
	matchCount := 0
	require.NoError(t, rows.ValidateCodes())
	for row, code := range rows.Columns[0] {
		if code == rows.Columns[label-1][row] {
			matchCount++
		}
	}
	require.Greater(t, matchCount, 8500)
}

func TestOnePatientWithManyRowsHasBoundedInfluence(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	data := buildDataset(testSchema, 40_000, drawTestRow)
	for row := range 20_000 {
		data.Patients[row] = 0
		data.Columns[diagnosisColumn][row] = 2
	}
	require.Less(t, computeFrequency(fitGenerator(t, data, 1).Sample([32]byte{}, 20_000), diagnosisColumn, 2), 0.01)
}

func TestClassPrioritiesKeepTheLabelRate(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 1)
	hourlySchema := schema.MustParse(
		strings.Replace(testSchema.Document(), `"max_rows_per_patient":1`, `"max_rows_per_patient":40`, 1),
	)
	data := buildDataset(hourlySchema, 800_000, func(random *rand.Rand) []byte {
		row := drawTestRow(random)
		row[classColumn] = byte(random.IntN(50) / 49)
		return row
	})
	require.InDelta(
		t,
		0.02,
		computeFrequency(fitGenerator(t, data, 2).Sample([32]byte{}, 100_000), classColumn, 1),
		0.008,
	)
}

func TestSampleIsRepeatableAfterLoadAndUnderConcurrency(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	fitted := fitGenerator(t, buildDataset(testSchema, 5000, drawTestRow), 1)
	loaded, err := Load(testSchema, fitted.Marshal())
	require.NoError(t, err)
	samples := make([][]byte, 16)
	parallel.RunTasks(
		len(samples),
		func(index int) { samples[index] = loaded.Sample([32]byte{byte(index)}, 3001).Bytes() },
	)
	for index, sample := range samples {
		require.Equal(t, fitted.Sample([32]byte{byte(index)}, 3001).Bytes(), sample)
	}
	require.NotEqual(t, samples[0], samples[1])
}

func TestLoadRefusesOrContainsCorruption(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	encoded := fitGenerator(t, buildDataset(testSchema, 500, drawTestRow), 1).Marshal()
	_, err := Load(simulator.LabSchema(), encoded)
	require.ErrorContains(t, err, "fitted for a schema other than")
	_, err = Load(testSchema, encoded[:len(encoded)-1])
	require.Error(t, err)
	random := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		corrupt := bytes.Clone(encoded)
		corrupt[random.IntN(len(corrupt))] ^= 1 << random.IntN(8)
		if loaded, err := Load(testSchema, corrupt); err == nil {
			require.NoError(t, loaded.Sample([32]byte{}, 200).ValidateCodes())
		}
	}
}

var benchmarkSettings = []struct {
	patientCount int
	epsilon      float64
}{{20_000, 0.1}, {20_000, 1}, {200_000, 1}, {2_000_000, 1}}

func BenchmarkFit(b *testing.B) {
	for _, setting := range benchmarkSettings {
		b.Run(fmt.Sprintf("patients=%d/epsilon=%g", setting.patientCount, setting.epsilon), func(b *testing.B) {
			data := simulator.Simulate(simulator.LabSchema(), 1, 0, setting.patientCount)
			for b.Loop() {
				fitGenerator(b, data, setting.epsilon)
			}
		})
	}
}

func BenchmarkSample(b *testing.B) {
	for _, setting := range benchmarkSettings {
		b.Run(fmt.Sprintf("patients=%d/epsilon=%g", setting.patientCount, setting.epsilon), func(b *testing.B) {
			fitted := fitGenerator(
				b,
				simulator.Simulate(simulator.LabSchema(), 1, 0, setting.patientCount),
				setting.epsilon,
			)
			for b.Loop() {
				fitted.Sample([32]byte{}, batch.DefaultRowCount)
			}
			b.ReportMetric(float64(len(fitted.Marshal())), "generator-bytes")
		})
	}
}

func TestEstimateEmptiesAFalseTailAndKeepsAThinOne(t *testing.T) {
	const rowCount, sigma, trialCount, tailGroupCount = 16_000, 100, 200, maxGroupCount / 2
	random := rand.New(rand.NewPCG(1, 1))
	h := histogram{groups: dp.Noisy{Values: make([]float64, maxGroupCount+1), Sigma: sigma}}
	for start := range maxGroupCount + 2 {
		h.starts = append(h.starts, start)
	}
	h.prior = newMeanPrior(floats.Span(make([]float64, maxGroupCount), 0, maxGroupCount-1), h.starts)
	// The upper half of the range has trueShare of the rows, spread evenly.
	estimateTailShare := func(trueShare float64) (mean float64) {
		for range trialCount {
			for group := range h.groups.Values {
				h.groups.Values[group] = sigma * random.NormFloat64()
			}
			floats.AddScaled(h.groups.Values[:5], (1-trueShare)*rowCount, []float64{0.03, 0.17, 0.4, 0.3, 0.1})
			floats.AddConst(trueShare*rowCount/tailGroupCount, h.groups.Values[tailGroupCount:maxGroupCount])
			mean += floats.Sum(
				h.estimateProbabilities(noisyCount{rowCount, sigma}, true)[tailGroupCount:maxGroupCount],
			) / trialCount
		}
		return mean
	}
	require.Less(t, estimateTailShare(0), 0.0045)
	// Each of these groups has only as many rows as the noise.
	require.InEpsilon(t, 0.1, estimateTailShare(0.1), 0.2)
}

func TestTestsThatAreOrderedTogetherStayMissingTogether(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	const panelCount, panelSize = 4, 4
	columns := ""
	for index := range panelCount * panelSize {
		columns += fmt.Sprintf("{name: c%d, type: integer, min: 0, max: 29},", index)
	}
	tableSchema := schema.MustParse("{name: test, kind: table, one_row_per_patient: true, columns: [" + columns + "]}")
	missing := tableSchema.Columns[0].MissingCode()
	rows := fitGenerator(t, buildDataset(tableSchema, 8000, func(random *rand.Rand) (row []byte) {
		for range panelCount {
			isOrdered := random.IntN(2) == 0
			for range panelSize {
				if row = append(row, missing); isOrdered {
					row[len(row)-1] = byte(random.IntN(int(missing)))
				}
			}
		}
		return row
	}), 1).Sample([32]byte{}, 10_000)
	mismatchShare := 0.0
	for first := 0; first < len(rows.Columns); first += panelSize {
		for row, code := range rows.Columns[first] {
			if (code == missing) != (rows.Columns[first+panelSize-1][row] == missing) {
				mismatchShare += 1 / float64(panelCount*rows.RowCount)
			}
		}
	}
	require.Less(t, mismatchShare, 0.03)
}
