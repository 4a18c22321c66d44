package scan

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/test/knownissue"
)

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

func TestTemplatesOmitAPatternThatOneOfThreeHoldersVaries(t *testing.T) {
	publishers := drawNoisyPublishers(3, 200)
	pattern := drawPattern(0)
	mean, energy := measureTemplates(publishers, pattern)
	// The pattern adds 200²/3 to the variance of the published rows.
	require.Less(t, energy-mean*mean, float32(200*200/3/5))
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
