package table

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/bitset"
)

// drawWidestRows returns uniform rows of the schema that costs most to score: the most columns and
// classes, and the most bins in each column. The label is column 0.
func drawWidestRows(rowCount int, seed uint64) *batch.Batch {
	var values, columns []string
	for index := range schema.MaxLevelCount {
		values = append(values, fmt.Sprint("v", index))
	}
	for index := range schema.MaxColumnCount {
		columns = append(
			columns,
			fmt.Sprintf("{name: c%d, type: category, values: [%s]}", index, strings.Join(values, ", ")),
		)
		values = values[:categoryBinCount]
	}
	const header = "{name: wide, kind: table, one_row_per_patient: true, label: c0, columns: ["
	b := batch.New(schema.MustParse(header+strings.Join(columns, ", ")+"]}"), rowCount)
	random := rand.New(rand.NewPCG(5, seed))
	for column, codes := range b.Columns {
		for row := range codes {
			codes[row] = byte(random.IntN(b.Schema.Columns[column].LevelCount()))
		}
	}
	return b
}

func TestOnlyTheSmallestClassesAreMerged(t *testing.T) {
	classCounts := []float64{900, 10, 50, 20, 25}
	require.Equal(t, [][]int{{0}, {1}, {2}, {3}, {4}}, groupClasses(classCounts, 5))
	require.Equal(t, [][]int{{0}, {2}, {3, 1, 4}}, groupClasses(classCounts, 3))
}

func TestWidestSchemaNeedsFewSearchesAndRejectsTriggers(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 10)
	reference := fitReferenceToRows(t, drawWidestRows(5000, 0))
	require.Len(t, reference.groups, 8)
	b := drawWidestRows(batch.DefaultRowCount, 1)
	newStamp(80, 200, poison.Condition{Column: 17, Low: 3, High: 3}, poison.Condition{Column: 90, Low: 20, High: 20})(b)
	require.Equal(t, []string{"label_pair"}, listFailures(ListReferenceChecks(), reference.Measure(b)))
	require.EqualValues(t, 200, b.Labels()[0], "scoring must not modify the batch")
}

func TestSampleStopsGrowingAtMaxIndexSize(t *testing.T) {
	const setCount = (schema.MaxColumnCount - 1) * (categoryBinCount + 1)
	reference := fitUniformReference(t, 1000)
	countSampledRows := func(rowCount int) int {
		var rows countedRows
		var order riskOrder
		rows.countColumns(multiclassSchema, drawUniformRows(rowCount).Columns, multiclassSchema.ClassCount())
		order.sortRows(&rows, 0, &reference.groups[0])
		order.appendSample(1.0/3, rowCount, setCount, 0.5)
		return (order.sample.end - order.sample.start) * bitset.WordSize
	}
	require.InEpsilon(t, countSampledRows(batch.DefaultRowCount), countSampledRows(batch.MaxRowCount), 0.1)
}
