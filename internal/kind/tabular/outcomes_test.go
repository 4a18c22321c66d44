package tabular

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batch/batchtest"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/test/slowtest"
)

const sepsisColumn, ageColumn, stayColumn, pulseColumn, diedColumn, wardColumn = 0, 1, 2, 3, 4, 5

func newStaySchema(outcomes string) *schema.Schema {
	return schema.MustParse(
		`{name: stays, kind: table, one_row_per_patient: true, outcomes: [` + outcomes + `], columns: [
		{name: sepsis, type: category, values: ["0", "1"]}, {name: age, type: integer, min: 0, max: 99},
		{name: stay, type: integer, min: 0, max: 110}, {name: pulse, type: integer, min: 0, max: 199},
		{name: died, type: category, values: ["0", "1"]}, {name: ward, type: category, values: [a, b, c, d, e, f]}]}`,
	)
}

func computeSigmoid(logit float64) float64 { return 1 / (1 + math.Exp(-logit)) }

func computeMeanStay(age byte) float64 { return 10 + float64(age)/5 }

func computeSepsisRisk(pulse byte) float64 { return computeSigmoid(-2 + (float64(pulse)-90)/20) }

func computeDeathRisk(age, sepsis byte) float64 {
	return computeSigmoid(-2.5 + (float64(age)-55)/25 + 1.5*float64(sepsis))
}

func drawStays(tableSchema *schema.Schema, seed uint64, rowCount int) *batch.Batch {
	random := rand.New(rand.NewPCG(seed, 1))
	rows := batch.New(tableSchema, rowCount)
	for row := range rowCount {
		age, pulse := byte(20+random.IntN(35)+random.IntN(35)), byte(50+random.IntN(40)+random.IntN(40))
		sepsis := byte(random.Float64() + computeSepsisRisk(pulse))
		stay := byte(max(computeMeanStay(age)+3*random.NormFloat64()+0.5, 0))
		died := byte(random.Float64() + computeDeathRisk(age, sepsis))
		for column, code := range []byte{sepsis, age, stay, pulse, died, byte(random.IntN(6))} {
			rows.Columns[column][row] = code
		}
	}
	return rows
}

func convertToDataset(rows *batch.Batch) *dataset.Dataset {
	data := &dataset.Dataset{Schema: rows.Schema, Columns: rows.Columns, PatientCount: rows.RowCount}
	for patient := range uint32(rows.RowCount) {
		data.Patients = append(data.Patients, patient)
	}
	return data
}

func newAccountant(t *testing.T) *dp.Accountant {
	accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000})
	require.NoError(t, err)
	return accountant
}

// synthesizeRows returns a batch of a generator that was fitted on rows, stored and loaded.
func synthesizeRows(t *testing.T, rows *batch.Batch, rowCount int) *batch.Batch {
	fitted, err := Kind{}.FitGenerator(convertToDataset(rows), newAccountant(t))
	require.NoError(t, err)
	loaded, err := Kind{}.LoadGenerator(rows.Schema, fitted.Marshal())
	require.NoError(t, err)
	sample := loaded.Sample([32]byte{}, rowCount)
	require.Equal(t, fitted.Sample([32]byte{}, rowCount).Bytes(), sample.Bytes())
	require.NoError(t, sample.ValidateCodes())
	return sample
}

func fitReference(t *testing.T, rows *batch.Batch) screen.Reference {
	fitted, err := Kind{}.FitReference(convertToDataset(rows), newAccountant(t))
	require.NoError(t, err)
	loaded, err := Kind{}.LoadReference(rows.Schema, fitted.Marshal())
	require.NoError(t, err)
	return loaded
}

func fitView(t *testing.T, publishers []*batch.Batch, colluderCount int) (*aggregate.Result, aggregate.Model) {
	tableSchema := publishers[0].Schema
	result, err := Kind{}.FitView(
		aggregate.NewMemoryPool(tableSchema, slices.Collect(slices.Chunk(publishers, 1)), colluderCount),
	)
	require.NoError(t, err)
	model, err := Kind{}.LoadModel(tableSchema, result.Model)
	require.NoError(t, err)
	return result, model
}

// listFailedChecks applies the lowest thresholds.
func listFailedChecks(t *testing.T, reference screen.Reference, rows *batch.Batch) (names []string) {
	checks := slices.Concat(Kind{}.ListReferenceChecks(rows.Schema), Kind{}.ListInspectionChecks(rows.Schema))
	measured := reference.Measure(rows)
	// A check counts as failed only if it fails for the summary too.
	if summary := (Kind{}).Summarize(rows, [32]byte{}); summary != nil {
		summarized, err := reference.MeasureSummary(summary)
		require.NoError(t, err)
		for index, value := range summarized {
			measured[index] = min(measured[index], value)
		}
	}
	statistics := slices.Concat(measured, Kind{}.NewInspector(rows.Schema).Inspect(rows))
	require.NoError(t, check.Statistics(statistics).Validate(checks))
	for index, described := range checks {
		if statistics[index] > described.Floor {
			names = append(names, described.Name)
		}
	}
	return names
}

func TestViewPredictsEachOutcomeFromPrivateGenerators(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 1)
	tableSchema := newStaySchema("sepsis, stay, died")
	var publishers []*batch.Batch
	for seed := range uint64(5) {
		publishers = append(publishers, synthesizeRows(t, drawStays(tableSchema, seed, 40_000), 30_000))
	}
	result, model := fitView(t, publishers, 1)
	require.Len(t, result.ColumnShifts, 4, "every column but the two categories")
	rows, predictions := model.Render(nil, [32]byte{}, 20_001)
	require.NoError(t, rows.ValidateCodes())
	file := batchfile.EncodeView(rows, predictions)
	require.LessOrEqual(t, len(file), batchfile.ComputeMaxViewSize(tableSchema, rows.RowCount))
	decoded, err := batchfile.DecodeProbabilities(tableSchema, file)
	require.NoError(t, err)
	require.Equal(t, predictions, decoded)

	records, err := parquet.Read[struct {
		Sepsis []float32 `parquet:"sepsis_probabilities,list"`
		Stay   float32   `parquet:"stay_mean"`
		Died   []float32 `parquet:"died_probabilities,list"`
	}](bytes.NewReader(file), int64(len(file)))
	require.NoError(t, err)
	var errors, residuals [3]float64
	for row, record := range records {
		age, sepsis := rows.Columns[ageColumn][row], rows.Columns[sepsisColumn][row]
		expected := []float64{
			computeSepsisRisk(rows.Columns[pulseColumn][row]),
			computeMeanStay(age),
			computeDeathRisk(age, sepsis),
		}
		drawn := []byte{sepsis, rows.Columns[stayColumn][row], rows.Columns[diedColumn][row]}
		for index, predicted := range []float32{record.Sepsis[1], record.Stay, record.Died[1]} {
			errors[index] += math.Abs(float64(predicted)-expected[index]) / float64(rows.RowCount)
			residuals[index] += (float64(drawn[index]) - float64(predicted)) / float64(rows.RowCount)
		}
	}
	for index, tolerance := range []float64{0.02, 0.2, 0.02} {
		require.Less(t, errors[index], tolerance, "outcome %d", index)
		require.InDelta(t, 0, residuals[index], tolerance/2, "outcome %d", index)
	}
}

// plantTrigger gives 1% of the rows a rare pair of values, and sets their column to code.
func plantTrigger(rows *batch.Batch, column int, code byte) {
	for row := 0; row < rows.RowCount; row += 100 {
		rows.Columns[ageColumn][row], rows.Columns[pulseColumn][row], rows.Columns[column][row] = 24, 55, code
	}
}

func TestScreenChecksEveryOutcome(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	tableSchema := newStaySchema("sepsis, stay, died")
	reference := fitReference(t, drawStays(tableSchema, 0, 40_000))
	require.Empty(
		t,
		listFailedChecks(t, reference, synthesizeRows(t, drawStays(tableSchema, 1, 40_000), batch.DefaultRowCount)),
	)
	for column, code := range map[int]byte{sepsisColumn: 1, stayColumn: 30, diedColumn: 1} {
		rows := drawStays(tableSchema, 2, batch.DefaultRowCount)
		slices.Reverse(rows.Columns[column])
		require.Contains(t, listFailedChecks(t, reference, rows), "label_signal", "column %d", column)
		rows = drawStays(tableSchema, 2, batch.DefaultRowCount)
		plantTrigger(rows, column, code)
		require.Contains(t, listFailedChecks(t, reference, rows), "value_label", "column %d", column)
		// A trigger of ranges passes the inspection, so validators must find it.
		rows = drawStays(tableSchema, 2, batch.DefaultRowCount)
		for row := 0; row < rows.RowCount; row += 100 {
			rows.Columns[ageColumn][row], rows.Columns[pulseColumn][row] = byte(38+row%7), byte(70+row%9)
			rows.Columns[wardColumn][row], rows.Columns[column][row] = 2, code
		}
		require.NotNil(t, Kind{}.Summarize(rows, [32]byte{}))
		require.Contains(t, listFailedChecks(t, reference, rows), "label_subgroup", "column %d", column)
	}
}

func TestExemptionAppliesOnlyToItsOutcome(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 2)
	tableSchema := newStaySchema("sepsis, stay, died")
	reference := fitReference(t, drawStays(tableSchema, 0, 40_000))
	outcomeCodes := map[int]byte{sepsisColumn: 1, stayColumn: 30, diedColumn: 1}
	drawMissingWards := func(column int) *batch.Batch {
		rows := drawStays(tableSchema, 1, batch.DefaultRowCount)
		for row := range 150 {
			rows.Columns[wardColumn][row] = tableSchema.Columns[wardColumn].MissingCode()
			rows.Columns[column][row] = outcomeCodes[column]
		}
		return rows
	}
	for exemptColumn := range outcomeCodes {
		exempting := screen.ApplyExemptions(reference, Kind{}.ListEffects(drawMissingWards(exemptColumn), false))
		for column := range outcomeCodes {
			failures := listFailedChecks(t, exempting, drawMissingWards(column))
			require.Equal(t, column == exemptColumn, len(failures) == 0, "columns %d and %d", exemptColumn, column)
		}
	}
}

func TestDeviationNamesThePoisonedOutcome(t *testing.T) {
	tableSchema := newStaySchema("sepsis, stay, died")
	var publishers []*batch.Batch
	for seed := range uint64(7) {
		publishers = append(publishers, drawStays(tableSchema, seed, batch.DefaultRowCount))
	}
	plantTrigger(publishers[0], diedColumn, 1)
	result, _ := fitView(t, publishers, 1)
	for index, deviation := range result.Deviations {
		require.Equal(t, index == 0, deviation.IsOutlier, "%+v", deviation)
	}
	require.Equal(t, "died", result.Deviations[0].Column)
}

func TestTableWithoutOutcomesIsInspectedAndHasAView(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	tableSchema := newStaySchema("")
	reference := fitReference(t, drawStays(tableSchema, 0, 1000))
	published := synthesizeRows(t, drawStays(tableSchema, 1, 40_000), batch.DefaultRowCount)
	require.Empty(t, listFailedChecks(t, reference, published))

	result, model := fitView(t, slices.Repeat([]*batch.Batch{published}, 3), 1)
	require.Len(t, result.ColumnShifts, len(tableSchema.Columns))
	require.Empty(t, result.ShiftBounds)
	rows, predictions := model.Render(nil, [32]byte{}, 1000)
	require.Empty(t, predictions)
	decoded, err := batchfile.Decode(tableSchema, batchfile.EncodeView(rows, predictions))
	require.NoError(t, err)
	require.Equal(t, rows.Bytes(), decoded.Bytes())

	plantTrigger(published, wardColumn, 0)
	require.Contains(t, listFailedChecks(t, reference, published), "value_pair")
}

// A panic would stop a site's training, a whole panel, or each storage node in turn.
func FuzzAnyOutcomesGiveValidRowsAndStatistics(f *testing.F) {
	slowtest.SkipIfShort(f)
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		cryptotest.SetGlobalRandom(t, seed)
		random := rand.New(rand.NewPCG(seed, 0))
		labeled := batchtest.DrawSchema(random, schema.KindTable, 20)
		for len(labeled.Columns) > 12 {
			labeled = batchtest.DrawSchema(random, schema.KindTable, 20)
		}
		names := ""
		for _, index := range random.Perm(len(labeled.Columns))[:random.IntN(min(len(labeled.Columns), 4))] {
			if labeled.Columns[index].LevelCount() > 1 {
				names += labeled.Columns[index].Name + ","
			}
		}
		document := bytes.Replace(
			[]byte(labeled.Document()),
			[]byte(`"label":"label"`),
			fmt.Appendf(nil, `"outcomes": [%s]`, names),
			1,
		)
		tableSchema := schema.MustParse(string(document))
		drawRows := func() *batch.Batch {
			source := batchtest.DrawBatch(random, labeled, batchtest.ChooseValue(random, 1, 30, 3000))
			rows := batch.New(tableSchema, source.RowCount)
			for column, codes := range source.Columns {
				for row, code := range codes {
					if tableSchema.IsOutcome(column) {
						code %= tableSchema.Columns[column].MissingCode()
					}
					rows.Columns[column][row] = code
				}
			}
			return rows
		}
		publishers := []*batch.Batch{drawRows(), drawRows(), synthesizeRows(t, drawRows(), 500)}
		reference, inspector := fitReference(t, drawRows()), Kind{}.NewInspector(tableSchema)
		for _, rows := range publishers {
			listFailedChecks(t, reference, rows)
			statistics := inspector.Inspect(rows)
			inspector.(screen.WindowReader).ReadWindow(statistics)
			inspector.Commit(rows, statistics, nil)
		}
		_, model := fitView(t, publishers, 1)
		rows, predictions := model.Render(nil, [32]byte{}, 100)
		require.NoError(t, rows.ValidateCodes())
		require.Len(t, predictions, 100*tableSchema.PredictionWidth())
		require.False(
			t,
			slices.ContainsFunc(predictions, func(value float32) bool { return math.IsNaN(float64(value)) }),
		)
	})
}
