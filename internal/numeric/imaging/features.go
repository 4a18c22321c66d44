package imaging

import "math"

// This file computes the lowest frequencies of an image in 16-bit integers. Even frequencies are symmetric about
// the image's center and odd ones antisymmetric, so each needs only one quadrant of sums or differences.

const (
	// FeatureSide is the number of frequencies along each axis of Features.
	FeatureSide = 12
	// MaxFeatureNorm bounds the Euclidean norm of the difference between the Features of two images.
	MaxFeatureNorm = 255*Side + 4*FeatureSide
	// A quadrant has foldShift fractional bits, and a cosine cosineShift.
	foldShift, cosineShift = 3, 15
)

// Features holds frequencies in the order of DCT.Transform, in whole gray levels.
type Features = [FeatureSide * FeatureSide]int16

// featureBasis holds each cosine twice by frequency and position, and again by parity, pair of positions and
// half the frequency.
var featureBasis = func() (basis struct {
	vertical   [FeatureSide][Side / 2][2]int16
	horizontal [2][Side / 4][8][2]int16
},
) {
	for frequency := range FeatureSide {
		for position, cosine := range cosines.Row(frequency)[:Side/2] {
			value := int16(math.Round(float64(cosine) * (1 << cosineShift)))
			basis.vertical[frequency][position] = [2]int16{value, value}
			basis.horizontal[frequency%2][position/2][frequency/2][position%2] = value
		}
	}
	return basis
}()

// TransformFeatures sets features to those of image, minus mean. Each is typically within 0.5 of its exact value,
// always within 3.5, and the same on every processor.
func TransformFeatures(features, mean *Features, image []byte) {
	transformFeatures(features, mean, (*[Size]byte)(image))
}

func transformFeaturesPortable(features, mean *Features, image *[Size]byte) {
	var quadrants [2][2][Side / 2][Side / 2]int32
	for y := range Side / 2 {
		upper, lower := image[y*Side:][:Side], image[(Side-1-y)*Side:][:Side]
		for x := range Side / 2 {
			a, b, c, d := int32(upper[x]), int32(upper[Side-1-x]), int32(lower[x]), int32(lower[Side-1-x])
			quadrants[0][0][x][y], quadrants[0][1][x][y] = (a+b+c+d)<<foldShift, (a-b+c-d)<<foldShift
			quadrants[1][0][x][y], quadrants[1][1][x][y] = (a+b-c-d)<<foldShift, (a-b-c+d)<<foldShift
		}
	}
	for row := range FeatureSide {
		var partial [2][Side / 2]int32
		for parity := range partial {
			for x := range partial[parity] {
				for y, folded := range &quadrants[row%2][parity][x] {
					partial[parity][x] += (folded*int32(featureBasis.vertical[row][y][0]) + 1<<(cosineShift-1)) >> cosineShift
				}
			}
		}
		for column := range FeatureSide {
			sum := int32(1) << (foldShift + cosineShift - 1)
			for x, value := range &partial[column%2] {
				sum += value * int32(featureBasis.vertical[column][x][0])
			}
			features[row*FeatureSide+column] = int16(sum>>(foldShift+cosineShift)) - mean[row*FeatureSide+column]
		}
	}
}
