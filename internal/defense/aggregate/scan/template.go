package scan

import (
	"math"
	"slices"
	"sort"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// filterRoundCount exceeds 1 because a large outlier can hide a smaller one from the first round.
	filterRoundCount = 2
	// templateSpread widens each Gaussian, which puts more images near the class boundaries.
	templateSpread = 1.2
)

// fitTemplate fits a low-rank Gaussian to c, with less weight on the publishers that stand out, and adds noise.
// buffer is scratch memory for max(maxClusterRowCount, len(c)) images.
func fitTemplate(c cluster, colluderCount int, noise linalg.Matrix, buffer []float32) storedTemplate {
	c = c.truncateRows(findRowLimit(c))
	// Each row of pixels and of coordinates is scaled by the square root of its weight.
	pixels := linalg.WrapMatrix(buffer, c.countRows(), imaging.Size)
	rowScales := linalg.NewMatrix(c.countRows(), 1)
	for row, e := range slices.Concat(c...) {
		linalg.ConvertBytes(pixels.Row(row), e.image)
		if e.offset != nil {
			linalg.AddScaled(pixels.Row(row), e.offset[:], 1)
		}
		rowScales.Data[row] = 1
	}
	directions := newSubspace(pixels)
	coordinates := linalg.NewMatrix(pixels.RowCount, subspaceRank)
	linalg.Multiply(coordinates, pixels, directions.Transpose())
	for range filterRoundCount {
		refineSubspace(directions, coordinates, pixels)
		scales := computePublisherScales(c, coordinates, linalg.Dot(rowScales.Data, rowScales.Data), colluderCount)
		for _, m := range []linalg.Matrix{pixels, coordinates, rowScales} {
			for publisher, rows := range c.splitByPublisher(m) {
				linalg.Scale(rows.Data, scales[publisher])
			}
		}
	}
	limitPublisherEnergies(c, coordinates, rowScales, colluderCount)
	mean, loadings := fitGaussian(directions, coordinates, rowScales.Data)
	return quantizeTemplate(mean, addSharedNoise(loadings, noise))
}

// findRowLimit returns the most rows for each publisher at which c fits in maxClusterRowCount.
func findRowLimit(c cluster) int {
	return 1 + sort.Search(
		maxClusterRowCount,
		func(limit int) bool { return c.truncateRows(limit+2).countRows() > maxClusterRowCount },
	)
}

// fitGaussian returns the weighted mean image, and one standard deviation along each principal
// component. Both lie in the span of directions, the only space that the filter has examined.
func fitGaussian(directions, coordinates linalg.Matrix, rowScales []float32) (mean []float32, loadings linalg.Matrix) {
	totalWeight := linalg.Dot(rowScales, rowScales)
	center := linalg.NewMatrix(1, subspaceRank)
	for row, scale := range rowScales {
		linalg.AddScaled(center.Data, coordinates.Row(row), scale/totalWeight)
	}
	for row, scale := range rowScales {
		linalg.AddScaled(coordinates.Row(row), center.Data, -scale)
	}
	variances, components := linalg.DecomposeSymmetric(computeMoments(coordinates, totalWeight))
	for index, variance := range variances {
		linalg.Scale(components.Row(index), float32(templateSpread*math.Sqrt(max(variance, 0))))
	}
	mean, loadings = make([]float32, imaging.Size), linalg.NewMatrix(templateRank, imaging.Size)
	linalg.Multiply(linalg.WrapMatrix(mean, 1, imaging.Size), center, directions)
	linalg.Multiply(loadings, components.SliceRows(0, templateRank), directions)
	return mean, loadings
}

func quantizeTemplate(mean []float32, loadings linalg.Matrix) storedTemplate {
	t := storedTemplate{Mean: make([]byte, imaging.Size), Loadings: make([]byte, 0, len(loadings.Data))}
	imaging.Quantize(t.Mean, mean, 1)
	for loading := range slices.Chunk(loadings.Data, imaging.Size) {
		amplitude := 1 + math.Floor(float64(max(slices.Max(loading), -slices.Min(loading))))
		t.Amplitudes = append(t.Amplitudes, byte(min(amplitude, math.MaxUint8)))
		for _, value := range loading {
			t.Loadings = append(t.Loadings, byte(loadingUnit+math.Round(float64(value)*(loadingUnit-1)/amplitude)))
		}
	}
	return t
}
