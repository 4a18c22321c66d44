package scan

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// The features are the lowest frequencies of an integer DCT. They are part of the stored format.
const (
	blockSide    = 14
	featureCount = blockSide * blockSide
	// featureUnit is the value of a feature whose orthonormal coefficient is 256 gray levels.
	featureUnit = 32
	// maxActivation bounds the magnitude of every feature and hidden unit.
	maxActivation = 1023
	basisUnit     = 256
)

// basis holds one frequency in each row. No element is near a rounding boundary, so the last bits
// of math.Cos do not matter.
var basis = func() linalg.Matrix {
	cosines := linalg.NewMatrix(blockSide, imaging.Side)
	for frequency := range blockSide {
		scale := basisUnit * math.Sqrt(float64(min(frequency+1, 2))/imaging.Side)
		for position := range imaging.Side {
			cosine := math.Cos(math.Pi * float64(frequency*(2*position+1)) / (2 * imaging.Side))
			cosines.Row(frequency)[position] = float32(math.Round(scale * cosine))
		}
	}
	return cosines
}()

var transposedBasis = basis.Transpose()

// featureExtractor holds scratch memory for the versions before votedVersion. Unlike imaging.DCT, it is exact on every CPU: all
// operands are integers, and all partial sums stay below 2^24.
type featureExtractor struct {
	values  [imaging.Size]float32
	partial [blockSide * imaging.Side]float32
}

func (e *featureExtractor) extractFeatures(features []float32, image []byte) {
	const partialDivisor = 64
	partial := linalg.WrapMatrix(e.partial[:], blockSide, imaging.Side)
	linalg.ConvertBytes(e.values[:], image)
	linalg.Multiply(partial, basis, linalg.WrapMatrix(e.values[:], imaging.Side, imaging.Side))
	linalg.RoundScaled(partial.Data, 1.0/partialDivisor)
	linalg.Multiply(linalg.WrapMatrix(features, blockSide, blockSide), partial, transposedBasis)
	linalg.RoundScaled(features, featureUnit*partialDivisor/(256.0*basisUnit*basisUnit))
}

// fixedFeatureExtractor holds scratch memory for votedVersion and later. No coefficient of an image exceeds 28 times
// white, so no feature exceeds maxActivation.
type fixedFeatureExtractor struct {
	image        imaging.PaddedImage
	coefficients imaging.FrequencyBlock
}

func (e *fixedFeatureExtractor) extractFeatures(features []float32, image []byte) {
	copy(e.image.Pixels[:], image)
	imaging.TransformFixed(&e.coefficients, &e.image)
	for row := range blockSide {
		*(*[blockSide]float32)(features[row*blockSide:]) = [blockSide]float32(
			e.coefficients[row*imaging.RecordBlockSide:],
		)
	}
	linalg.RoundScaled(features, featureUnit/256.0)
}
