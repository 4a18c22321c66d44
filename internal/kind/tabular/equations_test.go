package tabular

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/test/knownissue"
	"cirrus.example/cirrus/test/slowtest"
)

// The constraints have a small difference of large numbers, a chain of equalities, and a tolerance.
var equationSchema = schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: died, columns: [
	{name: weight, type: integer, min: 30, max: 200}, {name: last_weight, type: integer, min: 30, max: 200},
	{name: gain, type: integer, min: -50, max: 50}, {name: crp, type: float, min: 0.1, max: 500, scale: log},
	{name: last_crp, type: float, min: 0.1, max: 500, scale: log}, {name: max_crp, type: float, min: 0.1, max: 500, scale: log},
	{name: pounds, type: float, min: 60, max: 450}, {name: died, type: category, values: ["0", "1"]}],
	constraints: ["gain = weight - last_weight", "crp IS NULL OR last_crp = crp", "max_crp = last_crp",
	"pounds - 2.2 * weight BETWEEN -2 AND 2"]}`)

func drawEquationRows(seed uint64, rowCount int) *batch.Batch {
	random, rows := rand.New(rand.NewPCG(seed, 1)), batch.New(equationSchema, rowCount)
	for row := range rowCount {
		observe := func(share, value float64) float64 {
			if random.Float64() < share {
				return value
			}
			return math.NaN()
		}
		weight, severity := math.Round(100+14*random.NormFloat64()), random.NormFloat64()
		gain, lastCRP := observe(0.7, math.Round(3*random.NormFloat64())), observe(0.5, 10*math.Exp(severity))
		for column, value := range []float64{
			weight, weight - gain, gain, observe(0.4, lastCRP), lastCRP, lastCRP, observe(0.25, 2.2*weight),
		} {
			rows.Columns[column][row] = equationSchema.Columns[column].EncodeNumber(value)
		}
		rows.Labels()[row] = byte(random.Float64() + computeSigmoid(severity-2))
	}
	return rows
}

// listObservedCodes returns the cells on the column's own scale, on which a few extreme ones do not decide the spread.
func listObservedCodes(rows *batch.Batch, column int) (values []float64) {
	for _, code := range rows.Columns[column] {
		if code != rows.Schema.Columns[column].MissingCode() {
			values = append(values, float64(code))
		}
	}
	return values
}

func TestEqualityConstraintsKeepTheMissingShareAndTheSpreadOfEachColumn(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 1)
	var publishers []*batch.Batch
	for site := range uint64(3) {
		fitted, err := Kind{}.FitGenerator(convertToDataset(drawEquationRows(site, 30_000)), newAccountant(t))
		require.NoError(t, err)
		loaded, err := Kind{}.LoadGenerator(equationSchema, fitted.Marshal())
		require.NoError(t, err)
		rows, err := generator.Sample(equationSchema, loaded, [32]byte{}, 40_000)
		require.NoError(t, err)
		publishers = append(publishers, rows)
	}
	_, model := fitView(t, publishers, 1)
	view, _, err := aggregate.Render(equationSchema, model, nil, [32]byte{}, 100_000)
	require.NoError(t, err)
	require.NoError(t, view.CheckConstraints())
	truth := drawEquationRows(3, view.RowCount)
	for column := range equationSchema.LabelIndex() {
		name := equationSchema.Columns[column].Name
		expected, actual := listObservedCodes(truth, column), listObservedCodes(view, column)
		t.Logf("%s: %.2f of the observed cells, %.2f of the standard deviation", name,
			float64(len(actual))/float64(len(expected)), stat.StdDev(actual, nil)/stat.StdDev(expected, nil))
		assert.InEpsilon(t, len(expected), len(actual), 0.05, "observed cells of %s", name)
		assert.InEpsilon(t, stat.StdDev(expected, nil), stat.StdDev(actual, nil), 0.07, "spread of %s", name)
	}
}

// measureObservedShare returns the share of a generator's rows with a first number. Half of the real rows have one.
func measureObservedShare(t *testing.T, constraints string) float64 {
	const rowCount = 10_000
	tableSchema := schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, columns: [
		{name: first, type: integer, min: 0, max: 199}, {name: second, type: integer, min: 0, max: 199},
		{name: third, type: integer, min: 0, max: 199}], constraints: [` + constraints + "]}")
	cryptotest.SetGlobalRandom(t, 1)
	random, rows := rand.New(rand.NewPCG(1, 1)), batch.New(tableSchema, rowCount)
	for row := range rowCount {
		code := byte(random.IntN(200))
		if row%2 == 0 {
			code = tableSchema.Columns[0].MissingCode()
		}
		for _, cells := range rows.Columns {
			cells[row] = code
		}
	}
	fitted, err := Kind{}.FitGenerator(convertToDataset(rows), newAccountant(t))
	require.NoError(t, err)
	loaded, err := Kind{}.LoadGenerator(tableSchema, fitted.Marshal())
	require.NoError(t, err)
	sample, err := generator.Sample(tableSchema, loaded, [32]byte{}, rowCount)
	require.NoError(t, err)
	share := float64(len(listObservedCodes(sample, 0))) / rowCount
	t.Logf("%s: %.3f of the cells are observed", constraints, share)
	return share
}

// Rows that break an unsolved equality are drawn again, which favors missing cells.
func TestEqualitiesJoinedByAndKeepTheMissingShare(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, constraints := range []string{
		`"first = second", "second = third"`,
		`"first = second AND second = third"`,
		`"first IS NULL OR (second = first AND third = first)"`,
		`"NOT (first <> second OR second <> third)"`,
		`"first >= second - 1 AND second = third AND first <= second + 1"`,
		`"(first IS NULL AND second IS NULL AND third IS NULL) OR (first = second AND second = third)"`,
	} {
		assert.InDelta(t, 0.5, measureObservedShare(t, constraints), 0.025, constraints)
	}
}

// All real rows lie on the boundary, so no model's valid rows have the levels' shares.
func TestTightInequalitiesKeepTheMissingShare(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, constraints := range []string{`"first <= second"`, `"first + second <= third * 2"`} {
		assert.InDelta(t, 0.5, measureObservedShare(t, constraints), 0.025, constraints)
	}
}

// The true missing share would leave under 5% of the drawn rows valid.
func TestChainOfTightInequalitiesKeepsTheMissingShare(t *testing.T) {
	slowtest.SkipIfShort(t)
	share := measureObservedShare(t, `"first <= second", "second <= third"`)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.InDelta(t, 0.5, share, 0.025) })
}
