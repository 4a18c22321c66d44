package scan

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// journal/bugs/screening/scan-view-common-class-backdoor.md has the measurements behind these values.
const (
	// classNoiseRatio is the standard deviation of the shared noise, divided by the shift of a class that it hides.
	classNoiseRatio = 6
	// clusterNoiseRatio is lower, because the shifts of a cluster are mostly sampling noise.
	clusterNoiseRatio = 3
	// noiseRank and maxNoiseSpread, in gray levels, bound the damage by a publisher with large shifts.
	noiseRank, maxNoiseSpread = templateRank / 2, 200
)

// noiseBandLimits divides the principal components of all templates into bands with independent noise.
// Otherwise a shift along both a trigger and a real class difference correlates their noise, and a classifier
// reads the trigger to cancel it. See journal/bugs/screening/scan-view-noise-couples-trigger-to-class.md.
// A limit above templateRank could split a trigger, because the shifts themselves can determine those components.
var noiseBandLimits = []int{12, templateRank}

// fitSharedNoise returns the loadings of a Gaussian noise that every template gets. It lies along the directions
// in which publishers shift the mean of a class, so that a classifier cannot tell the classes apart by them.
//
// Winsorizing alone leaves a smaller shift and removes the variance around it, which makes it easier to learn.
// The shifts of clusters count too, because rows that splitClass discards can cancel the shift of a class.
//
// Noise along a pattern that winsorizing removed would put it back, in every class. So a class's shifts are taken
// after limitClassMeans, and a cluster's from its element of fits, which follows the order of classClusters.
// A class's shifts ignore limitPublisherEnergies, because they move the honest range to which it limits them.
func fitSharedNoise(
	classImages []cluster,
	classClusters [][]cluster,
	fits []clusterFit,
	colluderCount int,
) linalg.Matrix {
	covariance := linalg.NewMatrix(imaging.Size, imaging.Size)
	addShifts := func(shifts linalg.Matrix, ratio, share float64) {
		// Equal shifts by colluderCount publishers add up in the mean, but only in quadrature in covariance.
		linalg.Scale(shifts.Data, float32(ratio*math.Sqrt(share*float64(colluderCount))))
		linalg.AddTransposedProduct(covariance, shifts, shifts)
	}
	classFits := fits
	for index, clusters := range classClusters {
		if len(clusters) == 0 {
			continue
		}
		addShifts(computeClassShifts(classImages[index]), classNoiseRatio, 1)
		rowCount := slices.Concat(clusters...).countRows()
		for position, c := range clusters {
			share := float64(c.countRows()) / float64(rowCount)
			addShifts(computeClusterShifts(classFits[position]), clusterNoiseRatio, share)
		}
		classFits = classFits[len(clusters):]
	}
	components := estimatePooledComponents(fits, slices.Max(noiseBandLimits))
	for _, limit := range noiseBandLimits {
		decorrelateSubspace(covariance, components.SliceRows(0, limit))
	}
	variances, directions := estimateEigenvectors(covariance, noiseRank)
	loadings := directions.Transpose()
	for index, variance := range variances {
		linalg.Scale(loadings.Row(index), float32(min(math.Sqrt(max(variance, 0)), maxNoiseSpread)))
	}
	return loadings
}

// estimatePooledComponents returns as rows the leading principal components of an equal mixture of fits.
func estimatePooledComponents(fits []clusterFit, componentCount int) linalg.Matrix {
	center := make([]float32, imaging.Size)
	for _, fit := range fits {
		linalg.AddScaled(center, fit.mean, 1/float32(len(fits)))
	}
	scatter := linalg.NewMatrix(imaging.Size, imaging.Size)
	for _, fit := range fits {
		rows := linalg.WrapMatrix(slices.Concat(fit.mean, fit.loadings.Data), 1+fit.loadings.RowCount, imaging.Size)
		linalg.AddScaled(rows.Row(0), center, -1)
		linalg.AddTransposedProduct(scatter, rows, rows)
	}
	_, columns := estimateEigenvectors(scatter, componentCount)
	return columns.Transpose()
}

// decorrelateSubspace zeroes the covariance between the span of the orthonormal rows of basis and its complement.
func decorrelateSubspace(covariance, basis linalg.Matrix) {
	cross := linalg.NewMatrix(basis.RowCount, basis.ColumnCount)
	inner := linalg.NewMatrix(basis.RowCount, basis.RowCount)
	linalg.Multiply(cross, basis, covariance)
	linalg.Multiply(inner, cross, basis.Transpose())
	// cross becomes the negated covariance of each row of basis with the complement.
	linalg.Scale(cross.Data, -1)
	linalg.AddTransposedProduct(cross, inner, basis)
	linalg.AddTransposedProduct(covariance, basis, cross)
	linalg.AddTransposedProduct(covariance, cross, basis)
}

func computeClassShifts(images cluster) linalg.Matrix {
	rowCount, shares := float32(images.countRows()), make([]float32, len(images))
	for publisher, examples := range images {
		shares[publisher] = float32(len(examples)) / rowCount
	}
	return computeMeanShifts(computeMeanImages(images), shares)
}

// computeClusterShifts reads the pixels, because a faint shift tilts fit.directions instead of moving along them.
func computeClusterShifts(fit clusterFit) linalg.Matrix {
	means := computeMeanImages(fit.rows)
	linalg.AddTransposedProduct(means, fit.corrections.Transpose(), fit.directions)
	return computeMeanShifts(means, fit.shares)
}

// computeMeanImages returns one row for each publisher. It includes the rows' offsets.
func computeMeanImages(c cluster) linalg.Matrix {
	means := linalg.NewMatrix(len(c), imaging.Size)
	parallel.RunTasks(len(c), func(publisher int) {
		pixels := make([]float32, imaging.Size)
		for _, e := range c[publisher] {
			e.writePixels(pixels)
			linalg.AddScaled(means.Row(publisher), pixels, 1/float32(len(c[publisher])))
		}
	})
	return means
}

// computeMeanShifts returns each publisher's row of means minus the overall mean, times its share. shares sum to 1.
func computeMeanShifts(means linalg.Matrix, shares []float32) linalg.Matrix {
	mean, shifts := make([]float32, imaging.Size), linalg.NewMatrix(len(shares), imaging.Size)
	for publisher, share := range shares {
		linalg.AddScaled(mean, means.Row(publisher), share)
	}
	for publisher, share := range shares {
		linalg.AddScaled(shifts.Row(publisher), means.Row(publisher), share)
		linalg.AddScaled(shifts.Row(publisher), mean, -share)
	}
	return shifts
}

// addSharedNoise returns the templateRank leading loadings of the sum of two independent Gaussians.
func addSharedNoise(loadings, noise linalg.Matrix) linalg.Matrix {
	stacked := linalg.WrapMatrix(
		slices.Concat(loadings.Data, noise.Data),
		loadings.RowCount+noise.RowCount,
		imaging.Size,
	)
	_, components := linalg.DecomposeSymmetric(computeMoments(stacked.Transpose(), 1))
	sum := linalg.NewMatrix(templateRank, imaging.Size)
	linalg.Multiply(sum, components.SliceRows(0, templateRank), stacked)
	return sum
}
