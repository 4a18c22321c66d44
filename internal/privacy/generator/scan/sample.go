package scan

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// renderChunkSize is a multiple of the height of every matrix kernel.
	renderChunkSize = 24
	// minTaskChunkCount chunks are worth the scratch memory of another core.
	minTaskChunkCount = 64
	// randomWordsPerRow counts a row's calls of drawUniform and drawNormals.
	randomWordsPerRow = 5
	// noisePoolSize normals replace the 860 that each image would draw: a vector mixes two windows
	// of the pool, at one of 2^28 pairs of offsets.
	noisePoolSize = 1 << 14
	// Texture fades out in pixels darker than 1/textureGateSlope.
	textureGateSlope = 5
	// The log contrasts of a black image and of a white one.
	minLogContrast, maxLogContrast = -3.92, 0.38
)

const (
	// blackLevel is the appearance below which a pixel is background.
	blackLevel = 0.1
	// Real images are mostly plain and sometimes unusual, so each image draws its own scales. They
	// are bounded, because poisoned rows could hide from the screen in a heavy tail.
	minLatentScale  = 0.4
	maxLatentScale  = 1.3
	minTextureScale = 0.15
	maxTextureScale = 2.4
)

// Sample returns rowCount synthetic rows. Equal seeds give equal batches on every processor.
func (g *Generator) Sample(seed [32]byte, rowCount int) *batch.Batch {
	output := batch.NewPooled(g.schema, rowCount)
	pixels := output.Pixels()
	g.renderRows(seed, output.Labels(), func() imageSink {
		return imageSink{
			pixels,
			imaging.Size,
			func(row []byte, image *imaging.PaddedImage) { copy(row, image.Pixels[:]) },
		}
	})
	return output
}

// SampleUpload returns the upload of Sample's rows. It encodes each compact image while that is in the
// processor's cache, and never holds the pixels of the batch.
func (g *Generator) SampleUpload(seed [32]byte, rowCount int) batch.Upload {
	if !g.schema.HasCompactImages() {
		return g.Sample(seed, rowCount).EncodeUpload()
	}
	upload, labels, records := batch.NewCompactUpload(g.schema, rowCount)
	g.renderRows(seed, labels, func() imageSink {
		codec := new(imaging.RecordCodec)
		encode := func(record []byte, image *imaging.PaddedImage) { codec.Encode(record, image.Pixels[:]) }
		if g.isFixedPoint() {
			encode = codec.EncodeFixed
		}
		return imageSink{records, imaging.RecordSize, encode}
	})
	return upload
}

func (g *Generator) isFixedPoint() bool {
	return g.format == fixedFormat && g.schema.HasCompactImages()
}

// imageSink stores one row's image at a time, in no particular order of rows.
type imageSink struct {
	content  []byte
	rowSize  int
	putImage func(row []byte, image *imaging.PaddedImage)
}

// prefetchRow returns a row's memory. That is not cached, because a component's rows are scattered over the batch.
func (s imageSink) prefetchRow(row int) []byte {
	content := s.content[row*s.rowSize:][:s.rowSize]
	imaging.Prefetch(content)
	return content
}

// renderRows divides the rows among the cores, each with its own sink. The result does not depend on their number.
func (g *Generator) renderRows(seed [32]byte, labels []byte, newSink func() imageSink) {
	random := rand.New(rand.NewChaCha8(seed))
	componentRows := make([][]int, len(g.components))
	totalWeight := g.cumulativeWeights[len(g.components)-1]
	for row := range labels {
		index, _ := slices.BinarySearch(g.cumulativeWeights, random.Float64()*totalWeight)
		componentRows[index] = append(componentRows[index], row)
		labels[row] = g.components[index].Label
	}
	noisePool := drawNoisePool(random)
	chunks := g.planChunks(componentRows, random)
	taskSize := max(minTaskChunkCount, len(chunks)/runtime.GOMAXPROCS(0)+1)
	tasks := slices.Collect(slices.Chunk(chunks, taskSize))
	newRenderer := func() chunkRenderer { return g.newFloatRenderer(noisePool) }
	if g.isFixedPoint() {
		fixedPool := quantizeNoisePool(noisePool)
		newRenderer = func() chunkRenderer { return g.newFixedRenderer(noisePool, fixedPool) }
	}
	parallel.RunTasks(len(tasks), func(index int) {
		renderer, sink := newRenderer(), newSink()
		for _, chunk := range tasks[index] {
			renderer.renderChunk(chunk, sink)
		}
	})
}

// chunkRenderer holds the scratch memory of one core.
type chunkRenderer interface {
	renderChunk(chunk rowChunk, sink imageSink)
}

// rowChunk is up to renderChunkSize rows of one component.
type rowChunk struct {
	componentIndex int
	rows           []int
	randomWords    recordedSource
}

// recordedSource repeats words that were drawn in advance.
type recordedSource []uint64

func (s *recordedSource) Uint64() uint64 {
	word := (*s)[0]
	*s = (*s)[1:]
	return word
}

func (g *Generator) planChunks(componentRows [][]int, random *rand.Rand) (chunks []rowChunk) {
	for index, allRows := range componentRows {
		for rows := range slices.Chunk(allRows, renderChunkSize) {
			words := make(recordedSource, randomWordsPerRow*len(rows))
			for word := range words {
				words[word] = random.Uint64()
			}
			chunks = append(chunks, rowChunk{index, rows, words})
		}
	}
	return chunks
}

func drawNoisePool(random *rand.Rand) []float32 {
	noisePool := make([]float32, noisePoolSize+imaging.Size)
	for index := range noisePool {
		noisePool[index] = float32(drawNormal(random) / math.Sqrt2)
	}
	return noisePool
}

// latentSampler draws the Gaussian part of the rows, from the random words of its current chunk.
type latentSampler struct {
	random             *rand.Rand
	noisePool, latents []float32
	jitter             [imaging.WarpParameterCount]float32
	// decoded has a column for each of a component's first features.
	decoded linalg.Matrix
}

// drawNormals fills values, at most one image of them, with the difference of two pool windows.
func (r *latentSampler) drawNormals(values []float32, deviation float32) {
	offsets := r.random.Uint64()
	copy(values, r.noisePool[offsets%noisePoolSize:])
	linalg.Combine(values, deviation, r.noisePool[offsets/noisePoolSize%noisePoolSize:], -deviation)
}

func (r *latentSampler) drawUniform(low, high float64) float64 {
	// The conversion keeps the compiler from fusing the product and the sum.
	return low + float64((high-low)*r.random.Float64())
}

// drawLatent draws a vector of uniform direction and bounded length, times scale.
func (r *latentSampler) drawLatent(latent []float32, scale float64) {
	r.drawNormals(latent, 1)
	// The extra degrees of freedom keep a latent of low rank spread out, instead of on a thin shell.
	const extraDegrees = 4
	squaredNorm := float64(linalg.Dot(latent, latent))
	linalg.Scale(latent, float32(scale*math.Sqrt((float64(len(latent))+extraDegrees)/(squaredNorm+extraDegrees))))
}

// drawChunk returns the latent vectors of a chunk, and their features. A warp is negated: that of a pose maps an image
// to its appearance, and its negation is the inverse to first order.
func (r *latentSampler) drawChunk(c *component, chunk rowChunk) (latents, decoded linalg.Matrix) {
	r.random = rand.New(&chunk.randomWords)
	rank, rowCount := len(c.Loadings)/featureCount, len(chunk.rows)
	r.latents = slices.Grow(r.latents[:0], rowCount*rank)
	latents, decoded = linalg.WrapMatrix(r.latents, rowCount, rank), r.decoded.SliceRows(0, rowCount)
	jitter := r.jitter[:]
	for index := range rowCount {
		scale := r.drawUniform(minLatentScale, maxLatentScale)
		r.drawLatent(latents.Row(index), scale)
		r.drawLatent(jitter, scale)
		linalg.MultiplyElements(jitter, c.WarpJitter)
		copy(decoded.Row(index), c.Mean)
		linalg.AddScaled(decoded.Row(index)[:len(jitter)], jitter, 1)
	}
	linalg.AddProduct(decoded, latents, c.getLoadings().SliceColumns(0, decoded.ColumnCount))
	for index := range rowCount {
		linalg.Scale(decoded.Row(index)[:imaging.WarpParameterCount], -1)
	}
	return latents, decoded
}

func (c *component) getLoadings() linalg.Matrix {
	return linalg.WrapMatrix(c.Loadings, len(c.Loadings)/featureCount, featureCount)
}

// computeGain returns the gray level of an appearance of 1.
func computeGain(pose []float32) float64 {
	return 255 * computeExponential(clamp(float64(pose[contrastIndex]), minLogContrast, maxLogContrast))
}
