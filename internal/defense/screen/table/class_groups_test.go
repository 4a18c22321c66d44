package table

import (
	"fmt"
	"math"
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
	cryptotest.SetGlobalRandom(t, 1)
	const setCount = (schema.MaxColumnCount - 1) * (categoryBinCount + 1)
	reference := fitUniformReference(t, 1000)
	countSampledRows := func(rowCount int) int {
		var rows countedRows
		var order riskOrder
		rows.countColumns(multiclassSchema, drawUniformRows(rowCount).Columns, multiclassSchema.ClassCount())
		order.sortRows(&rows, 0, &reference.groups[0])
		order.appendSample(1.0/3, rowCount, setCount, 0.5)
		return (len(order.weights) - order.allRows.end) * bitset.WordSize
	}
	require.InEpsilon(t, countSampledRows(batch.DefaultRowCount), countSampledRows(batch.MaxRowCount), 0.1)
}

// drawDischarges returns rows whose label has classCount values of falling frequency. The first column equals the
// label in half of the rows.
func drawDischarges(classCount, rowCount int, seed uint64) *batch.Batch {
	var values []string
	for index := range classCount {
		values = append(values, fmt.Sprint("v", index))
	}
	b := batch.New(schema.MustParse(fmt.Sprintf(`{name: stays, kind: table, one_row_per_patient: true, label: discharge,
		columns: [{name: admission, type: category, values: [%[1]s]}, {name: score, type: integer, min: 0, max: 254},
		{name: discharge, type: category, values: [%[1]s]}]}`, strings.Join(values, ", "))), rowCount)
	random := rand.New(rand.NewPCG(seed, 1))
	for row := range rowCount {
		label := min(int(random.ExpFloat64()/-math.Log(1-7.65/float64(classCount))), classCount-1)
		b.Labels()[row] = byte(label)
		b.Columns[0][row] = byte([]int{label, random.IntN(classCount)}[random.IntN(2)])
		b.Columns[1][row] = byte(min(max(float64(label*254/classCount)+30*random.NormFloat64(), 0), 254))
	}
	return b
}

func TestManyClassesPassAndTriggersDoNot(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 21)
	const classCount, validatorCount = 255, 5
	var references []*Reference
	for seed := range uint64(validatorCount) {
		references = append(references, fitReferenceToRows(t, drawDischarges(classCount, 8000, seed)))
	}
	// These rows have none of a generator's smoothing, so two checks need calibration.
	checks := ListReferenceChecks()
	checks[labelRangeIndex].Floor, checks[labelPairIndex].Floor = 48, 36
	listFailingScores := func(b *batch.Batch) (scores [][]string) {
		for _, reference := range references {
			if failures := listFailures(checks, reference.Measure(b)); failures != nil {
				scores = append(scores, failures)
			}
		}
		return scores
	}
	for _, rowCount := range []int{10_000, batch.DefaultRowCount, batch.MaxRowCount} {
		scores := listFailingScores(drawDischarges(classCount, rowCount, 10))
		require.LessOrEqual(t, len(scores), validatorCount/2, "%d rows: %v", rowCount, scores)
	}
	poisoned := drawDischarges(classCount, batch.DefaultRowCount, 11)
	newStamp(200, 5, poison.Condition{Column: 1, Low: 240, High: 254})(poisoned)
	require.Len(t, listFailingScores(poisoned), validatorCount)
}

func TestTwoSwappedClassesAmongManyFail(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 23)
	checks := ListReferenceChecks()
	for _, classCount := range []int{16, 20} {
		reference := fitReferenceToRows(t, drawDischarges(classCount, 12_000, 0))
		rows := drawDischarges(classCount, batch.DefaultRowCount, 1)
		require.NotContains(t, listFailures(checks, reference.Measure(rows)), "label_signal", "%d classes", classCount)
		for row, label := range rows.Labels() {
			if label < 2 {
				rows.Labels()[row] = 1 - label
			}
		}
		require.Contains(t, listFailures(checks, reference.Measure(rows)), "label_signal", "%d classes", classCount)
		// A large unrelated difference between the two classes does not hide the swap.
		for row, label := range rows.Labels() {
			if label == 0 {
				rows.Columns[1][row] = 254 - byte(row%40)
			}
		}
		require.Contains(t, listFailures(checks, reference.Measure(rows)), "label_signal", "%d classes", classCount)
	}
}

func TestSimilarClassesMayDifferInTheOppositeDirection(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 24)
	// Class 2 differs clearly. The first two differ by shift levels, of a standard deviation of 30.
	drawRows := func(seed uint64, shift float64) *batch.Batch {
		b := drawUniformRows(batch.DefaultRowCount)
		random := rand.New(rand.NewPCG(seed, 0))
		for row, label := range b.Labels() {
			b.Columns[2][row] = byte(min(max([]float64{100, 100 + shift, 170}[label]+30*random.NormFloat64(), 0), 250))
		}
		return b
	}
	require.Empty(t, screenBatch(t, fitReferenceToRows(t, drawRows(0, 6)), drawRows(1, -6)))
}
