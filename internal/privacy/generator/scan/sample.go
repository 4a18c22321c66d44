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
	getImage := func(row int) []byte {
		// A component's rows are scattered over the batch, so their memory is not cached.
		image := imaging.GetImage(pixels, row)
		imaging.Prefetch(image)
		return image
	}
	g.renderRows(seed, output.Labels(), func() imageSink { return imageSink{getImage, func(int) {}} })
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
		image := make([]byte, imaging.Size)
		return imageSink{
			getImage: func(row int) []byte {
				imaging.Prefetch(records[row*imaging.RecordSize:][:imaging.RecordSize])
				return image
			},
			finishImage: func(row int) { codec.Encode(records[row*imaging.RecordSize:], image) },
		}
	})
	return upload
}

// imageSink provides the memory for one row's image at a time, in no particular order of rows.
type imageSink struct {
	getImage    func(row int) []byte
	finishImage func(row int)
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
	textureSide := imaging.Side
	if g.schema.HasCompactImages() {
		textureSide = imaging.RecordBlockSide // The encoding would drop the higher frequencies.
	}
	noisePool := drawNoisePool(random)
	chunks := g.planChunks(componentRows, random)
	taskSize := max(minTaskChunkCount, len(chunks)/runtime.GOMAXPROCS(0)+1)
	tasks := slices.Collect(slices.Chunk(chunks, taskSize))
	parallel.RunTasks(len(tasks), func(index int) {
		renderer := newRenderer(noisePool, textureSide)
		sink := newSink()
		for _, chunk := range tasks[index] {
			renderer.random = rand.New(&chunk.randomWords)
			renderer.selectSpectrum(chunk.component)
			renderer.renderChunk(chunk.component, chunk.rows, sink)
		}
	})
}

// rowChunk is up to renderChunkSize rows of one component.
type rowChunk struct {
	component   *component
	rows        []int
	randomWords recordedSource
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
			chunks = append(chunks, rowChunk{&g.components[index], rows, words})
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

// renderer holds the scratch memory of one core, and the random state of its current chunk.
type renderer struct {
	random               *rand.Rand
	noisePool, latents   []float32
	decoded, coordinates linalg.Matrix
	values               [imaging.Size]float32
	// spectrum holds the textureSide×textureSide lowest frequencies of the current component's.
	spectrum    []float32
	textureSide int
	dct         imaging.DCT
	unwarped    [imaging.Size]byte
}

func newRenderer(noisePool []float32, textureSide int) *renderer {
	return &renderer{
		textureSide: textureSide,
		noisePool:   noisePool,
		decoded:     linalg.NewMatrix(renderChunkSize, featureCount),
		coordinates: linalg.NewMatrix(renderChunkSize, 2*imaging.Size),
	}
}

func (r *renderer) selectSpectrum(c *component) {
	r.spectrum = r.spectrum[:0]
	for row := range r.textureSide {
		r.spectrum = append(r.spectrum, c.Spectrum[row*imaging.Side:][:r.textureSide]...)
	}
}

// drawNormals fills values, at most one image of them, with the difference of two pool windows.
func (r *renderer) drawNormals(values []float32, deviation float32) {
	offsets := r.random.Uint64()
	copy(values, r.noisePool[offsets%noisePoolSize:])
	linalg.Combine(values, deviation, r.noisePool[offsets/noisePoolSize%noisePoolSize:], -deviation)
}

func (r *renderer) drawUniform(low, high float64) float64 {
	// The conversion keeps the compiler from fusing the product and the sum.
	return low + float64((high-low)*r.random.Float64())
}

// drawLatent draws a vector of uniform direction and bounded length, times scale.
func (r *renderer) drawLatent(latent []float32, scale float64) {
	r.drawNormals(latent, 1)
	// The extra degrees of freedom keep a latent of low rank spread out, instead of on a thin shell.
	const extraDegrees = 4
	squaredNorm := float64(linalg.Dot(latent, latent))
	linalg.Scale(latent, float32(scale*math.Sqrt((float64(len(latent))+extraDegrees)/(squaredNorm+extraDegrees))))
}

// drawChunk returns the poses and smooth appearances of rowCount images.
func (r *renderer) drawChunk(c *component, rowCount int) linalg.Matrix {
	rank := len(c.Loadings) / featureCount
	decoded := r.decoded.SliceRows(0, rowCount)
	r.latents = slices.Grow(r.latents[:0], rowCount*rank)
	latents := linalg.WrapMatrix(r.latents, rowCount, rank)
	jitter := r.values[:imaging.WarpParameterCount]
	for index := range rowCount {
		scale := r.drawUniform(minLatentScale, maxLatentScale)
		r.drawLatent(latents.Row(index), scale)
		r.drawLatent(jitter, scale)
		linalg.MultiplyElements(jitter, c.WarpJitter)
		copy(decoded.Row(index), c.Mean)
		linalg.AddScaled(decoded.Row(index)[:len(jitter)], jitter, 1)
	}
	linalg.AddProduct(decoded, latents, linalg.WrapMatrix(c.Loadings, rank, featureCount))
	return decoded
}

func (r *renderer) renderChunk(c *component, rows []int, sink imageSink) {
	decoded := r.drawChunk(c, len(rows))
	// A pose's warp maps an image to its appearance. Its negation is the inverse to first order.
	warps := decoded.SliceColumns(0, imaging.WarpParameterCount)
	for index := range rows {
		linalg.Scale(warps.Row(index), -1)
	}
	imaging.ComputeCoordinates(r.coordinates.SliceRows(0, len(rows)), warps)
	for index, row := range rows {
		image := sink.getImage(row)
		appearance := decoded.Row(index)[poseSize:]
		r.addTexture(appearance, c)
		gain := 255 * computeExponential(
			clamp(float64(decoded.Row(index)[contrastIndex]), minLogContrast, maxLogContrast),
		)
		imaging.Quantize(r.unwarped[:], appearance, float32(gain))
		imaging.Resample(r.values[:], r.unwarped[:], r.coordinates.Row(index))
		imaging.Quantize(image, r.values[:], 1)
		sink.finishImage(row)
	}
}

func (r *renderer) addTexture(appearance []float32, c *component) {
	noise := r.values[:]
	coefficients := noise[:len(r.spectrum)]
	r.drawNormals(coefficients, float32(r.drawUniform(minTextureScale, maxTextureScale)))
	linalg.MultiplyElements(coefficients, r.spectrum)
	r.dct.Invert(noise, coefficients, r.textureSide)
	imaging.AddTexture(appearance, c.Amplitudes, noise, textureGateSlope, blackLevel)
}
