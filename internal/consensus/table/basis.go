package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/binning"
)

// A number's curve is a sum of up to maxCosineCount cosines, whose amplitude halves at cutoffFrequency.
const maxCosineCount, maxAmplitude, cutoffFrequency = 12, 0.5, 2.7

// basis holds the value of each of a term's features in each cell. Every feature has mean zero, so a
// publisher without rows in a cell votes for the average risk there.
type basis [][]float64

// buildColumnBasis returns the missing flag, followed by the features of the column's values.
func (p *pool) buildColumnBasis(column int, bins *binning.Bins) basis {
	shares := p.columns[column].sumShares(bins)
	missingBin := len(shares) - 1
	features := basis{buildIndicator(missingBin, shares)}
	if p.schema.Columns[column].IsNumeric() {
		return append(features, buildCosines(shares[:missingBin])...)
	}
	for bin := range missingBin {
		features = append(features, buildIndicator(bin, shares))
	}
	return features
}

func buildIndicator(bin int, shares []float64) []float64 {
	feature := make([]float64, len(shares))
	feature[bin] = 1
	return centerValues(feature, shares)
}

// buildCosines returns smooth functions of a bin's rank, which are zero in the missing bin. Cosines are
// flat at both ends, so an extreme value has no more leverage than the rest of its tail.
func buildCosines(shares []float64) (features basis) {
	widths := flattenShares(shares)
	ends := floats.CumSum(make([]float64, len(widths)), widths)
	for index := range min(len(shares)-1, maxCosineCount) {
		frequency, feature := float64(index+1), make([]float64, len(shares))
		// The votes on a rarely measured column are noisy, so its curve is held flatter.
		amplitude := maxAmplitude * math.Sqrt(floats.Sum(shares)) / (1 + frequency*frequency/(cutoffFrequency*cutoffFrequency))
		for bin, end := range ends {
			feature[bin] = amplitude * math.Cos(math.Pi*frequency*(end-widths[bin]/2))
		}
		features = append(features, append(centerValues(feature, shares), 0))
	}
	return features
}

// flattenShares returns shares that sum to 1, and give tails and rare values more weight than their rows would.
func flattenShares(shares []float64) (flattened []float64) {
	for _, share := range shares {
		flattened = append(flattened, math.Sqrt(share))
	}
	floats.Scale(1/floats.Sum(flattened), flattened)
	return flattened
}

// multiplyBases returns the products of the features of two columns. If the columns are independent,
// they hold no effect of one column alone, which would give colluders a second vote on it.
func multiplyBases(major, minor basis) (features basis) {
	for _, majorFeature := range major {
		for _, minorFeature := range minor {
			var product []float64
			for _, value := range majorFeature {
				product = append(product, floats.ScaleTo(make([]float64, len(minorFeature)), value, minorFeature)...)
			}
			features = append(features, product)
		}
	}
	return features
}

// centerValues returns a copy of values whose weighted mean is zero.
func centerValues(values, weights []float64) []float64 {
	centered := slices.Clone(values)
	floats.AddConst(-stat.Mean(values, weights), centered)
	return centered
}
