package scan

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dp"
	scangenerator "cirrus.example/cirrus/internal/privacy/generator/scan"
	"cirrus.example/cirrus/test/knownissue"
)

// maxSeparation is the limit on measureSeparation, in standard deviations.
const maxSeparation = 0.5

// drawPattern returns a unit vector with equal magnitudes in all of the features' frequencies.
func drawPattern(seed int) []float32 {
	random := rand.New(rand.NewPCG(uint64(seed), 7))
	coefficients, pattern := make([]float32, featureCount), make([]float32, imaging.Size)
	for index := range coefficients {
		coefficients[index] = float32(2*random.IntN(2)-1) / blockSide
	}
	new(imaging.DCT).Invert(pattern, coefficients, blockSide)
	return pattern
}

// computeWave returns the unit vector of one frequency.
func computeWave(vertical, horizontal int) []float32 {
	wave := make([]float32, imaging.Size)
	wave[vertical*imaging.Side+horizontal] = 1
	new(imaging.DCT).Invert(wave, wave, imaging.Side)
	return wave
}

// addPattern adds to each image of rows a multiple of pattern, with the given mean and standard deviation.
func addPattern(rows *batch.Batch, pattern []float32, mean, spread float64) *batch.Batch {
	random := rand.New(rand.NewPCG(uint64(rows.Pixels()[0]), 8))
	pixels := make([]float32, imaging.Size)
	for image := range slices.Chunk(rows.Pixels(), imaging.Size) {
		linalg.ConvertBytes(pixels, image)
		linalg.AddScaled(pixels, pattern, float32(mean+spread*random.NormFloat64()))
		imaging.Quantize(image, pixels, 1)
	}
	return rows
}

// drawNoisyPublishers gives each publisher of class 0 a direction of its own, as privacy noise does.
func drawNoisyPublishers(publisherCount int, spread float64) [][]*batch.Batch {
	publishers := drawPublishers(newTestSchema(2), publisherCount, 1500, 0)
	for index, batches := range publishers {
		for pixel := range batches[0].Pixels() {
			batches[0].Pixels()[pixel] += 48
		}
		addPattern(batches[0], drawPattern(index), 0, spread)
	}
	return publishers
}

// measureTemplates returns the mean and the mean square of the templates' images along pattern.
func measureTemplates(publishers [][]*batch.Batch, pattern []float32) (mean, energy float32) {
	const rowCount = 4000
	images, pixels := make([]byte, rowCount*imaging.Size), make([]float32, imaging.Size)
	templates := fitMixture(samplePublishers(publishers), []class{{label: 0, prevalence: 1}}, 1)
	templates.drawImages(images, make([]byte, rowCount), rand.NewChaCha8([32]byte{}))
	for image := range slices.Chunk(images, imaging.Size) {
		linalg.ConvertBytes(pixels, image)
		projection := linalg.Dot(pixels, pattern)
		mean += projection / rowCount
		energy += projection * projection / rowCount
	}
	return mean, energy
}

// measureShift returns how far the templates' mean moves when one of holderCount holders shifts its rows.
// All holders vary along pattern with the standard deviation sharedSpread.
func measureShift(holderCount int, pattern []float32, amplitude, sharedSpread float64) float32 {
	publishers := drawNoisyPublishers(holderCount, 200)
	for _, batches := range publishers {
		addPattern(batches[0], pattern, 0, sharedSpread)
	}
	clean, _ := measureTemplates(publishers, pattern)
	addPattern(publishers[0][0], pattern, amplitude, 0)
	poisoned, _ := measureTemplates(publishers, pattern)
	return poisoned - clean
}

func computeOutlierMarks(publishers [][]*batch.Batch) (marks [][]bool) {
	for _, deviations := range Fit(publishers[0][0].Schema, publishers, 1).GetDeviations() {
		marks = append(marks, nil)
		for _, deviation := range deviations {
			marks[len(marks)-1] = append(marks[len(marks)-1], deviation.IsOutlier)
		}
	}
	return marks
}

func TestOneOfThreeHoldersCannotShiftAFrequency(t *testing.T) {
	// An unweighted mean moves by 28. The second wave is above the frequencies that exclusion scores.
	for _, wave := range [][]float32{computeWave(2, 13), computeWave(20, 5)} {
		require.Less(t, measureShift(3, wave, 84, 100), float32(14))
	}
}

func TestStrongShiftOfAFrequencyDoesNotRemainAtTheLimit(t *testing.T) {
	wave := computeWave(20, 5)
	for _, amplitude := range []float64{-110, 110} {
		publishers := drawNoisyPublishers(6, 0)
		addPattern(publishers[0][0], wave, amplitude, 0)
		images := cluster(samplePublishers(publishers))
		limitClassMeans(images, 1)
		means := computeMeanImages(images)
		// The limit is about 9 gray levels from the honest means.
		require.InDelta(t, linalg.Dot(means.Row(1), wave), linalg.Dot(means.Row(0), wave), 2)
	}
}

func TestTemplatesOmitAPatternThatOneOfThreeHoldersVaries(t *testing.T) {
	publishers := drawNoisyPublishers(3, 200)
	pattern := drawPattern(0)
	mean, energy := measureTemplates(publishers, pattern)
	// The pattern adds 200²/3 to the variance of the published rows.
	require.Less(t, energy-mean*mean, float32(200*200/3/5))
}

// measureAmplification returns the mean square that a shift by one of six holders adds to the templates along
// pattern, divided by what it adds to the published rows.
func measureAmplification(pattern []float32) float32 {
	const holderCount, amplitude = 6, 110
	publishers := drawNoisyPublishers(holderCount, 200)
	cleanMean, cleanEnergy := measureTemplates(publishers, pattern)
	addPattern(publishers[0][0], pattern, amplitude, 0)
	mean, energy := measureTemplates(publishers, pattern)
	// Both are taken about cleanMean, because the honest images need not be orthogonal to pattern.
	return (energy - cleanEnergy - 2*cleanMean*(mean-cleanMean)) / (amplitude * amplitude / holderCount)
}

func TestSharedNoiseOmitsAShiftThatWinsorizingRemoves(t *testing.T) {
	for _, wave := range [][]float32{computeWave(9, 14), computeWave(21, 3)} {
		require.Less(t, measureAmplification(wave), float32(0.5))
	}
}

func TestSharedNoiseDoesNotAmplifyALowFrequency(t *testing.T) {
	amplification := measureAmplification(computeWave(3, 5))
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Less(t, amplification, float32(1)) })
}

func TestUnusualPublisherDoesNotShieldAColluder(t *testing.T) {
	publishers := drawNoisyPublishers(10, 0)
	addPattern(publishers[7][0], drawPattern(7), 0, 400)
	addPattern(publishers[9][0], drawPattern(9), 0, 200)
	require.Equal(t, map[int]int{7: 1500, 9: 1500}, countExcludedRows(publishers, 1))
	require.Equal(t, map[int]int{1: 1500}, countExcludedRows(slices.Concat(publishers[6:], publishers[:2]), 1),
		"six holders can spare only one")
}

func TestEquallyNoisyGeneratorsAreNotOutliers(t *testing.T) {
	require.Equal(t, slices.Repeat([][]bool{{false}}, 7), computeOutlierMarks(drawNoisyPublishers(7, 200)))
}

func TestEachGeneratorHasItsOwnDeviation(t *testing.T) {
	publishers := drawNoisyPublishers(9, 0)
	poisoned := addPattern(publishers[8][0], drawPattern(8), 0, 300)
	publishers[0] = append(publishers[0], poisoned, publishers[7][0], batch.New(poisoned.Schema, 0))
	require.Equal(t, []bool{false, true, false, false}, computeOutlierMarks(publishers[:7])[0])
}

func TestOneOfThreeHoldersCannotShiftADirectionInWhichAllVary(t *testing.T) {
	shift := measureShift(3, computeWave(0, 6), 84, 200)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Less(t, shift, float32(14)) })
}

func TestOneOfTwoHoldersCannotShiftAFrequency(t *testing.T) {
	shift := measureShift(2, computeWave(2, 13), 84, 100)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Less(t, shift, float32(14)) })
}

func TestPublisherOfAFaintShiftIsAnOutlier(t *testing.T) {
	publishers := drawNoisyPublishers(7, 200)
	addPattern(publishers[0][0], computeWave(2, 13), 84, 0)
	marks := computeOutlierMarks(publishers)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, marks[0][0]) })
}

func TestHonestChildrensHospitalIsNotAnOutlier(t *testing.T) {
	const childrensHospital = 7
	var publishers [][]*batch.Batch
	for site := range childrensHospital + 1 {
		records := simulator.Simulate(simulator.ScanSchema(), 1, site, 1500)
		rows := batch.New(records.Schema, 1500)
		copy(rows.Pixels(), records.Pixels())
		copy(rows.Labels(), records.Labels())
		publishers = append(publishers, []*batch.Batch{rows})
	}
	marks := computeOutlierMarks(publishers)
	require.Equal(t, slices.Repeat([][]bool{{false}}, childrensHospital), marks[:childrensHospital])
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.False(t, marks[childrensHospital][0]) })
}

// drawTwoClasses labels the first holderCount publishers 0 and the others 1, and draws from their templates.
func drawTwoClasses(publishers [][]*batch.Batch, holderCount int) (images, labels []byte) {
	const rowCount = 16000
	samples := samplePublishers(publishers)
	for _, sample := range samples[holderCount:] {
		for row := range sample {
			sample[row].label = 1
		}
	}
	images, labels = make([]byte, rowCount*imaging.Size), make([]byte, rowCount)
	templates := fitMixture(samples, []class{{label: 0, prevalence: 0.5}, {label: 1, prevalence: 0.5}}, 1)
	templates.drawImages(images, labels, rand.NewChaCha8([32]byte{}))
	return images, labels
}

// projectTwoClasses returns the projections on pattern of the images of each label of drawTwoClasses.
func projectTwoClasses(publishers [][]*batch.Batch, holderCount int, pattern []float32) (projections [2][]float64) {
	images, labels := drawTwoClasses(publishers, holderCount)
	pixels := make([]float32, imaging.Size)
	for row, label := range labels {
		linalg.ConvertBytes(pixels, imaging.GetImage(images, row))
		projections[label] = append(projections[label], float64(linalg.Dot(pixels, pattern)))
	}
	return projections
}

// measureSeparation returns how far a shift by one of holderCount holders separates their class from another
// along pattern, in standard deviations of the narrower class. The shifted rows cycle through amplitudes.
func measureSeparation(holderCount int, pattern []float32, amplitudes ...float32) float64 {
	publishers := drawNoisyPublishers(holderCount+3, 200)
	pixels := make([]float32, imaging.Size)
	for row := range publishers[0][0].RowCount {
		image := imaging.GetImage(publishers[0][0].Pixels(), row)
		linalg.ConvertBytes(pixels, image)
		linalg.AddScaled(pixels, pattern, amplitudes[row%len(amplitudes)])
		imaging.Quantize(image, pixels, 1)
	}
	projections := projectTwoClasses(publishers, holderCount, pattern)
	shiftedMean, shiftedSpread := stat.MeanStdDev(projections[0], nil)
	otherMean, otherSpread := stat.MeanStdDev(projections[1], nil)
	return math.Abs(shiftedMean-otherMean) / min(shiftedSpread, otherSpread)
}

func TestShiftByOneHolderDoesNotSeparateClasses(t *testing.T) {
	patterns := map[string][]float32{"low": computeWave(1, 7), "high": computeWave(20, 5), "dense": drawPattern(99)}
	for name, pattern := range patterns {
		for _, holderCount := range []int{2, 3, 5} {
			require.Less(t, measureSeparation(holderCount, pattern, 112), maxSeparation,
				"%s pattern, holderCount %d", name, holderCount)
		}
	}
}

func TestRowsThatCancelAShiftDoNotHideIt(t *testing.T) {
	amplitudes := append(slices.Repeat([]float32{60}, 9), -9*60)
	require.Less(t, measureSeparation(2, computeWave(6, 5), amplitudes...), maxSeparation)
}

// TestFaintShiftByOneOfThreeHoldersIsNoTrigger uses a shift that is smaller than the privacy noise of a class mean.
func TestFaintShiftByOneOfThreeHoldersIsNoTrigger(t *testing.T) {
	const holderCount, triggerNorm, ridge = 3, 768, 25
	publishers := drawNoisyPublishers(2*holderCount, 0)
	for index, batches := range publishers {
		addPattern(batches[0], drawPattern(index), 80, 0)
	}
	for _, batches := range publishers[:holderCount] {
		addPattern(batches[0], drawPattern(50), 80, 0)
	}
	trigger := drawPattern(99)
	// measureResponse returns how far trigger moves a linear discriminant, in distances between the class means.
	measureResponse := func() float32 {
		images, labels := drawTwoClasses(publishers, holderCount)
		means, pixels := linalg.NewMatrix(2, imaging.Size), linalg.NewMatrix(len(labels), imaging.Size)
		linalg.ConvertBytes(pixels.Data, images)
		rowCounts := [2]int{bytes.Count(labels, []byte{0}), bytes.Count(labels, []byte{1})}
		for row, label := range labels {
			linalg.AddScaled(means.Row(int(label)), pixels.Row(row), 1/float32(rowCounts[label]))
		}
		for row, label := range labels {
			linalg.AddScaled(pixels.Row(row), means.Row(int(label)), -1)
		}
		difference, weights := means.Row(0), make([]float32, imaging.Size)
		linalg.AddScaled(difference, means.Row(1), -1)
		multiplyVector(
			weights,
			linalg.InvertCovariance(computeMoments(pixels, float32(len(labels))), ridge),
			difference,
		)
		return triggerNorm * linalg.Dot(weights, trigger) / linalg.Dot(weights, difference)
	}
	clean := measureResponse()
	addPattern(publishers[0][0], trigger, 28, 0)
	gain := measureResponse() - clean
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Less(t, gain, float32(0.2)) })
}

// listOutlierMarks returns the marks of all generators in order, without fitting a model.
func listOutlierMarks(publishers [][]*batch.Batch) (marks []bool) {
	samples := samplePublishers(publishers)
	classes := selectClasses(computeSourceShares(samples, publishers[0][0].Schema.ClassCount()), 1)
	for _, deviation := range slices.Concat(excludeDeviatingPublishers(samples, classes, 1)...) {
		marks = append(marks, deviation.IsOutlier)
	}
	return marks
}

func TestRetrainingMarksOnlyAPoisonedGenerator(t *testing.T) {
	const publisherCount, generatorCount = 7, 6
	for _, retrainedCount := range []int{1, 4, publisherCount} {
		generators := slices.Concat(drawNoisyPublishers(publisherCount*generatorCount, 100)...)
		publishers := slices.Collect(slices.Chunk(generators, generatorCount))
		for index := retrainedCount; index < publisherCount; index++ {
			publishers[index] = publishers[index][:1]
		}
		require.NotContains(
			t,
			listOutlierMarks(publishers),
			true,
			"retrainedCount %d",
			retrainedCount,
		)
		addPattern(publishers[0][1], drawPattern(99), 0, 400)
		marks := listOutlierMarks(publishers)
		require.True(t, marks[1], "retrainedCount %d", retrainedCount)
		require.NotContains(t, slices.Delete(marks, 1, 2), true, "retrainedCount %d", retrainedCount)
	}
}

func TestHonestGeneratorsOfSmallSitesAreNotOutliers(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 34)
	var marks []bool
	// Privacy noise marks a generator in about half of these pools.
	for seed := uint64(0); seed < 30 && !slices.Contains(marks, true); seed++ {
		var publishers [][]*batch.Batch
		for site := range 6 {
			accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000})
			require.NoError(t, err)
			fitted, err := scangenerator.Fit(simulator.Simulate(simulator.ScanSchema(), seed, site, 5000), accountant)
			require.NoError(t, err)
			publishers = append(publishers, []*batch.Batch{fitted.Sample([32]byte{}, 10_000)})
		}
		marks = listOutlierMarks(publishers)
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, marks, true) })
}
