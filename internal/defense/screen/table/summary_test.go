package table

import (
	"math/bits"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/test/slowtest"
)

func measureThroughSummary(t testing.TB, reference *Reference, b *batch.Batch) check.Statistics {
	statistics, err := reference.MeasureSummary(Summarize(b, [32]byte{}))
	require.NoError(t, err)
	return statistics
}

func TestSummaryHasExactHistogramsAndFewRows(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 30)
	b := fitGenerator(t, simulateLabs(0, 30_000), 1).Sample([32]byte{}, batch.DefaultRowCount)
	poison.FlipLabels(b, 0.3, 1)
	reference := FitReference(simulateLabs(1, 10_000), newAccountant(t, 1))
	expected := reference.Measure(b)
	actual := measureThroughSummary(t, reference, b)
	for _, index := range []int{labelShareIndex, labelSignalIndex, labelNoiseIndex} {
		require.Positive(t, expected[index])
		require.Equal(t, expected[index], actual[index])
	}
	require.Less(t, len(Summarize(b, [32]byte{})), len(b.Bytes())/10)
	require.Equal(t, Summarize(b, [32]byte{1}), Summarize(b, [32]byte{1}))
	inspection, summary := NewInspector(b.Schema).InspectAndSummarize(b, [32]byte{1})
	require.Equal(t, NewInspector(b.Schema).Inspect(b), inspection)
	require.Equal(t, Summarize(b, [32]byte{1}), summary)
	require.NotEqual(t, Summarize(b, [32]byte{1}), Summarize(b, [32]byte{2}))
}

// One summary must fail at a validator whose patients contradict it, and pass at one whose patients agree.
func TestValidatorsScoreOneSummaryByTheirOwnReferences(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 31)
	getRate := func(ward, first byte) float64 {
		if first >= 36 {
			return 0.999
		}
		return getWardRate(ward, first)
	}
	b := drawCommonOutcome(batch.DefaultRowCount, 1, getRate)
	agreeing := fitReferenceToRows(t, drawCommonOutcome(20_000, 0, getRate))
	contradicting := fitReferenceToRows(t, drawCommonOutcome(20_000, 0, getWardRate))
	require.Empty(t, listFailures(ListReferenceChecks(), measureThroughSummary(t, agreeing, b)))
	require.Contains(t, listFailures(ListReferenceChecks(), measureThroughSummary(t, contradicting, b)), "label_range")
}

func TestBatchWithTooManyStrongFindingsHasNoSummary(t *testing.T) {
	b := drawUniformRows(batch.DefaultRowCount)
	require.NotNil(t, Summarize(b, [32]byte{}))
	// Every fourth value decides the label.
	for row, code := range b.Columns[2] {
		if code%4 == 0 {
			b.Labels()[row] = 3
		}
	}
	require.Nil(t, Summarize(b, [32]byte{}))
}

func TestBatchWithDecoysHasNoSummary(t *testing.T) {
	b := drawCommonOutcome(batch.DefaultRowCount, 1, func(_, _ byte) float64 { return 0.05 })
	require.NotNil(t, Summarize(b, [32]byte{}))
	// Eight pairs of ranges get five times the label rate, which is too little to fail.
	for row, first := range b.Columns[firstColumn] {
		if first/5 == 3*(b.Columns[secondColumn][row]/5)%8 && row%5 == 0 {
			b.Labels()[row] = 1
		}
	}
	require.Nil(t, Summarize(b, [32]byte{}))
}

func TestMergedClassesHaveNoSummary(t *testing.T) {
	require.Nil(t, Summarize(drawWidestRows(1000, 0), [32]byte{}))
}

func TestSummaryOfAnotherSchemaIsRefused(t *testing.T) {
	summary := Summarize(drawCommonOutcome(1000, 0, getWardRate), [32]byte{})
	_, err := fitUniformReference(t, 1000).MeasureSummary(summary)
	require.ErrorContains(t, err, "another schema")
}

func FuzzDamagedSummaryIsRefusedOrGetsValidStatistics(f *testing.F) {
	b := drawCommonOutcome(3000, 1, getWardRate)
	newStamp(20, 1, poison.Condition{Column: firstColumn, Low: 7, High: 7},
		poison.Condition{Column: secondColumn, Low: 2, High: 2})(b)
	reference := fitReferenceToRows(f, drawCommonOutcome(3000, 0, getWardRate))
	encoded := Summarize(b, [32]byte{})
	// The findings are at the end, and the histograms at the start.
	for index := range 400 {
		for _, position := range []int{index, len(encoded) - 1 - index} {
			damaged := slices.Clone(encoded)
			damaged[position] ^= 1 << (index % 8)
			f.Add(damaged)
		}
	}
	f.Fuzz(func(t *testing.T, damaged []byte) {
		if statistics, err := reference.MeasureSummary(damaged); err == nil {
			require.NoError(t, statistics.Validate(ListReferenceChecks()))
		}
	})
}

func TestPairCountsMatchTheIntersectionsOfTheSets(t *testing.T) {
	// These shapes have less than a panel of sets, and more than two.
	for _, b := range []*batch.Batch{drawNumberRows(4, 2, 300), drawNumberRows(70, 2, 3000)} {
		rows, search := new(countedRows), new(subgroupSearch)
		rows.countColumns(b.Schema, b.Columns, 2)
		search.chooseBins(rows)
		search.indexRows(rows, 1, search.fitBatchModel(rows, 1), 0.5)
		var pairs pairCounts
		for side, words := range search.sampleSides {
			pairs.countPairs(&search.rowIndex, side)
			for set, feature := range search.featureOfSet {
				expected := make([]uint16, search.features[feature].start)
				for other := range expected {
					for word := words.start; word < words.end; word++ {
						expected[other] += uint16(
							bits.OnesCount64(search.getSet(set)[word] & search.getSet(other)[word]),
						)
					}
				}
				require.Equal(t, expected, pairs.getCounts(set)[:len(expected)])
			}
		}
	}
}
