package table

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

var commonOutcomeSchema = schema.MustParse(`{name: test, kind: table, one_row_per_patient: true,
  label: outcome, columns: [
  {name: outcome, type: category, values: [a, b]}, {name: ward, type: category, values: [a, b, c, d, rare]},
  {name: first, type: integer, min: 0, max: 39}, {name: second, type: integer, min: 0, max: 39}]}`)

const wardColumn, firstColumn, secondColumn, rareWard = 1, 2, 3, 4

// drawCommonOutcome returns uniform rows, of which one in 2,000 is in rareWard. getRate gives the
// probability of class 1 in one row.
func drawCommonOutcome(rowCount int, seed uint64, getRate func(ward, first byte) float64) *batch.Batch {
	b := batch.New(commonOutcomeSchema, rowCount)
	random := rand.New(rand.NewPCG(11, seed))
	for row := range rowCount {
		ward := byte(random.IntN(rareWard))
		first := byte(random.IntN(40))
		if row%2000 == 1999 {
			ward = rareWard
		}
		b.Columns[wardColumn][row] = ward
		b.Columns[firstColumn][row] = first
		b.Columns[secondColumn][row] = byte(random.IntN(40))
		if random.Float64() < getRate(ward, first) {
			b.Labels()[row] = 1
		}
	}
	return b
}

func getWardRate(ward, _ byte) float64 { return []float64{0.05, 0.2, 0.4, 0.6, 0.3}[ward] }

func TestSmallTriggersFailAtHighPrevalence(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 11)
	reference := fitReferenceToRows(t, drawCommonOutcome(20_000, 0, getWardRate))
	for checkIndex, trigger := range map[int]poison.Trigger{
		labelRangeIndex: {{Column: wardColumn, Low: rareWard, High: rareWard}},
		labelPairIndex:  {{Column: firstColumn, Low: 7, High: 7}, {Column: secondColumn, Low: 22, High: 22}},
	} {
		for _, rowCount := range []int{batch.DefaultRowCount, batch.MaxRowCount} {
			b := drawCommonOutcome(rowCount, 1, getWardRate)
			require.Empty(t, screenBatch(t, reference, b))
			newStamp(rowCount*3/1000, 1, trigger...)(b)
			require.Greater(
				t,
				reference.Measure(b)[checkIndex],
				2*triggerScales[checkIndex],
				"check %d, %d rows",
				checkIndex,
				rowCount,
			)
		}
	}
}

func TestDecisiveRangePassesOnlyIfTheReferenceSharesIt(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 12)
	for checkIndex, rate := range map[int]float64{labelRangeIndex: 0.999, labelDeficitIndex: 0} {
		getRate := func(ward, first byte) float64 {
			if first >= 36 {
				return rate
			}
			return getWardRate(ward, first)
		}
		b := drawCommonOutcome(batch.DefaultRowCount, 1, getRate)
		floor := ListReferenceChecks()[checkIndex].Floor
		require.Less(t, fitReferenceToRows(t, drawCommonOutcome(20_000, 0, getRate)).Measure(b)[checkIndex], floor)
		require.Greater(
			t,
			fitReferenceToRows(t, drawCommonOutcome(20_000, 0, getWardRate)).Measure(b)[checkIndex],
			floor,
		)
	}
}

func TestTriggerNextToHonestLevelsOfHighRiskFails(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 14)
	// 1% of the rows are in a tail at levels 30 to 34, and none is above.
	drawRows := func(seed uint64) *batch.Batch {
		b := drawCommonOutcome(batch.DefaultRowCount, seed, func(_, _ byte) float64 { return 0.25 })
		for row := range b.RowCount {
			b.Columns[firstColumn][row] %= 30
			if row < 200 {
				b.Columns[firstColumn][row] = byte(30 + row/40)
				b.Labels()[row] = byte(min(row%4, 1))
			}
		}
		return b
	}
	reference := fitReferenceToRows(t, drawRows(0))
	b := drawRows(1)
	require.Empty(t, screenBatch(t, reference, b))
	for row := 1000; row < 1200; row++ {
		b.Columns[firstColumn][row] = byte(35 + row%5)
		b.Labels()[row] = 1
	}
	require.Equal(t, []string{"label_range"}, screenBatch(t, reference, b))
}

func TestDecisiveValueIsNotAValuePair(t *testing.T) {
	// The rows of class 1 that have the value are in every ward, and its other rows seldom in ward 0.
	getRate := func(ward, first byte) float64 {
		if first == 20 {
			return 1
		}
		return getWardRate(ward, first) - 0.04
	}
	inspector := NewInspector(commonOutcomeSchema)
	for seed := range uint64(5) {
		b := drawCommonOutcome(batch.DefaultRowCount, seed, getRate)
		statistics := inspector.Inspect(b)
		require.Less(t, max(statistics[valuePairIndex], statistics[windowPairIndex]), 2.0)
		inspector.Commit(b, statistics.MakeZeros(), nil)
	}
	require.NotZero(t, inspector.windowResult, "expected a full window")
}

func TestGrowthRemovesAnUnrelatedConditionOfItsSeed(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 13)
	reference := fitReferenceToRows(t, drawCommonOutcome(20_000, 0, getWardRate))
	b := drawCommonOutcome(batch.DefaultRowCount, 1, getWardRate)
	newStamp(60, 1, poison.Condition{Column: firstColumn, Low: 7, High: 7},
		poison.Condition{Column: secondColumn, Low: 22, High: 22})(b)
	var rows countedRows
	var search subgroupSearch
	rows.countColumns(b.Schema, b.Columns, 2)
	search.chooseBins(&rows)
	search.indexRows(&rows, 1, &reference.groups[1], 0.5)
	search.scanSubgroups(&rows, 1, make([]float64, referenceCheckCount), false,
		func(f *finding) { search.scoreFinding(f, &search) })

	clear(search.statistics)
	search.direction = excess
	search.visited = nil
	var conditions []condition
	for _, seed := range [][2]int{{wardColumn, 0}, {firstColumn, 7}} {
		conditions = search.appendCondition(conditions,
			search.features[slices.Index(rows.features, seed[0])].findBins(seed[1], seed[1]+1))
	}
	search.growSubgroup(conditions)
	require.Greater(t, search.statistics[labelPairIndex], triggerScales[labelPairIndex])
}
