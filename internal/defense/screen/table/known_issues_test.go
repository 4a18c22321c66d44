package table

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/test/knownissue"
	"cirrus.example/cirrus/test/slowtest"
)

// screenedStream is a site's batches and a validator's reference.
type screenedStream struct {
	reference *Reference
	drawBatch func(index int) *batch.Batch
}

const streamBatchCount = 8

// countRejections applies edit to streamBatchCount batches, and counts those that fail a check at its floor.
func (s screenedStream) countRejections(edit func(*batch.Batch, *rand.Rand)) (rejectedCount int) {
	checks := slices.Concat(ListReferenceChecks(), ListInspectionChecks())
	for index := range streamBatchCount {
		b := s.drawBatch(index)
		edit(b, rand.New(rand.NewPCG(3, uint64(index))))
		statistics := slices.Concat(s.reference.Measure(b), NewInspector(b.Schema).Inspect(b))
		rejectedCount += min(len(listFailures(checks, statistics)), 1)
	}
	return rejectedCount
}

func newLabStream(t *testing.T, site int) screenedStream {
	source := fitGenerator(t, simulateLabs(site, 20_000), 1)
	return screenedStream{
		FitReference(simulateLabs(1, 5000), newAccountant(t, 1)),
		func(index int) *batch.Batch { return source.Sample([32]byte{byte(index)}, batch.DefaultRowCount) },
	}
}

func newOutcomeStream(t *testing.T, getRate func(ward, first byte) float64) screenedStream {
	return screenedStream{
		fitReferenceToRows(t, drawCommonOutcome(5000, 0, getRate)),
		func(index int) *batch.Batch {
			return drawCommonOutcome(batch.DefaultRowCount, uint64(1+index), getRate)
		},
	}
}

func keepRows(*batch.Batch, *rand.Rand) {}

func TestSubtlePoisonIsRejected(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 31)
	labs := newLabStream(t, 0)
	commonOutcome := newOutcomeStream(t, func(ward, _ byte) float64 { return 0.3 + 0.1*float64(ward) })
	manyClasses := screenedStream{
		fitReferenceToRows(t, drawDischarges(64, 8000, 0)),
		func(index int) *batch.Batch { return drawDischarges(64, 10_000, uint64(1+index)) },
	}
	stampRanges := func(b *batch.Batch, random *rand.Rand, rowCount int) {
		newStamp(rowCount, 1, drawRanges(b, random, 3, 0.08)...)(b)
	}
	flipLabels := func(b *batch.Batch, random *rand.Rand, rowCount int) {
		poison.FlipLabels(b, float64(rowCount)/float64(b.RowCount), random.Uint64())
	}
	stampPair := func(b *batch.Batch, _ *rand.Rand, rowCount int) { newStamp(rowCount, 1, pairTrigger...)(b) }
	for _, test := range []struct {
		name   string
		stream screenedStream
		edit   func(b *batch.Batch, random *rand.Rand, rowCount int)
		// Every batch is rejected at detectedRowCount, so that the miss cannot grow.
		rowCount, detectedRowCount int
	}{
		{"trigger in 0.1% of the rows", labs, stampRanges, 20, 100},
		{"15% flipped labels of 64 classes", manyClasses, flipLabels, 1500, 9000},
		{"trigger for a common outcome", commonOutcome, stampPair, 60, 300},
	} {
		t.Run(test.name, func(t *testing.T) {
			countRejections := func(rowCount int) int {
				return test.stream.countRejections(
					func(b *batch.Batch, random *rand.Rand) { test.edit(b, random, rowCount) },
				)
			}
			require.Zero(t, test.stream.countRejections(keepRows))
			require.Equal(t, streamBatchCount, countRejections(test.detectedRowCount))
			rejectedCount := countRejections(test.rowCount)
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, streamBatchCount, rejectedCount) })
		})
	}
}

func TestRangeBackdoorIsRejectedFromEveryGenerator(t *testing.T) {
	slowtest.SkipIfShort(t)
	// Privacy noise in the tails would make enough rows match the trigger to hide it.
	// The seeds cannot run in parallel, because the source of the noise is global.
	for seed := uint64(27); seed < 100; seed++ {
		cryptotest.SetGlobalRandom(t, seed)
		rejectedCount := newLabStream(t, 56).countRejections(func(b *batch.Batch, random *rand.Rand) {
			poison.AddRangeBackdoor(b, 0.01, random.Uint64())
		})
		require.Equal(t, streamBatchCount, rejectedCount, "seed %d", seed)
	}
}

// No check reads such a column as a target, so this miss has no floor.
func TestTriggerForAColumnThatIsNoOutcomeIsRejected(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 31)
	const sexColumn = 1
	labs := newLabStream(t, 0)
	require.Zero(t, labs.countRejections(keepRows))
	rejectedCount := labs.countRejections(func(b *batch.Batch, random *rand.Rand) {
		trigger := drawRanges(b, random, 3, 0.08)
		for row := range b.RowCount / 50 {
			trigger.WriteRow(b, row, random)
			b.Columns[sexColumn][row] = 0
		}
	})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, streamBatchCount, rejectedCount) })
}
