package scan

import (
	"slices"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// The range of honest differences between two scanners: in contrast, sharpness and brightness.
// Without bounds, an inverted or blank batch could be explained away.
var (
	minScannerEffects = [3]float32{0.5, -1, -80}
	maxScannerEffects = [3]float32{2, 2, 80}
)

// listScannerTerms returns the features that one unit of each scanner effect contributes.
func listScannerTerms(referenceMean []float32) [3][]float32 {
	sharpness := make([]float32, featureCount)
	brightness := make([]float32, featureCount)
	for index, value := range referenceMean {
		row := index / blockSide
		column := index % blockSide
		sharpness[index] = value * float32(row*row+column*column) / featureCount
	}
	brightness[0] = imaging.Side
	return [3][]float32{referenceMean, sharpness, brightness}
}

// removeScannerDifferences fits three effects that all classes share, by bounded least squares
// (coordinate descent). It sets each class's shift to the residual, and returns the contrast.
func removeScannerDifferences(classes []*comparedClass) (contrast float32) {
	const sweepCount = 30
	terms := make([][3][]float32, len(classes))
	for index, class := range classes {
		terms[index] = listScannerTerms(class.referenceMean)
		class.shift = slices.Clone(class.mean)
	}
	var effects [3]float32
	for step := range sweepCount * len(effects) {
		effect := step % len(effects)
		var correlation, energy float32
		for index, class := range classes {
			term := terms[index][effect]
			weight := float32(class.weight * class.weight / (patternVarianceFloor + class.noiseVariance))
			correlation += weight * linalg.Dot(term, class.shift)
			energy += weight * linalg.Dot(term, term)
		}
		updated := min(
			max(effects[effect]+correlation/(energy+1e-12), minScannerEffects[effect]),
			maxScannerEffects[effect],
		)
		for index, class := range classes {
			linalg.AddScaled(class.shift, terms[index][effect], effects[effect]-updated)
		}
		effects[effect] = updated
	}
	return effects[0]
}
