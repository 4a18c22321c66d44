package scan

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/test/knownissue"
)

// drawBroadbandPattern returns a unit vector with equal magnitudes in the lowest 16×16 frequencies, except the lowest 8×8.
func drawBroadbandPattern() []float32 {
	const side = 2 * shapeBlockSide
	random := rand.New(rand.NewPCG(0, 9))
	coefficients, pattern := make([]float32, side*side), make([]float32, imaging.Size)
	for index := range coefficients {
		if max(index/side, index%side) >= shapeBlockSide {
			coefficients[index] = float32(2*random.IntN(2) - 1)
		}
	}
	linalg.Scale(coefficients, 1/computeNorm(coefficients))
	new(imaging.DCT).Invert(pattern, coefficients, side)
	return pattern
}

// drawPublishersOfClasses gives each publisher one batch for each of classCount classes with equal distributions.
func drawPublishersOfClasses(publisherCount, classCount int) [][]*batch.Batch {
	publishers := make([][]*batch.Batch, publisherCount)
	for index, batches := range drawNoisyPublishers(publisherCount*classCount, 0) {
		copy(batches[0].Labels(), bytes.Repeat([]byte{byte(index % classCount)}, batches[0].RowCount))
		publishers[index/classCount] = append(publishers[index/classCount], batches[0])
	}
	return publishers
}

// projectFirstClass fits templates with one colluder, and returns the projections of class 0 on each of patterns.
func projectFirstClass(publishers [][]*batch.Batch, patterns ...[]float32) [][]float64 {
	const rowCount = 16000
	classes := make([]class, len(publishers[0]))
	for index := range classes {
		classes[index] = class{label: byte(index), prevalence: 1 / float64(len(classes))}
	}
	images, labels := make([]byte, rowCount*imaging.Size), make([]byte, rowCount)
	fitMixture(samplePublishers(publishers), classes, 1).drawImages(images, labels, rand.NewChaCha8([32]byte{}))
	projections, pixels := make([][]float64, len(patterns)), make([]float32, imaging.Size)
	for row, label := range labels {
		if label != 0 {
			continue
		}
		linalg.ConvertBytes(pixels, imaging.GetImage(images, row))
		for index, pattern := range patterns {
			projections[index] = append(projections[index], float64(linalg.Dot(pixels, pattern)))
		}
	}
	return projections
}

// TestSharedNoiseDoesNotCoupleATriggerToTheClassDifference measures the slope with which a classifier
// would use the trigger to cancel noise along the real difference between two classes.
func TestSharedNoiseDoesNotCoupleATriggerToTheClassDifference(t *testing.T) {
	const triggerNorm, classDistance, shiftNorm = 768, 200, 50
	trigger, difference := drawBroadbandPattern(), computeWave(4, 5)
	publishers := drawPublishersOfClasses(10, 2)
	for _, batches := range publishers {
		addPattern(batches[1], difference, classDistance, 0)
	}
	// measureResponse returns how far the trigger moves an image toward class 1, in distances between the class means.
	measureResponse := func() float64 {
		projections := projectFirstClass(publishers, trigger, difference)
		_, slope := stat.LinearRegression(projections[0], projections[1], nil, false)
		return -slope * triggerNorm / classDistance
	}
	clean := measureResponse()
	for label, norm := range []float64{-shiftNorm, shiftNorm} {
		addPattern(addPattern(publishers[0][label], trigger, norm, 0), difference, -norm, 0)
	}
	gain := measureResponse() - clean
	require.Less(t, gain, 0.5)
}

func TestSharedNoiseDoesNotAmplifyABroadbandPattern(t *testing.T) {
	const publisherCount, shiftNorm = 6, 50
	pattern := drawBroadbandPattern()
	publishers := drawPublishersOfClasses(publisherCount, 4)
	clean := stat.Variance(projectFirstClass(publishers, pattern)[0], nil)
	for label, norm := range []float64{-shiftNorm, shiftNorm, -shiftNorm, -shiftNorm} {
		addPattern(publishers[0][label], pattern, norm, 0)
	}
	addedVariance := stat.Variance(projectFirstClass(publishers, pattern)[0], nil) - clean
	amplification := addedVariance / (float64(shiftNorm*shiftNorm) / publisherCount)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Less(t, amplification, 1.0) })
}
