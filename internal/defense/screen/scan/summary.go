package scan

import (
	"slices"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// An image's features are the lowest frequencies of its DCT, in units of one gray level.
const (
	blockSide    = 12
	featureCount = blockSide * blockSide
)

// classSummary holds the features of the rows of one class of a batch.
type classSummary struct {
	label int
	rows  []int
	mean  []float32
	// residuals holds each row's features minus mean, and scatter the lower triangle of their
	// summed outer products.
	residuals, scatter linalg.Matrix
	isTexture          bool
}

var featureBuffers bufferpool.Scratch[[]float32]

// groupClasses returns the classes that occur in b, with their rows and a zero mean and scatter.
func groupClasses(b *batch.Batch) (classes []*classSummary) {
	var rowCounts [256]int
	for _, label := range b.Labels() {
		rowCounts[label]++
	}
	var classesByLabel [256]*classSummary
	for label, rowCount := range rowCounts {
		if rowCount > 0 {
			classesByLabel[label] = &classSummary{
				label: label, rows: make([]int, 0, rowCount),
				mean: make([]float32, featureCount), scatter: linalg.NewMatrix(featureCount, featureCount),
			}
			classes = append(classes, classesByLabel[label])
		}
	}
	for row, label := range b.Labels() {
		classesByLabel[label].rows = append(classesByLabel[label].rows, row)
	}
	return classes
}

// borrowMatrix returns a matrix of arbitrary content, which is valid until release.
func borrowMatrix(buffers *bufferpool.Scratch[[]float32], rowCount, columnCount int) (matrix linalg.Matrix, release func()) {
	buffer := buffers.Get()
	*buffer = slices.Grow((*buffer)[:0], rowCount*columnCount)
	return linalg.WrapMatrix(*buffer, rowCount, columnCount), func() { buffers.Put(buffer) }
}

// summarizeClasses returns the classes that occur in b. Their residuals are valid until release.
func summarizeClasses(b *batch.Batch) (classes []*classSummary, release func()) {
	features, release := borrowMatrix(&featureBuffers, b.RowCount, featureCount)
	classes = groupClasses(b)
	var classesByLabel [256]*classSummary
	var nextRows [256]int
	start := 0
	for _, class := range classes {
		classesByLabel[class.label], nextRows[class.label] = class, start
		class.residuals = features.SliceRows(start, start+len(class.rows))
		start += len(class.rows)
	}
	// Reading the images in their stored order lets the processor prefetch them.
	dct, pixels := new(imaging.DCT), b.Pixels()
	for row, label := range b.Labels() {
		class, rowFeatures := classesByLabel[label], features.Row(nextRows[label])
		dct.TransformBytes(rowFeatures, imaging.GetImage(pixels, row), blockSide)
		linalg.AddScaled(class.mean, rowFeatures, 1/float32(len(class.rows)))
		nextRows[label]++
	}
	for _, class := range classes {
		class.centerAndScatter()
		class.isTexture = class.hasFlatMean()
	}
	return classes, release
}

func (c *classSummary) centerAndScatter() {
	const chunkSize = 64 // A chunk stays in the first-level cache between the two steps.
	for start := 0; start < c.residuals.RowCount; start += chunkSize {
		chunk := c.residuals.SliceRows(start, min(start+chunkSize, c.residuals.RowCount))
		for row := range chunk.RowCount {
			linalg.AddScaled(chunk.Row(row), c.mean, -1)
		}
		linalg.AddLowerScatter(c.scatter, chunk)
	}
}

// computePooledCovariance returns the lower triangle of the within-class covariance.
func computePooledCovariance(classes []*classSummary) linalg.Matrix {
	covariance, rowCount := linalg.NewMatrix(featureCount, featureCount), 0
	for _, class := range classes {
		linalg.AddScaled(covariance.Data, class.scatter.Data, 1)
		rowCount += len(class.rows)
	}
	linalg.Scale(covariance.Data, 1/float32(max(rowCount, 1)))
	return covariance
}

// computeSquaredDistances returns |(row + offset)·whitener|² for each of rows.
func computeSquaredDistances(rows linalg.Matrix, offset []float32, whitener linalg.Matrix) []float64 {
	const chunkSize, panelWidth = 48, 48
	distances, buffer := make([]float64, 0, rows.RowCount), linalg.NewMatrix(chunkSize, featureCount)
	whitenedOffset := multiplyVector(offset, whitener)
	for start := 0; start < rows.RowCount; start += chunkSize {
		chunk := rows.SliceRows(start, min(start+chunkSize, rows.RowCount))
		whitened := buffer.SliceRows(0, chunk.RowCount)
		// The whitener is upper triangular, so a panel needs only the rows above its end.
		for end := panelWidth; end <= featureCount; end += panelWidth {
			panel := whitener.SliceRows(0, end).SliceColumns(end-panelWidth, end)
			linalg.Multiply(whitened.SliceColumns(end-panelWidth, end), chunk.SliceColumns(0, end), panel)
		}
		for row := range chunk.RowCount {
			linalg.AddScaled(whitened.Row(row), whitenedOffset, 1)
			distances = append(distances, computeSquaredNorm(whitened.Row(row)))
		}
	}
	return distances
}

func multiplyVector(vector []float32, matrix linalg.Matrix) []float32 {
	product := linalg.NewMatrix(1, matrix.ColumnCount)
	linalg.Multiply(product, linalg.WrapMatrix(vector, 1, matrix.RowCount), matrix)
	return product.Data
}

func subtractVectors(minuend, subtrahend []float32) []float32 {
	difference := slices.Clone(minuend)
	linalg.AddScaled(difference, subtrahend, -1)
	return difference
}

func computeSquaredNorm(vector []float32) float64 { return float64(linalg.Dot(vector, vector)) }
