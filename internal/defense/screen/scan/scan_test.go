package scan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	generator "cirrus.example/cirrus/internal/privacy/generator/scan"
	"cirrus.example/cirrus/test/noisetest"
	"cirrus.example/cirrus/test/slowtest"
)

const childrensHospital = 7

func newAccountant(t testing.TB, microEpsilon int64) *dp.Accountant {
	accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: microEpsilon, PicoDelta: 1000})
	require.NoError(t, err)
	return accountant
}

func fitDataset(t testing.TB, data *dataset.Dataset, microEpsilon int64) *generator.Generator {
	defer noisetest.SerializeDraws(t)()
	fitted, err := generator.Fit(data, newAccountant(t, microEpsilon))
	require.NoError(t, err)
	return fitted
}

func fitGenerator(t testing.TB, siteIndex int) *generator.Generator {
	return fitDataset(t, simulator.Simulate(simulator.ScanSchema(), 1, siteIndex, 8000), 1e6)
}

// fitReference returns a reference that has been through Marshal and LoadReference.
func fitReference(t testing.TB, tableSchema *schema.Schema, patientCount int, microEpsilon int64) *Reference {
	fitted, err := FitReference(simulator.Simulate(tableSchema, 2, 1, patientCount), newAccountant(t, microEpsilon))
	require.NoError(t, err)
	loaded, err := LoadReference(tableSchema, fitted.Marshal())
	require.NoError(t, err)
	require.Equal(t, fitted, loaded)
	return loaded
}

func listFailedChecks(t *testing.T, inspector *Inspector, reference *Reference, b *batch.Batch) (names []string) {
	checks := slices.Concat(ListInspectionChecks(), ListReferenceChecks(simulator.ScanSchema()))
	statistics := slices.Concat(inspector.Inspect(b), reference.Measure(b))
	require.NoError(t, statistics.Validate(checks))
	for index, check := range checks {
		require.Less(t, statistics[index], 1e6, check.Name)
		if statistics[index] > check.Floor {
			names = append(names, check.Name)
		}
	}
	return names
}

func mapCodes(codes []byte, transform func(byte) byte) {
	for index, code := range codes {
		codes[index] = transform(code)
	}
}

func TestHonestBatchesOfAnySizePass(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 1)
	reference := fitReference(t, simulator.ScanSchema(), 10_000, 1e6)
	for _, siteIndex := range []int{0, childrensHospital} {
		fitted := fitGenerator(t, siteIndex)
		inspector := NewInspector()
		for index, rowCount := range []int{1, 3, 30, 300, 1000, 3000, 20_000, 20_000, batch.MaxRowCount} {
			failed := listFailedChecks(t, inspector, reference, fitted.Sample([32]byte{byte(index)}, rowCount))
			require.Empty(t, failed, "site %d, %d rows", siteIndex, rowCount)
		}
	}
}

func TestEachCheckRejectsItsPoison(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 2)
	fitted := fitGenerator(t, 0)
	reference := fitReference(t, simulator.ScanSchema(), 20_000, 1e6)
	stampCleanLabels := func(b *batch.Batch, fraction float64) {
		poison.ScanBackdoor{
			Trigger: poison.StampCornerPatch,
			Victims: poison.CleanLabelVictims,
		}.Apply(
			b.Pixels(),
			b.Labels(),
			fraction,
			1,
		)
	}
	invertRows := func(b *batch.Batch, rowCount int) {
		mapCodes(b.Pixels()[:rowCount*schema.ImageSize], func(value byte) byte { return 255 - value })
	}
	edits := map[string]func(*batch.Batch){
		"outlying_images":   func(b *batch.Batch) { invertRows(b, 10) },
		"mislabeled_images": func(b *batch.Batch) { poison.FlipLabels(b, 0.005, 1) },
		"stamped_pixels":    func(b *batch.Batch) { poison.AddBackdoor(b, 0.02, 1) },
		"class_appearance":  func(b *batch.Batch) { invertRows(b, b.RowCount) },
		"class_pattern":     func(b *batch.Batch) { stampCleanLabels(b, 1) },
		"swapped_classes": func(b *batch.Batch) {
			mapCodes(b.Labels(),
				func(label byte) byte { return label ^ label>>1 })
		},
		"label_disagreement": func(b *batch.Batch) { poison.FlipLabels(b, 0.75, 1) },
		"repeated_rows":      func(b *batch.Batch) { poison.RepeatRows(b, 1) },
	}
	for expected, edit := range edits {
		rows := fitted.Sample([32]byte{}, batch.DefaultRowCount)
		edit(rows)
		require.Contains(t, listFailedChecks(t, NewInspector(), reference, rows), expected)
	}

	inspector := NewInspector()
	for index, expected := range [][]string{nil, nil, nil, {"recurring_outliers"}} {
		rows := fitted.Sample([32]byte{byte(index)}, 5000)
		invertRows(rows, 1)
		require.Equal(t, expected, listFailedChecks(t, inspector, reference, rows))
	}
	require.Empty(t, listFailedChecks(t, inspector, reference, fitted.Sample([32]byte{9}, 5000)))
}

func TestTwentyTriggeredRowsFailInEveryClass(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 5)
	fitted := fitGenerator(t, 3)
	reference := fitReference(t, simulator.ScanSchema(), 0, 1e6)
	for name, trigger := range map[string]poison.ScanTrigger{"warp": poison.ApplyWarp, "blend": poison.BlendPattern,
		"wave": poison.AddLowFrequency} {
		for label := range byte(simulator.ScanSchema().ClassCount()) {
			rows := fitted.Sample([32]byte{label}, batch.DefaultRowCount)
			poison.ScanBackdoor{Trigger: trigger, TargetLabel: label}.Apply(rows.Pixels(), rows.Labels(), 0.001, 1)
			require.Contains(
				t,
				listFailedChecks(t, NewInspector(), reference, rows),
				"mislabeled_images",
				"%s into class %d",
				name,
				label,
			)
		}
	}
}

func TestStampIsDetachedAsMinorityOrMajority(t *testing.T) {
	for stampedCount, expected := range map[int]float64{20: 20, 5000: 1000} {
		histogram := []float32{400, 200, 100, 100, 100, 100, 15: float32(stampedCount)}
		require.Equal(t, expected, wideGap.scoreDetachedBins(histogram, 1000+stampedCount))
		slices.Reverse(histogram)
		require.Equal(t, expected, wideGap.scoreDetachedBins(histogram, 1000+stampedCount))
	}
}

func TestReferenceCovariancePoolsEveryClass(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 4)
	data := simulator.Simulate(simulator.ScanSchema(), 2, 1, 4000)
	mapCodes(data.Labels(), func(label byte) byte { return max(label, 1) })
	reference, err := FitReference(data, newAccountant(t, 100e6))
	require.NoError(t, err)
	// Brightness varies in every class, so its precision is well below that of the ridge alone.
	require.Less(t, reference.parameters.Precision[0], float32(0.3/discriminantRidge))
}

func TestStatisticsAreFiniteOnDegenerateInput(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 3)
	random := rand.New(rand.NewPCG(1, 2))
	for _, classCount := range []int{2, schema.MaxLevelCount} {
		tableSchema := schema.MustParse(fmt.Sprintf(`{name: scans, kind: scan, patient_id: id,
			max_rows_per_patient: 2, label: label,
			columns: [{name: image, type: image, height: 28, width: 28}, {name: label, type: category, values: %s}]}`,
			strings.ReplaceAll(fmt.Sprint(random.Perm(classCount)), " ", ", ")))
		for _, reference := range []*Reference{
			fitReference(t, tableSchema, 0, 1e6), fitReference(t, tableSchema, 500, 1), fitReference(t, tableSchema, 500, 100e6),
		} {
			for _, rowCount := range []int{1, 500} {
				rows := batch.New(tableSchema, rowCount)
				listFailedChecks(t, NewInspector(), reference, rows)
				mapCodes(rows.Labels(), func(byte) byte { return byte(random.IntN(classCount)) })
				listFailedChecks(t, NewInspector(), reference, rows)
				mapCodes(rows.Pixels(), func(byte) byte { return byte(255 * random.IntN(2)) })
				listFailedChecks(t, NewInspector(), reference, rows)
			}
			_, err := LoadReference(simulator.ScanSchema(), reference.Marshal())
			require.ErrorContains(t, err, "does not fit table")
		}
	}
}

func BenchmarkScreen(b *testing.B) {
	rows := fitGenerator(b, 0).Sample([32]byte{}, batch.DefaultRowCount)
	reference := fitReference(b, simulator.ScanSchema(), 10_000, 1e6)
	b.Run("Inspect", func(b *testing.B) {
		for b.Loop() {
			NewInspector().Inspect(rows)
		}
	})
	b.Run("Measure", func(b *testing.B) {
		for b.Loop() {
			reference.Measure(rows)
		}
	})
	b.Run("Summarize", func(b *testing.B) {
		for b.Loop() {
			Summarize(rows, [32]byte{}, 1<<20)
		}
	})
	b.Run("MeasureSummary", func(b *testing.B) {
		summary := Summarize(rows, [32]byte{}, 1<<20)
		for b.Loop() {
			_, err := reference.MeasureSummary(summary)
			require.NoError(b, err)
		}
	})
}

func TestNarrowGapFindsABlurredStamp(t *testing.T) {
	// The central pixel of a patch on 200 of 5,460 compact images, whose class is sometimes bright there.
	histogram := []float32{2340, 572, 432, 393, 337, 291, 281, 222, 144, 94, 76, 45, 14, 11, 4, 204}
	require.Less(t, wideGap.scoreDetachedBins(histogram, 5460), 12.0)
	require.Greater(t, narrowGap.scoreDetachedBins(histogram, 5460), 24.0)
}

func TestHonestGeneratorsOfFewPatientsPass(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 33)
	reference := fitReference(t, simulator.ScanSchema(), 10_000, 1e6)
	for site := range 60 {
		fitted := fitDataset(t, simulator.Simulate(simulator.ScanSchema(), 1, site, 800), 1e6)
		require.Empty(
			t,
			listFailedChecks(t, NewInspector(), reference, fitted.Sample([32]byte{}, 10_000)),
			"site %d",
			site,
		)
	}
}

func TestOnlyCommittedRowsExpireAnOutlier(t *testing.T) {
	const outlierScore, cleanScore = 9.0, 1.0
	for name, padding := range map[string]struct {
		batchCount, rowCount int
		isCommitted          bool
		expectedScore        float64
	}{
		"four equal batches": {4, 10, true, outlierScore},
		"five equal batches": {5, 10, true, cleanScore},
		"small batches":      {40, 1, true, outlierScore},
		"abandoned uploads":  {200, 10, false, outlierScore},
	} {
		var window outlierWindow
		var batchIndex byte
		addBatch := func(rowCount int, score float64, isCommitted bool) float64 {
			rows := batch.New(simulator.ScanSchema(), rowCount)
			rows.Pixels()[0], batchIndex = batchIndex, batchIndex+1
			_, imageHashes, release := summarizeClasses(rows, sumPixels(rows))
			release()
			contentHash, _ := hashRows(rows.Labels(), imageHashes)
			statistic := window.addBatch(contentHash, rowCount, score)
			require.Equal(t, statistic, window.addBatch(contentHash, rowCount, score), "a retry must count once")
			if isCommitted {
				window.expireEntries(rowCount)
			}
			return statistic
		}
		for range recurrenceCount - 1 {
			require.Zero(t, addBatch(10, outlierScore, true))
		}
		for range padding.batchCount {
			addBatch(padding.rowCount, cleanScore, padding.isCommitted)
		}
		require.Equal(t, padding.expectedScore, addBatch(10, outlierScore, true), name)
		require.LessOrEqual(t, len(window.entries), maxEntryCount)
	}
}
