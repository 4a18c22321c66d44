package scan

import (
	"slices"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/intmatrix"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// An image's features are the lowest frequencies of its DCT, in units of one gray level.
const (
	blockSide    = imaging.FeatureSide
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
	// scatter is the lower triangle of the summed outer products of each row's features minus mean.
	scatter   linalg.Matrix
	isTexture bool
	// summarizeClasses sets residuals to those differences, and histogram.
	residuals intmatrix.Matrix
	histogram *imaging.PixelHistogram
	// sampleClasses sets samples to the differences of some rows.
	samples linalg.Matrix
}

var featureBuffers bufferpool.Scratch[[]int16]

// pixelSums holds the sum of each label's images.
type pixelSums [][imaging.Size]uint32

func sumPixels(b *batch.Batch) pixelSums {
	sums, pixels := make(pixelSums, b.Schema.ClassCount()), b.Pixels()
	for row, label := range b.Labels() {
		imaging.AddImage(&sums[label], imaging.GetImage(pixels, row))
	}
	return sums
}

// groupClasses returns the classes that occur in b, with their rows, their means and a zero scatter.
func groupClasses(b *batch.Batch, sums pixelSums) (classes []*classSummary) {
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
	// A mean is linear in the pixels, so it needs no transform of each row.
	dct, meanImage := new(imaging.DCT), make([]float32, imaging.Size)
	for _, class := range classes {
		for pixel, sum := range &sums[class.label] {
			meanImage[pixel] = float32(sum) / float32(len(class.rows))
		}
		dct.Transform(class.mean, meanImage, blockSide)
	}
	return classes
}

// classBlock is the rows [start, end) of a class, which one task processes.
type classBlock struct {
	class      *classSummary
	start, end int
	histogram  *imaging.PixelHistogram
	scatter    linalg.Matrix
}

// summarizeClasses returns the classes that occur in b, and a hash of each image. Their means and residuals are whole
// gray levels, whose rounding errors are far below every ridge. The residuals are valid until release.
func summarizeClasses(b *batch.Batch, sums pixelSums) (classes []*classSummary, imageHashes []uint64, release func()) {
	imageHashes = make([]uint64, b.RowCount)
	buffer := featureBuffers.Get()
	*buffer = slices.Grow((*buffer)[:0], b.RowCount*featureCount)[:b.RowCount*featureCount]
	features := intmatrix.Matrix{
		RowCount:    b.RowCount,
		ColumnCount: featureCount,
		Stride:      featureCount,
		Data:        *buffer,
		MaxRowNorm:  imaging.MaxFeatureNorm,
	}
	classes = groupClasses(b, sums)
	var blocks []classBlock
	for _, class := range classes {
		rowCount := len(class.rows)
		linalg.RoundScaled(class.mean, 1)
		class.residuals, features = features.SliceRows(0, rowCount), features.SliceRows(rowCount, features.RowCount)
		for start := 0; start < rowCount; start += taskRowCount {
			blocks = append(blocks, classBlock{class: class, start: start, end: min(start+taskRowCount, rowCount)})
		}
	}
	parallel.RunTasks(len(blocks), func(index int) { blocks[index].readImages(b.Pixels(), imageHashes) })
	for _, block := range blocks {
		if class := block.class; block.start == 0 {
			class.histogram, class.scatter = block.histogram, block.scatter
		} else {
			linalg.AddScaled(class.histogram[:], block.histogram[:], 1)
			linalg.AddScaled(class.scatter.Data, block.scatter.Data, 1)
		}
	}
	for _, class := range classes {
		class.isTexture = class.hasFlatMean()
	}
	return classes, imageHashes, func() { featureBuffers.Put(buffer) }
}

// readImages writes the residuals and hashes of the block's rows, and sets histogram and scatter to their part of
// the class's. It reads each image from memory once: a chunk stays in the second-level cache.
func (b *classBlock) readImages(pixels []byte, imageHashes []uint64) {
	const prefetchDistance = 2
	b.histogram, b.scatter = new(imaging.PixelHistogram), linalg.NewMatrix(featureCount, featureCount)
	var mean imaging.Features
	for index, value := range b.class.mean {
		mean[index] = int16(value)
	}
	rows := b.class.rows
	for start := b.start; start < b.end; start += imaging.HistogramChunkSize {
		end := min(start+imaging.HistogramChunkSize, b.end)
		for index := start; index < end; index++ {
			imaging.Prefetch(imaging.GetImage(pixels, rows[min(index+prefetchDistance, len(rows)-1)]))
			image := imaging.GetImage(pixels, rows[index])
			imaging.TransformFeatures((*imaging.Features)(b.class.residuals.Row(index)), &mean, image)
			imageHashes[rows[index]] = hashImage(image)
		}
		b.histogram.AddImages(pixels, rows[start:end])
		intmatrix.AddLowerScatter(b.scatter, b.class.residuals.SliceRows(start, end))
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

// computeSquaredDistances returns |row·whitener + whitenedOffset|² for each of rows.
func computeSquaredDistances(rows intmatrix.Matrix, whitenedOffset []float32, whitener *intmatrix.Factor) []float64 {
	distances := make([]float64, rows.RowCount)
	parallel.RunTasks((rows.RowCount+taskRowCount-1)/taskRowCount, func(task int) {
		start := task * taskRowCount
		whitener.VisitProducts(rows.SliceRows(start, min(start+taskRowCount, rows.RowCount)), whitenedOffset,
			func(row int, whitened []float32) { distances[start+row] = computeSquaredNorm(whitened) })
	})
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
