package transport

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/batch/batchtest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const (
	ageColumn = iota
	pulseColumn
	lactateColumn
	sexColumn
	yearsColumn
	degreeColumn
)

const missingLactate = 101

var testSchema = schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: y, columns: [
	{name: age, type: integer, min: 0, max: 100}, {name: pulse, type: integer, min: 0, max: 100},
	{name: lactate, type: integer, min: 0, max: 100}, {name: sex, type: category, values: [F, M]},
	{name: years, type: integer, min: 0, max: 5}, {name: degree, type: category, values: [a, b, c, d, e, f]},
	{name: y, type: category, values: [a, b]}]}`)

// drawColumns makes pulse, lactate, sex and years depend on age by strength. Years always equals degree.
func drawColumns(seed uint64, rowCount int, strength float64) [][]byte {
	random := rand.New(rand.NewPCG(seed, 1))
	columns := make([][]byte, len(testSchema.Columns))
	for range rowCount {
		age := random.NormFloat64()
		drawScore := func() float64 { return strength*age + math.Sqrt(1-strength*strength)*random.NormFloat64() }
		encode := func(value, limit float64) byte { return byte(min(max(value, 0), limit)) }
		years := encode(3+1.5*drawScore(), 5)
		row := []byte{
			encode(50+15*age, 100), encode(50-10*drawScore(), 100), encode(10*math.Exp(drawScore()/2), 100),
			encode(1+drawScore(), 1), years, years, 0,
		}
		if random.IntN(2) == 0 {
			row[lactateColumn] = missingLactate
		}
		for column, code := range row {
			columns[column] = append(columns[column], code)
		}
	}
	return columns
}

func fitMap(t *testing.T, tableSchema *schema.Schema, columns, synthetic [][]byte) *Map {
	cryptotest.SetGlobalRandom(t, 1)
	accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: 1_000_000, PicoDelta: 1000})
	require.NoError(t, err)
	data := &dataset.Dataset{
		Schema:       tableSchema,
		Columns:      columns,
		Patients:     listRows(len(columns[0])),
		PatientCount: len(columns[0]),
	}
	m := Fit(data, synthetic, accountant, maxShare)
	require.NoError(t, m.Validate(tableSchema))
	return m
}

func computeAgeCorrelation(columns [][]byte, column int) float64 {
	var ages, values []float64
	for row, code := range columns[column] {
		if code != missingLactate {
			ages = append(ages, float64(columns[ageColumn][row]))
			values = append(values, float64(code))
		}
	}
	return stat.Correlation(ages, values, nil)
}

func TestMapRestoresCorrelationsAndKeepsDistributions(t *testing.T) {
	actual := drawColumns(1, 100_000, 0.2)
	m := fitMap(t, testSchema, actual, drawColumns(2, 200_000, 0))
	original := drawColumns(3, 100_001, 0)
	moved := drawColumns(3, 100_001, 0)
	m.MoveRows(moved)
	for _, column := range []int{pulseColumn, lactateColumn, sexColumn, yearsColumn} {
		require.InDelta(
			t,
			computeAgeCorrelation(actual, column),
			computeAgeCorrelation(moved, column),
			0.04,
			"column %d",
			column,
		)
	}
	originalShares := labelmodel.CountShares(testSchema, original)
	for column, shares := range labelmodel.CountShares(testSchema, moved) {
		differences := floats.SubTo(shares, shares, originalShares[column])
		require.Less(t, floats.Norm(floats.CumSum(differences, differences), math.Inf(1)), 0.006, "column %d", column)
	}
	require.Equal(t, moved[degreeColumn], moved[yearsColumn])
	for row, code := range original[lactateColumn] {
		require.Equal(t, code == missingLactate, moved[lactateColumn][row] == missingLactate)
	}
}

func TestMapGivesValidCodesForExtremeRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		tableSchema := batchtest.DrawSchema(random, schema.KindTable, 3)
		actual := batchtest.DrawBatch(random, tableSchema, batchtest.ChooseValue(random, 1, 3000))
		m := fitMap(t, tableSchema, actual.Columns, batchtest.DrawBatch(random, tableSchema, 2000).Columns)
		m.MoveRows(actual.Columns)
		require.NoError(t, actual.ValidateCodes())
	}
}
