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

// clusterFit is the Gaussian of a cluster, and what each publisher contributes to its mean.
type clusterFit struct {
	mean     []float32
	loadings linalg.Matrix
	rows     cluster
	// shares holds the weight of each publisher of rows after the filter. They sum to 1.
	shares []float32
	// corrections holds how limitPublisherEnergies moved each publisher's mean, as coordinates along directions.
	corrections, directions linalg.Matrix
}

// fitCluster fits a low-rank Gaussian to c, with less weight on the publishers that stand out.
// buffer is scratch memory for max(maxClusterRowCount, len(c)) images.
func fitCluster(c cluster, colluderCount int, buffer []float32) clusterFit {
	c = c.truncateRows(findRowLimit(c))
	// Each row of pixels and of coordinates is scaled by the square root of its weight.
	pixels := linalg.WrapMatrix(buffer, c.countRows(), imaging.Size)
	rowScales := linalg.NewMatrix(c.countRows(), 1)
	for row, e := range slices.Concat(c...) {
		e.writePixels(pixels.Row(row))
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
	fit := clusterFit{rows: c, directions: directions}
	for _, scales := range c.splitByPublisher(rowScales) {
		fit.shares = append(fit.shares, linalg.Dot(scales.Data, scales.Data)/linalg.Dot(rowScales.Data, rowScales.Data))
	}
	unlimitedMeans := computePublisherMeans(c, coordinates, rowScales)
	limitPublisherEnergies(c, coordinates, rowScales, colluderCount)
	fit.corrections = computePublisherMeans(c, coordinates, rowScales)
	linalg.AddScaled(fit.corrections.Data, unlimitedMeans.Data, -1)
	fit.mean, fit.loadings = fitGaussian(directions, coordinates, rowScales.Data)
	return fit
}

func (f clusterFit) buildTemplate(noise linalg.Matrix) storedTemplate {
	return quantizeTemplate(f.mean, addSharedNoise(f.loadings, noise))
}

// computePublisherMeans returns one row for each publisher. coordinates are multiplied by rowScales.
func computePublisherMeans(c cluster, coordinates, rowScales linalg.Matrix) linalg.Matrix {
	means, publisherScales := linalg.NewMatrix(len(c), coordinates.ColumnCount), c.splitByPublisher(rowScales)
	for publisher, rows := range c.splitByPublisher(coordinates) {
		scales := publisherScales[publisher].Data
		weight := linalg.Dot(scales, scales)
		for row, scale := range scales {
			linalg.AddScaled(means.Row(publisher), rows.Row(row), scale/weight)
		}
	}
	return means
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
