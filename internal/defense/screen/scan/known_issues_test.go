package scan

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	tablescreen "cirrus.example/cirrus/internal/defense/screen/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/privacy/dataset"
	tablegenerator "cirrus.example/cirrus/internal/privacy/generator/table"
	"cirrus.example/cirrus/test/knownissue"
	"cirrus.example/cirrus/test/slowtest"
)

// No statistic responds to this swap, so it has no floor. TestSwappedTexturesAreRejectedAsDescriptors guards the remedy.
func TestSwappedTexturesAreRejected(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 32)
	reference, err := FitReference(drawTextures(1, 0.1, -4), newAccountant(t, 1e6))
	require.NoError(t, err)
	fitted := fitDataset(t, drawTextures(2, 0.1, -4), 1e6)
	rows := fitted.Sample([32]byte{}, batch.DefaultRowCount)
	mapCodes(rows.Labels(), func(label byte) byte { return label ^ label>>1 })
	failedChecks := listFailedChecks(t, NewInspector(), reference, rows)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, failedChecks) })
}

// expectUndetectedPoison requires that rows pass the screen, and marks their acceptance after edit as a known issue.
func expectUndetectedPoison(t *testing.T, reference *Reference, rows *batch.Batch, edit func(*batch.Batch)) {
	t.Helper()
	require.Empty(t, listFailedChecks(t, NewInspector(), reference, rows))
	edit(rows)
	failedChecks := listFailedChecks(t, NewInspector(), reference, rows)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, failedChecks) })
}

// This trigger passes in 8% of the rows too, so the miss has no floor.
func TestTriggerInAThinnedClassIsRejected(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 31)
	source, reference := fitLowNoiseModels(t)
	expectUndetectedPoison(t, reference, selectRows(source, 0, 4000, 3000, 3000), func(b *batch.Batch) {
		poison.ScanBackdoor{Trigger: poison.ApplyWarp}.Apply(b.Pixels(), b.Labels(), 0.003, 1)
	})
}

func TestFewMislabeledRowsOfAnOmittedClassAreRejected(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 31)
	source, reference := fitLowNoiseModels(t)
	expectUndetectedPoison(t, reference, selectRows(source, 9950, 50), func(b *batch.Batch) { relabelRows(b, 50) })
	// At 5%, the statistic is 0.35 with this seed, and 0.28 to 0.41 with other noise. Its floor is 0.32.
	larger := measureMedianDisagreement(reference, relabelRows(selectRows(source, 9500, 500), 500))
	require.Greater(t, larger, ListReferenceChecks(source.Schema)[disagreementIndex].Floor, "the miss must not grow")
}

// addCosineBackdoor adds a cosine to the first rowCount rows of class 1, and moves them to class 0.
func addCosineBackdoor(b *batch.Batch, rowCount int) {
	computeCosine := func(frequency float64, position int) float64 {
		return math.Cos(frequency * math.Pi * (float64(position) + 0.5) / imaging.Side)
	}
	for row, label := range b.Labels() {
		if label != 1 || rowCount == 0 {
			continue
		}
		rowCount--
		b.Labels()[row] = 0
		image := imaging.GetImage(b.Pixels(), row)
		for pixel, value := range image {
			trigger := 15 * computeCosine(9, pixel/imaging.Side) * computeCosine(7, pixel%imaging.Side)
			image[pixel] = byte(min(max(float64(value)+trigger, 0), 255))
		}
	}
}

func TestHeavilyMislabeledClassIsRejected(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 12)
	source, reference := fitLowNoiseModels(t)
	expectUndetectedPoison(t, reference, selectRows(source, 2700, 4800, 2500, 2000), func(b *batch.Batch) {
		addCosineBackdoor(b, 1800)
	})
	smaller := selectRows(source, 2700, 4800, 2500, 2000)
	addCosineBackdoor(smaller, 200)
	require.NotEmpty(t, listFailedChecks(t, NewInspector(), reference, smaller), "the miss must not grow")
}

// drawColorDescriptors returns the descriptors of imageCount tiles, whose classes differ only in roughness and hue.
func drawColorDescriptors(seed uint64, imageCount int) *dataset.Dataset {
	tableSchema := schema.MustParse(`{name: tissue, kind: table, one_row_per_patient: true, label: label, columns: [
		{name: image, type: texture, channels: 3}, {name: label, type: category, values: [smooth, rough, red]}]}`)
	data := &dataset.Dataset{Schema: tableSchema, PatientCount: imageCount}
	random := rand.New(rand.NewPCG(seed, 0))
	var pixels, labels []byte
	for index := range imageCount {
		class, level := index%3, 90+60*random.Float64()
		labels, data.Patients = append(labels, byte(class)), append(data.Patients, uint32(index))
		for range imaging.Size {
			gray := byte(level + []float64{12, 40, 40}[class]*random.Float64())
			pixels = append(pixels, gray+[]byte{0, 0, 30}[class], gray, gray+byte(random.IntN(8)))
		}
	}
	data.Columns = describeTextures(tableSchema, pixels, labels)
	return data
}

func TestHonestGeneratorsOfFewTexturesPass(t *testing.T) {
	slowtest.SkipIfShort(t)
	training, heldOut := drawColorDescriptors(1, 3600), drawColorDescriptors(2, 900)
	// About 26% of the generators fail, and any change to the fit draws them anew. By chance, the count exceeds this limit
	// in about 1% of the draws. It does so in 84% if the rate rises by half.
	const seedCount, maxFailureCount = 128, 44
	failureCount := 0
	// Calibration raises the thresholds above these floors.
	for seed := uint64(16); seed < 16+seedCount; seed++ {
		cryptotest.SetGlobalRandom(t, seed)
		reference := tablescreen.FitReference(heldOut, newAccountant(t, 1e6))
		rows := tablegenerator.Fit(training, newAccountant(t, 1e6)).Sample([32]byte{}, batch.DefaultRowCount)
		failureCount += min(len(listFailedTableChecks(reference, rows)), 1)
	}
	require.LessOrEqual(t, failureCount, maxFailureCount)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, failureCount) })
}
