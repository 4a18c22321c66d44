package scan

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// journal/scan-view-common-class-backdoor.md has the measurements behind these values.
const (
	// classNoiseRatio is the standard deviation of the shared noise, divided by the shift of a class that it hides.
	classNoiseRatio = 6
	// clusterNoiseRatio is lower, because the shifts of a cluster are mostly sampling noise.
	clusterNoiseRatio = 3
	// noiseRank and maxNoiseSpread, in gray levels, bound the damage by a publisher with large shifts.
	noiseRank, maxNoiseSpread = templateRank / 2, 200
)

// fitSharedNoise returns the loadings of a Gaussian noise that every template gets. It lies along the directions
// in which publishers shift the mean of a class, so that a classifier cannot tell the classes apart by them.
//
// Winsorizing alone leaves a smaller shift and removes the variance around it, which makes it easier to learn.
// The shifts of clusters count too, because rows that splitClass discards can cancel the shift of a class.
func fitSharedNoise(classImages []cluster, classClusters [][]cluster, colluderCount int) linalg.Matrix {
	covariance := linalg.NewMatrix(imaging.Size, imaging.Size)
	addShifts := func(c cluster, ratio, share float64) {
		shifts := computeMeanShifts(c)
		// Equal shifts by colluderCount publishers add up in the mean, but only in quadrature in covariance.
		linalg.Scale(shifts.Data, float32(ratio*math.Sqrt(share*float64(colluderCount))))
		linalg.AddTransposedProduct(covariance, shifts, shifts)
	}
	for index, clusters := range classClusters {
		if len(clusters) == 0 {
			continue
		}
		addShifts(classImages[index], classNoiseRatio, 1)
		rowCount := slices.Concat(clusters...).countRows()
		for _, c := range clusters {
			addShifts(c, clusterNoiseRatio, float64(c.countRows())/float64(rowCount))
		}
	}
	variances, directions := estimateEigenvectors(covariance, noiseRank)
	loadings := directions.Transpose()
	for index, variance := range variances {
		linalg.Scale(loadings.Row(index), float32(min(math.Sqrt(max(variance, 0)), maxNoiseSpread)))
	}
	return loadings
}

// computeMeanShifts returns one row for each publisher: its mean image minus that of c, times its share of the rows.
// It ignores the rows' offsets.
func computeMeanShifts(c cluster) linalg.Matrix {
	rowCount := float32(c.countRows())
	shifts := linalg.NewMatrix(len(c), imaging.Size)
	parallel.RunTasks(len(c), func(publisher int) {
		pixels := make([]float32, imaging.Size)
		for _, e := range c[publisher] {
			linalg.ConvertBytes(pixels, e.image)
			linalg.AddScaled(shifts.Row(publisher), pixels, 1)
		}
	})
	linalg.Scale(shifts.Data, 1/rowCount)
	mean := make([]float32, imaging.Size)
	for publisher := range c {
		linalg.AddScaled(mean, shifts.Row(publisher), 1)
	}
	for publisher, examples := range c {
		linalg.AddScaled(shifts.Row(publisher), mean, -float32(len(examples))/rowCount)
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
