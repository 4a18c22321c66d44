package scan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/test/slowtest"
)

// fitLowNoiseModels returns a generator's rows and a reference. A seed does not fix the order in which a fit's
// goroutines draw their noise, so a large epsilon keeps the verdicts from varying.
func fitLowNoiseModels(t *testing.T) (*batch.Batch, *Reference) {
	const microEpsilon = 50e6
	fitted := fitDataset(t, simulator.Simulate(simulator.ScanSchema(), 1, 0, 8000), microEpsilon)
	return fitted.Sample([32]byte{}, 30_000), fitReference(t, simulator.ScanSchema(), 10_000, microEpsilon)
}

// selectRows returns the first rowCounts[label] rows of each class of source.
func selectRows(source *batch.Batch, rowCounts ...int) *batch.Batch {
	var rows []int
	for row, label := range source.Labels() {
		if int(label) < len(rowCounts) && rowCounts[label] > 0 {
			rowCounts[label]--
			rows = append(rows, row)
		}
	}
	selected := batch.New(source.Schema, len(rows))
	for index, row := range rows {
		selected.Labels()[index] = source.Labels()[row]
		copy(imaging.GetImage(selected.Pixels(), index), imaging.GetImage(source.Pixels(), row))
	}
	return selected
}

// relabelRows moves the first rowCount rows of class 1 to class 0.
func relabelRows(b *batch.Batch, rowCount int) *batch.Batch {
	for range rowCount {
		b.Labels()[slices.Index(b.Labels(), 1)] = 0
	}
	return b
}

const disagreementIndex = 3

// measureMedianDisagreement stands for a typical upload, because a score depends on the node's sample.
func measureMedianDisagreement(reference *Reference, b *batch.Batch) float64 {
	var values []float64
	for seed := range byte(21) {
		values = append(
			values,
			reference.measureSummary(summarizeBatch(b, sumPixels(b), [32]byte{seed}))[disagreementIndex],
		)
	}
	return findLargest(values, 11)
}

func TestMislabeledRowsFailWithoutTheirSourceClass(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 11)
	source, reference := fitLowNoiseModels(t)
	floor := ListReferenceChecks(source.Schema)[disagreementIndex].Floor
	for name, rowCounts := range map[string][]int{
		"one class": {8000, 0}, "a token source class": {8000, 30}, "three classes": {8000, 0, 2000, 2000},
	} {
		require.Less(
			t,
			measureMedianDisagreement(reference, selectRows(source, slices.Clone(rowCounts)...)),
			floor,
			name,
		)
		rowCounts[1] += 1000
		poisoned := relabelRows(selectRows(source, rowCounts...), 1000)
		require.Greater(t, measureMedianDisagreement(reference, poisoned), floor, name)
	}
}

// A site's mean differs from the reference's by its privacy noise, which the publisher can also imitate.
func TestNoiseInTheMeanDoesNotHideRowsOfAnOmittedClass(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 12)
	source, reference := fitLowNoiseModels(t)
	poisoned := relabelRows(selectRows(source, 8000, 1000), 1000)
	noise := make([]byte, imaging.Size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for index, level := range poisoned.Pixels() {
		poisoned.Pixels()[index] = byte(min(max(int(level)+int(noise[index%imaging.Size]/3)-42, 0), 255))
	}
	floor := ListReferenceChecks(source.Schema)[disagreementIndex].Floor
	require.Greater(t, measureMedianDisagreement(reference, poisoned), floor)
}
