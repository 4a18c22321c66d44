package tabular

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/assert"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/slowtest"
)

var skewedSchema = schema.MustParse(`{name: skewed, kind: table, one_row_per_patient: true, columns: [
	{name: rare_test, type: float, min: 0.1, max: 100000, scale: log},
	{name: common_test, type: float, min: 0.01, max: 10000, scale: log},
	{name: cost, type: float, min: 0, max: 1000000},
	{name: high_tail, type: integer, min: 0, max: 200},
	{name: low_tail, type: integer, min: 0, max: 250},
	{name: far_cluster, type: float, min: 1, max: 20000, scale: log}]}`)

// skewedColumns describes each column of skewedSchema. Its tail is the values that isInTail accepts.
var skewedColumns = []struct {
	observedShare float64
	drawValue     func(random *rand.Rand) float64
	isInTail      func(value float64) bool
}{
	{
		0.04,
		func(r *rand.Rand) float64 { return 8 * math.Exp(1.1*r.NormFloat64()) },
		func(v float64) bool { return v > 50 },
	},
	{
		0.8,
		func(r *rand.Rand) float64 { return 0.5 * math.Exp(0.9*r.NormFloat64()) },
		func(v float64) bool { return v > 4 },
	},
	{
		1,
		func(r *rand.Rand) float64 { return 2e4 * math.Exp(0.9*r.NormFloat64()) },
		func(v float64) bool { return v > 16e4 },
	},
	{1, func(r *rand.Rand) float64 {
		if r.Float64() < 0.012 {
			return 70 + 130*r.Float64()
		}
		return 35 + 6*r.NormFloat64()
	}, func(v float64) bool { return v > 65 }},
	{0.7, func(r *rand.Rand) float64 {
		if r.Float64() < 0.03 {
			return 150 * r.Float64()
		}
		return 200 + 10*r.NormFloat64()
	}, func(v float64) bool { return v < 155 }},
	{0.4, func(r *rand.Rand) float64 {
		if r.Float64() < 0.03 {
			return 400 * math.Exp(0.5*r.NormFloat64())
		}
		return 20 * math.Exp(0.5*r.NormFloat64())
	}, func(v float64) bool { return v > 120 }},
}

func drawSkewedRows(seed uint64, rowCount int) *batch.Batch {
	random, rows := rand.New(rand.NewPCG(seed, 1)), batch.New(skewedSchema, rowCount)
	for index, column := range skewedColumns {
		for row := range rowCount {
			value := math.NaN()
			if random.Float64() < column.observedShare {
				value = column.drawValue(random)
			}
			rows.Columns[index][row] = skewedSchema.Columns[index].EncodeNumber(value)
		}
	}
	return rows
}

// summarizeColumn returns the mean of the observed cells, their share in the tail, and the share of missing cells.
func summarizeColumn(rows *batch.Batch, index int) (mean, tailShare, missingShare float64) {
	levels, observedCount := skewedSchema.Columns[index].Levels(), 0.0
	for _, code := range rows.Columns[index] {
		if int(code) < len(levels) {
			observedCount, mean = observedCount+1, mean+levels[code]
			if skewedColumns[index].isInTail(levels[code]) {
				tailShare++
			}
		}
	}
	return mean / observedCount, tailShare / observedCount, 1 - observedCount/float64(rows.RowCount)
}

func TestViewKeepsTheMeanTheTailAndTheMissingShareOfSkewedColumns(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 1)
	var publishers []*batch.Batch
	for site := range uint64(16) {
		publishers = append(publishers, synthesizeRows(t, drawSkewedRows(site, 24_000), 50_000))
	}
	_, model := fitView(t, publishers, 1)
	view, _ := model.Render(nil, [32]byte{}, 400_000)
	truth := drawSkewedRows(16, 1_000_000)
	for index, column := range skewedSchema.Columns {
		expectedMean, expectedTail, expectedMissing := summarizeColumn(truth, index)
		mean, tail, missing := summarizeColumn(view, index)
		t.Logf("%s: mean %.2f and tail %.2f times the true ones; missing share %+.4f",
			column.Name, mean/expectedMean, tail/expectedTail, missing-expectedMissing)
		assert.InDelta(t, 0, math.Log(mean/expectedMean), math.Log(1.5), "mean of %s", column.Name)
		assert.InEpsilon(t, expectedTail, tail, 0.25, "tail of %s", column.Name)
		assert.InDelta(t, expectedMissing, missing, 0.01, "missing share of %s", column.Name)
	}
}
