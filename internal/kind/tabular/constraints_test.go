package tabular_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/defense/aggregate"
	viewtable "cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/internal/privacy/generator/table"
	"cirrus.example/cirrus/test/slowtest"
)

// The constrained flag and label occur only for a few days of the month, which no smooth curve can learn.
var constrainedSchema = schema.MustParse(`
name: test
kind: table
one_row_per_patient: true
label: event
columns:
  - {name: day, type: integer, min: 0, max: 29}
  - {name: flag, type: category, values: ["0", "1"]}
  - {name: correlate, type: category, values: ["0", "1"]}
  - {name: event, type: category, values: ["0", "1"]}
constraints:
  - flag = '0' OR day IN (1, 6, 11, 16, 21, 26)
  - event = '0' OR day IN (2, 7, 12, 17, 22, 27)
`)

func drawConstrainedRows(seed uint64, rowCount int) *batch.Batch {
	random := rand.New(rand.NewPCG(seed, 1))
	drawBit := func(probability float64) byte { return byte(random.Float64() + probability) }
	rows := batch.New(constrainedSchema, rowCount)
	for row := range rowCount {
		var flag, event byte
		day := byte(random.IntN(30))
		switch day % 5 {
		case 1:
			flag = drawBit(0.3)
		case 2:
			event = drawBit(0.4)
		}
		for column, code := range []byte{day, flag, drawBit(0.1 + 0.8*float64(flag)), event} {
			rows.Columns[column][row] = code
		}
	}
	return rows
}

func requireSameShares(t *testing.T, expected, actual *batch.Batch) {
	require.NoError(t, actual.CheckConstraints())
	for column := range expected.Columns {
		measureShare := func(rows *batch.Batch) float64 {
			return float64(bytes.Count(rows.Columns[column], []byte{1})) / float64(rows.RowCount)
		}
		require.InEpsilon(t, measureShare(expected), measureShare(actual), 0.1, expected.Schema.Columns[column].Name)
	}
}

func TestGeneratorKeepsTheSharesOfConstrainedValues(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	expected := drawConstrainedRows(0, 20_000)
	data := &dataset.Dataset{Schema: constrainedSchema, Columns: expected.Columns, PatientCount: expected.RowCount}
	for row := range uint32(expected.RowCount) {
		data.Patients = append(data.Patients, row)
	}
	accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: 3e6, PicoDelta: 1000})
	require.NoError(t, err)
	fitted, err := table.Load(constrainedSchema, table.Fit(data, accountant).Marshal())
	require.NoError(t, err)
	actual, err := generator.Sample(constrainedSchema, fitted, [32]byte{31: 1}, 100_000)
	require.NoError(t, err)
	requireSameShares(t, expected, actual)
}

func TestViewKeepsTheSharesOfConstrainedValues(t *testing.T) {
	var publishers [][]*batch.Batch
	for publisher := range uint64(3) {
		publishers = append(publishers, []*batch.Batch{drawConstrainedRows(publisher, 20_000)})
	}
	model, err := viewtable.Load(constrainedSchema, viewtable.Fit(constrainedSchema, publishers, 1).Marshal())
	require.NoError(t, err)
	actual, _, err := aggregate.Render(constrainedSchema, model, nil, [32]byte{31: 1}, 100_000)
	require.NoError(t, err)
	requireSameShares(t, drawConstrainedRows(3, 100_000), actual)
}

// The constraints tie outcomes to another column, to an earlier outcome and to a later one.
func TestPredictionsAreThoseOfTheValidRows(t *testing.T) {
	slowtest.SkipIfShort(t)
	tableSchema := schema.MustParse(`{name: test, kind: table, one_row_per_patient: true,
		outcomes: [exit, visits, died, readmitted], columns: [
		{name: entry, type: integer, min: 0, max: 99}, {name: exit, type: integer, min: 0, max: 99},
		{name: visits, type: integer, min: 0, max: 50}, {name: died, type: category, values: ["0", "1"]},
		{name: readmitted, type: category, values: ["0", "1"]}], constraints: ["exit >= entry",
		"visits <= exit - entry", "died = '0' OR entry IN (1, 3, 5, 7, 9) OR entry > 49", "died = '0' OR readmitted = '0'"]}`)
	random := rand.New(rand.NewPCG(1, 1))
	rows := batch.New(tableSchema, 20_000)
	for row := range rows.RowCount {
		entry, died := random.IntN(100), 0
		stay := random.IntN(100 - entry)
		if entry > 49 || entry < 10 && entry%2 == 1 {
			died = random.IntN(2)
		}
		for column, code := range []int{entry, entry + stay, random.IntN(stay/2 + 1), died, (1 - died) * random.IntN(2)} {
			rows.Columns[column][row] = byte(code)
		}
	}
	model := viewtable.Fit(tableSchema, [][]*batch.Batch{{rows}}, 0)
	drawn, predictions, err := aggregate.Render(tableSchema, model, nil, [32]byte{}, 100_000)
	require.NoError(t, err)
	require.NoError(t, drawn.CheckConstraints())
	for _, outcome := range tableSchema.Outcomes() {
		// The errors are summed for each fifth of the entries.
		var errorSums, squareSums [5]float64
		drawnSum, realSum := 0.0, 0.0
		for row, code := range drawn.Columns[outcome.ColumnIndex] {
			prediction := predictions[row*tableSchema.PredictionWidth()+outcome.PredictionOffset+outcome.PredictionWidth()-1]
			difference, fifth := float64(prediction)-float64(code), drawn.Columns[0][row]/20
			errorSums[fifth] += difference
			squareSums[fifth] += difference * difference
			drawnSum += float64(code)
			realSum += float64(rows.Columns[outcome.ColumnIndex][row%rows.RowCount])
			if outcome.Column.Name == "readmitted" && drawn.Columns[3][row] == 1 {
				require.Zero(t, prediction)
			}
		}
		for fifth, sum := range errorSums {
			require.InDelta(t, 0, sum, 4*math.Sqrt(squareSums[fifth]), "%s, fifth %d", outcome.Column.Name, fifth)
		}
		require.InDelta(t, 0, floats.Sum(errorSums[:])/float64(drawn.RowCount), 0.3, outcome.Column.Name)
		require.InEpsilon(t, realSum, drawnSum, 0.03, outcome.Column.Name)
	}
}

func TestPredictionsExcludeValuesThatLeaveALaterOutcomeNone(t *testing.T) {
	// Only through later outcomes do the constraints imply first <= limit_day, and died = '0' if it is even.
	tableSchema := schema.MustParse(`{name: test, kind: table, one_row_per_patient: true,
		outcomes: [first, second, third, died, autopsy], columns: [
		{name: limit_day, type: integer, min: 0, max: 5}, {name: first, type: integer, min: 0, max: 5},
		{name: second, type: integer, min: 0, max: 5}, {name: third, type: integer, min: 0, max: 5},
		{name: died, type: category, values: ["0", "1"]}, {name: autopsy, type: category, values: ["0", "1"]}],
		constraints: ["second >= first", "third >= second", "third <= limit_day",
		"died = '0' OR autopsy = '1'", "autopsy = '0' OR limit_day IN (1, 3, 5)"]}`)
	random := rand.New(rand.NewPCG(1, 1))
	rows := batch.New(tableSchema, 10_000)
	for row := range rows.RowCount {
		limitDay := random.IntN(6)
		third := limitDay - random.IntN(min(limitDay+1, 2))
		second, died := third-random.IntN(min(third+1, 2)), limitDay%2*random.IntN(2)
		for column, code := range []int{limitDay, second - random.IntN(min(second+1, 2)), second, third, died, died} {
			rows.Columns[column][row] = byte(code)
		}
	}
	model := viewtable.Fit(tableSchema, [][]*batch.Batch{{rows}}, 0)
	drawn, predictions, err := aggregate.Render(tableSchema, model, nil, [32]byte{}, 20_000)
	require.NoError(t, err)
	require.NoError(t, drawn.CheckConstraints())
	for _, outcome := range tableSchema.Outcomes() {
		errorSum, squareSum := 0.0, 0.0
		for row, code := range drawn.Columns[outcome.ColumnIndex] {
			prediction := predictions[row*tableSchema.PredictionWidth()+outcome.PredictionOffset+outcome.PredictionWidth()-1]
			difference, limitDay := float64(prediction)-float64(code), drawn.Columns[0][row]
			errorSum += difference
			squareSum += difference * difference
			if outcome.Column.IsNumeric() {
				require.LessOrEqual(t, prediction, float32(limitDay)+1e-4, outcome.Column.Name)
			} else if limitDay%2 == 0 {
				require.Zero(t, prediction, outcome.Column.Name)
			}
		}
		require.InDelta(t, 0, errorSum, 4*math.Sqrt(squareSum), outcome.Column.Name)
	}
}
