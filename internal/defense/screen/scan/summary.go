package scan

import (
	"slices"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// An image's features are the lowest frequencies of its DCT, in units of one gray level.
const (
	blockSide    = 12
	featureCount = blockSide * blockSide
)

// taskRowCount is the number of rows for one core at a time. It does not depend on the number of cores,
// so no statistic does.
const taskRowCount = 2048

// classSummary holds the features of the rows of one class of a batch.
type classSummary struct {
	label int
	rows  []int
	mean  []float32
	// residuals holds each row's features minus mean, and scatter the lower triangle of their
	// summed outer products.
	residuals, scatter linalg.Matrix
	isTexture          bool
	// Only summarizeClasses sets histogram.
	histogram *imaging.PixelHistogram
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
func borrowMatrix(
	buffers *bufferpool.Scratch[[]float32], rowCount, columnCount int,
) (matrix linalg.Matrix, release func()) {
	buffer := buffers.Get()
	*buffer = slices.Grow((*buffer)[:0], rowCount*columnCount)
	return linalg.WrapMatrix(*buffer, rowCount, columnCount), func() { buffers.Put(buffer) }
}

// classBlock is the rows [start, end) of a class, which one task processes.
type classBlock struct {
	class      *classSummary
	start, end int
	mean       []float32
	histogram  *imaging.PixelHistogram
	scatter    linalg.Matrix
}

// summarizeClasses returns the classes that occur in b, and a hash of each image. Their residuals are valid until
// release. It reads each image from memory once.
func summarizeClasses(b *batch.Batch) (classes []*classSummary, imageHashes []uint64, release func()) {
	imageHashes = make([]uint64, b.RowCount)
	features, release := borrowMatrix(&featureBuffers, b.RowCount, featureCount)
	classes = groupClasses(b)
	var blocks []classBlock
	for _, class := range classes {
		rowCount := len(class.rows)
		class.histogram = new(imaging.PixelHistogram)
		class.residuals, features = features.SliceRows(0, rowCount), features.SliceRows(rowCount, features.RowCount)
		for start := 0; start < rowCount; start += taskRowCount {
			blocks = append(blocks, classBlock{class: class, start: start, end: min(start+taskRowCount, rowCount)})
		}
	}
	parallel.RunTasks(len(blocks), func(index int) { blocks[index].readImages(b.Pixels(), imageHashes) })
	for _, block := range blocks {
		linalg.AddScaled(block.class.mean, block.mean, 1)
		linalg.AddScaled(block.class.histogram[:], block.histogram[:], 1)
	}
	parallel.RunTasks(len(blocks), func(index int) {
		block := &blocks[index]
		block.scatter = linalg.NewMatrix(featureCount, featureCount)
		centerAndScatter(block.scatter, block.class.residuals.SliceRows(block.start, block.end), block.class.mean)
	})
	for _, block := range blocks {
		linalg.AddScaled(block.class.scatter.Data, block.scatter.Data, 1)
	}
	for _, class := range classes {
		class.isTexture = class.hasFlatMean()
	}
	return classes, imageHashes, release
}

// readImages writes the features and hashes of the block's rows, and sets mean and histogram to their part of
// the class's.
func (b *classBlock) readImages(pixels []byte, imageHashes []uint64) {
	// A chunk of images stays in the second-level cache for the histogram.
	const chunkSize, prefetchDistance = 255, 2
	dct := new(imaging.DCT)
	b.mean, b.histogram = make([]float32, featureCount), new(imaging.PixelHistogram)
	rows := b.class.rows
	for start := b.start; start < b.end; start += chunkSize {
		end := min(start+chunkSize, b.end)
		for index := start; index < end; index++ {
			imaging.Prefetch(imaging.GetImage(pixels, rows[min(index+prefetchDistance, len(rows)-1)]))
			image, features := imaging.GetImage(pixels, rows[index]), b.class.residuals.Row(index)
			dct.TransformBytes(features, image, blockSide)
			linalg.AddScaled(b.mean, features, 1/float32(len(rows)))
			imageHashes[rows[index]] = hashImage(image)
		}
		b.histogram.AddImages(pixels, rows[start:end])
	}
}

// centerAndScatter subtracts mean from rows, and adds the lower triangle of their outer products to scatter.
func centerAndScatter(scatter, rows linalg.Matrix, mean []float32) {
	const chunkSize = 64 // A chunk stays in the first-level cache between the two steps.
	for start := 0; start < rows.RowCount; start += chunkSize {
		chunk := rows.SliceRows(start, min(start+chunkSize, rows.RowCount))
		for row := range chunk.RowCount {
			linalg.AddScaled(chunk.Row(row), mean, -1)
		}
		linalg.AddLowerScatter(scatter, chunk)
	}
}

// computePooledCovariance returns the lower triangle of the within-class covariance.
func computePooledCovariance(classes []*classSummary) linalg.Matrix {
	covariance := linalg.NewMatrix(featureCount, featureCount)
	rowCount := 0
	for _, class := range classes {
		linalg.AddScaled(covariance.Data, class.scatter.Data, 1)
		rowCount += len(class.rows)
	}
	linalg.Scale(covariance.Data, 1/float32(max(rowCount, 1)))
	return covariance
}

// computeSquaredDistances returns |(row + offset)·whitener|² for each of rows.
func computeSquaredDistances(rows linalg.Matrix, offset []float32, whitener linalg.Matrix) []float64 {
	distances := make([]float64, rows.RowCount)
	whitenedOffset := multiplyVector(offset, whitener)
	parallel.RunTasks((rows.RowCount+taskRowCount-1)/taskRowCount, func(task int) {
		start := task * taskRowCount
		end := min((task+1)*taskRowCount, rows.RowCount)
		fillSquaredDistances(distances[start:end], rows.SliceRows(start, end), whitenedOffset, whitener)
	})
	return distances
}

func fillSquaredDistances(distances []float64, rows linalg.Matrix, whitenedOffset []float32, whitener linalg.Matrix) {
	const chunkSize, panelWidth = 48, 48
	buffer := linalg.NewMatrix(chunkSize, featureCount)
	hasOffset := slices.ContainsFunc(whitenedOffset, func(value float32) bool { return value != 0 })
	for start := 0; start < rows.RowCount; start += chunkSize {
		chunk := rows.SliceRows(start, min(start+chunkSize, rows.RowCount))
		whitened := buffer.SliceRows(0, chunk.RowCount)
		// The whitener is upper triangular, so a panel needs only the rows above its end.
		for end := panelWidth; end <= featureCount; end += panelWidth {
			panel := whitener.SliceRows(0, end).SliceColumns(end-panelWidth, end)
			linalg.Multiply(whitened.SliceColumns(end-panelWidth, end), chunk.SliceColumns(0, end), panel)
		}
		for row := range chunk.RowCount {
			if hasOffset {
				linalg.AddScaled(whitened.Row(row), whitenedOffset, 1)
			}
			distances[start+row] = computeSquaredNorm(whitened.Row(row))
		}
	}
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
