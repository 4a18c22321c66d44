package scan

import (
	"fmt"
	"math"
	"math/bits"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/test/noisetest"
	"cirrus.example/cirrus/test/slowtest"
)

func fitGenerator(t testing.TB, data *dataset.Dataset, microEpsilon int64) (*Generator, *dp.Accountant) {
	defer noisetest.SerializeDraws(t)()
	accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: microEpsilon, PicoDelta: 1000})
	require.NoError(t, err)
	generator, err := Fit(data, accountant)
	require.NoError(t, err)
	require.Zero(t, accountant.RemainingShare())
	return generator, accountant
}

// summarizeClass returns a class's share of the rows, its mean image and its pixels' deviation.
func summarizeClass(pixels, labels []byte, label byte) (share float64, mean []float32, deviation float64) {
	mean = make([]float32, imaging.Size)
	values := make([]float32, imaging.Size)
	var rowCount, energy float64
	for row := range labels {
		if labels[row] == label {
			linalg.ConvertBytes(values, imaging.GetImage(pixels, row))
			linalg.AddScaled(mean, values, 1)
			rowCount, energy = rowCount+1, energy+float64(linalg.Dot(values, values))
		}
	}
	linalg.Scale(mean, float32(1/rowCount))
	return rowCount / float64(
			len(labels),
		), mean, math.Sqrt(
			(energy/rowCount - float64(linalg.Dot(mean, mean))) / imaging.Size,
		)
}

func TestSamplesMatchEachClassAndSurviveEncoding(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	data := simulator.Simulate(simulator.ScanSchema(), 1, 0, 12_000)
	generator, _ := fitGenerator(t, data, 1e6)
	samples := generator.Sample([32]byte{1}, 8000)
	for label := range byte(data.Schema.ClassCount()) {
		expectedShare, expectedMean, expectedDeviation := summarizeClass(data.Pixels(), data.Labels(), label)
		share, mean, deviation := summarizeClass(samples.Pixels(), samples.Labels(), label)
		require.InDelta(t, expectedShare, share, 0.03)
		linalg.AddScaled(mean, expectedMean, -1)
		require.Less(
			t,
			math.Sqrt(float64(linalg.Dot(mean, mean))/imaging.Size),
			12.0,
			"root mean square error in gray levels",
		)
		require.InDelta(t, 1, deviation/expectedDeviation, 0.3)
	}

	loaded, err := Load(data.Schema, generator.Marshal())
	require.NoError(t, err)
	require.True(t, slices.Equal(samples.Bytes(), loaded.Sample([32]byte{1}, 8000).Bytes()))
	require.False(t, slices.Equal(samples.Pixels(), loaded.Sample([32]byte{2}, 8000).Pixels()))
}

func TestFitSucceedsOnDegenerateData(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 2)
	for _, patientCount := range []int{0, 1, 300} {
		for _, microEpsilon := range []int64{1, 1e6, 100e6} {
			data := simulator.Simulate(simulator.ScanSchema(), 1, 0, patientCount)
			clear(data.Pixels())
			clear(data.Labels())
			generator, _ := fitGenerator(t, data, microEpsilon)
			samples := generator.Sample([32]byte{}, 50)
			require.NoError(t, samples.ValidateCodes())
			if patientCount == 300 && microEpsilon == 100e6 {
				require.Zero(t, slices.Max(samples.Labels()), "absent classes must not be sampled")
				require.Less(t, slices.Max(samples.Pixels()), byte(10))
			}
		}
	}
}

func collectSensitivities(records []dp.Record, sensitivities map[string]int64) map[string]int64 {
	for _, record := range records {
		sensitivities[record.Name] = record.Sensitivity
		collectSensitivities(slices.Concat(record.Parts...), sensitivities)
	}
	return sensitivities
}

func TestEverySensitivityScalesWithTheRowBound(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 3)
	listSensitivities := func(rowBound int, microEpsilon int64) map[string]int64 {
		tableSchema := schema.MustParse(
			fmt.Sprintf(`{name: scans, kind: scan, patient_id: id, max_rows_per_patient: %d, label: label,
			columns: [{name: image, type: image, height: 28, width: 28}, {name: label, type: category, values: [a, b]}]}`, rowBound),
		)
		_, accountant := fitGenerator(t, simulator.Simulate(tableSchema, 1, 0, 600), microEpsilon)
		return collectSensitivities(accountant.Records(), map[string]int64{})
	}
	// The smaller budget selects fitPooledComponents.
	for microEpsilon, distinctRelease := range map[int64]string{100e6: "cluster sums", 3e6: "class counts"} {
		expected := listSensitivities(1, microEpsilon)
		require.Contains(t, expected, distinctRelease)
		for name := range expected {
			expected[name] *= 3
		}
		require.Equal(t, expected, listSensitivities(3, microEpsilon))
	}
}

// A class of the minimum size survives with probability 0.95, and one of a third with 0.074. Fit draws the noise of
// the classes concurrently, so no seed fixes it. Each bound on 100 classes fails with a probability under 1e-6.
func TestClassOfTheMinimumSizeSurvivesAndOneOfAThirdDoesNot(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 1)
	const fitCount, pairCount = 5, 20
	labelNames := make([]string, 2*pairCount+1)
	for label := range labelNames {
		labelNames[label] = fmt.Sprint("class", label)
	}
	tableSchema := schema.MustParse(
		fmt.Sprintf(`{name: scans, kind: scan, one_row_per_patient: true, label: label, columns: [
		{name: image, type: image, height: 28, width: 28}, {name: label, type: category, values: [%s]}]}`,
			strings.Join(labelNames, ", ")),
	)
	_, accountant := fitGenerator(t, simulator.Simulate(tableSchema, 1, 0, 0), 1e6)
	// The smaller size of class 0 selects fitPooledComponents.
	for _, largestSize := range []int{900, 3500} {
		minSize := int(ComputeMinClassSize(tableSchema, float64(largestSize), accountant.Rho()))
		labels := make([]byte, largestSize)
		for pair := range byte(pairCount) {
			labels = append(labels, slices.Repeat([]byte{2*pair + 1}, minSize)...)
			labels = append(labels, slices.Repeat([]byte{2*pair + 2}, minSize/3)...)
		}
		data := simulator.Simulate(tableSchema, 1, 0, len(labels))
		require.Len(t, data.Labels(), len(labels))
		copy(data.Labels(), labels)
		var minSizeCount, thirdSizeCount int
		for range fitCount {
			generator, _ := fitGenerator(t, data, 1e6)
			sampled := generator.Sample([32]byte{}, 2000).Labels()
			for pair := range byte(pairCount) {
				if slices.Contains(sampled, 2*pair+1) {
					minSizeCount++
				}
				if slices.Contains(sampled, 2*pair+2) {
					thirdSizeCount++
				}
			}
		}
		require.GreaterOrEqual(t, minSizeCount, 82, "classes of %d rows", minSize)
		require.LessOrEqual(t, thirdSizeCount, 22, "classes of %d rows", minSize/3)
	}
}

func TestLoadRefusesInvalidComponents(t *testing.T) {
	corruptions := map[string]func(*component){
		"label":     func(c *component) { c.Label = 4 },
		"weight":    func(c *component) { c.Weight = 0 },
		"loadings":  func(c *component) { c.Loadings = []float32{1} },
		"parameter": func(c *component) { c.Mean[3] = float32(math.NaN()) },
	}
	for expected, corrupt := range corruptions {
		components := listBlankComponents(1)
		corrupt(&components[0])
		_, err := Load(simulator.ScanSchema(), fixedFormat.Marshal(components))
		require.ErrorContains(t, err, expected)
	}
}

func BenchmarkFit(b *testing.B) {
	for _, patientCount := range []int{5000, 20_000, 200_000, 2_000_000} {
		b.Run(fmt.Sprint(patientCount), func(b *testing.B) {
			data := simulator.Simulate(simulator.ScanSchema(), 1, 0, patientCount)
			for b.Loop() {
				fitGenerator(b, data, 1e6)
			}
		})
	}
}

func TestOnlySmallNoisyComponentsAreDropped(t *testing.T) {
	require.True(t, isMostlyNoise(200, 4000, 57, 2))
	require.False(t, isMostlyNoise(200, 200, 57, 1), "a rare class keeps its only component")
	require.False(t, isMostlyNoise(200, 4000, 8, 2), "a large budget fits a small component well")
}

func BenchmarkSample(b *testing.B) {
	for _, patientCount := range []int{10_000, 200_000} {
		b.Run(fmt.Sprint(patientCount), func(b *testing.B) {
			generator, _ := fitGenerator(b, simulator.Simulate(simulator.ScanSchema(), 1, 0, patientCount), 1e6)
			for b.Loop() {
				bufferpool.Put(generator.Sample([32]byte{}, batch.DefaultRowCount).Bytes())
			}
		})
	}
}

func BenchmarkSampleCompactUpload(b *testing.B) {
	compact := simulator.ScanSchema().ResolveEncoding(schema.EncodingCompact)
	generator, _ := fitGenerator(b, simulator.Simulate(compact, 1, 0, 10_000), 1e6)
	for b.Loop() {
		bufferpool.Put(generator.SampleUpload([32]byte{}, batch.DefaultRowCount).Content)
	}
}

func TestUploadEncodesTheSampledRows(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	generator, _ := fitGenerator(
		t,
		simulator.Simulate(simulator.ScanSchema().ResolveEncoding(schema.EncodingCompact), 1, 0, 2000),
		1e6,
	)
	upload := generator.SampleUpload([32]byte{1}, 500)
	require.Less(t, len(upload.Content), 500*120)
	rows := generator.Sample([32]byte{1}, 500)
	expected, labels, records := batch.NewCompactUpload(rows.Schema, rows.RowCount)
	copy(labels, rows.Labels())
	for row := range rows.RowCount {
		image := &imaging.PaddedImage{Pixels: [imaging.Size]byte(imaging.GetImage(rows.Pixels(), row))}
		new(imaging.RecordCodec).EncodeFixed(records[row*imaging.RecordSize:][:imaging.RecordSize], image)
	}
	require.True(t, slices.Equal(expected.Content, upload.Content))

	// EncodeUpload's transform is in floating point, so a few codes are rounded the other way.
	differentCount := 0
	for index, value := range rows.EncodeUpload().Content {
		differentCount += bits.OnesCount8(value ^ upload.Content[index])
	}
	require.Less(t, float64(differentCount)/float64(8*len(upload.Content)), 0.02)

	// A generator of format version 1 uses that transform too.
	generator, err := Load(rows.Schema, floatFormat.Marshal(generator.components))
	require.NoError(t, err)
	expected = generator.Sample([32]byte{1}, 500).EncodeUpload()
	require.True(t, slices.Equal(expected.Content, generator.SampleUpload([32]byte{1}, 500).Content))
}

func TestSeedRepeatsAFitOfSeveralClasses(t *testing.T) {
	slowtest.SkipIfShort(t)
	data := simulator.Simulate(simulator.ScanSchema(), 1, 0, 1000)
	var fitted [2]*Generator
	for index := range fitted {
		cryptotest.SetGlobalRandom(t, 1)
		fitted[index], _ = fitGenerator(t, data, 50e6)
	}
	require.True(t, slices.Equal(fitted[0].Marshal(), fitted[1].Marshal()))
}

func TestRowsDoNotDependOnTheNumberOfCores(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	compactSchema := simulator.ScanSchema().ResolveEncoding(schema.EncodingCompact)
	generator, _ := fitGenerator(t, simulator.Simulate(compactSchema, 1, 0, 500), 1e6)
	const rowCount = 3 * minTaskChunkCount * renderChunkSize
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	expected := generator.SampleUpload([32]byte{1}, rowCount)
	runtime.GOMAXPROCS(3)
	require.True(t, slices.Equal(expected.Content, generator.SampleUpload([32]byte{1}, rowCount).Content))
}
