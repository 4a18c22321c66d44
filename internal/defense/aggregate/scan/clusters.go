package scan

import (
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// shapeBlockSide is the number of frequencies along each axis by which images are clustered.
	shapeBlockSide                         = 8
	centroidRoundCount, centroidInputCount = 10, 6000
	// maxClusterRowCount bounds the time and memory of fitting one template.
	maxClusterRowCount = 4800
)

// cluster holds similar images of one class: one nonempty slice for each publisher that has any.
type cluster [][]example

func (c cluster) countRows() (rowCount int) {
	for _, examples := range c {
		rowCount += len(examples)
	}
	return rowCount
}

// truncateRows returns at most maxRowCount rows of each publisher.
func (c cluster) truncateRows(maxRowCount int) (truncated cluster) {
	for _, examples := range c {
		if rowCount := min(len(examples), maxRowCount); rowCount > 0 {
			truncated = append(truncated, examples[:rowCount])
		}
	}
	return truncated
}

// limitToHonestCount leaves no publisher more rows than some honest publisher has. The result is
// empty unless more than colluderCount publishers have rows.
func (c cluster) limitToHonestCount(colluderCount int) cluster {
	if len(c) <= colluderCount {
		return nil
	}
	rowCounts := make([]int, len(c))
	for publisher, examples := range c {
		rowCounts[publisher] = len(examples)
	}
	slices.Sort(rowCounts)
	return c.truncateRows(rowCounts[len(c)-1-colluderCount])
}

// splitClass divides one class's images into at most clusterCount clusters, each shared by more
// than colluderCount publishers. It uses fewer clusters if that would discard most of the images.
func splitClass(images cluster, clusterCount, colluderCount int, random *rand.Rand) []cluster {
	shapes := computeShapes(slices.Concat(images...))
	for ; clusterCount > 1; clusterCount /= 2 {
		var shared []cluster
		sharedRowCount := 0
		for _, c := range partitionRows(images, findNearestCentroids(shapes, findCentroids(shapes, clusterCount, random))) {
			c = c.limitToHonestCount(colluderCount)
			if len(c) > 0 {
				shared, sharedRowCount = append(shared, c), sharedRowCount+c.countRows()
			}
		}
		if 2*sharedRowCount > shapes.RowCount {
			return shared
		}
	}
	return []cluster{images}
}

// partitionRows takes the cluster index of each row of images, in order.
func partitionRows(images cluster, assignments []int) []cluster {
	clusters := make([]cluster, slices.Max(assignments)+1)
	for index := range clusters {
		clusters[index] = make(cluster, len(images))
	}
	for publisher, examples := range images {
		for row, e := range examples {
			clusters[assignments[row]][publisher] = append(clusters[assignments[row]][publisher], e)
		}
		assignments = assignments[len(examples):]
	}
	return clusters
}

// computeShapes returns each image's low frequencies without its brightness and contrast, which
// would cluster images by scanner.
func computeShapes(examples []example) linalg.Matrix {
	const minContrast = 128
	shapes := linalg.NewMatrix(len(examples), shapeBlockSide*shapeBlockSide)
	dct := new(imaging.DCT)
	for row, e := range examples {
		shape := shapes.Row(row)
		dct.TransformBytes(shape, e.image, shapeBlockSide)
		shape[0] = 0
		linalg.Scale(shape, 1/(minContrast+computeNorm(shape)))
	}
	return shapes
}

func computeNorm(vector []float32) float32 {
	return float32(math.Sqrt(float64(linalg.Dot(vector, vector))))
}

// findCentroids runs k-means on a sample of the rows of points.
func findCentroids(points linalg.Matrix, centroidCount int, random *rand.Rand) linalg.Matrix {
	sample := linalg.NewMatrix(min(points.RowCount, centroidInputCount), points.ColumnCount)
	for row := range sample.RowCount {
		copy(sample.Row(row), points.Row(random.IntN(points.RowCount)))
	}
	centroids := linalg.NewMatrix(centroidCount, points.ColumnCount)
	copy(centroids.Data, sample.Data)
	for range centroidRoundCount {
		counts := make([]float32, centroidCount)
		for row, index := range findNearestCentroids(sample, centroids) {
			counts[index]++
			linalg.Combine(centroids.Row(index), 1-1/counts[index], sample.Row(row), 1/counts[index])
		}
	}
	return centroids
}

func findNearestCentroids(points, centroids linalg.Matrix) []int {
	closeness := layer{linalg.NewMatrix(points.ColumnCount+1, centroids.RowCount)}
	copy(closeness.Data, centroids.Transpose().Data)
	for index := range centroids.RowCount {
		closeness.getBiases()[index] = -linalg.Dot(centroids.Row(index), centroids.Row(index)) / 2
	}
	scores := linalg.NewMatrix(points.RowCount, centroids.RowCount)
	nearest := make([]int, points.RowCount)
	closeness.computeOutputs(scores, points)
	for row := range nearest {
		nearest[row] = slices.Index(scores.Row(row), slices.Max(scores.Row(row)))
	}
	return nearest
}
