package scan

import (
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/imaging"
	"cirrus.example/cirrus/internal/linalg"
)

const (
	// renderChunkSize is a multiple of the height of every matrix kernel.
	renderChunkSize = 24
	// noisePoolSize normals replace the 784 that each image would draw: an image mixes two windows
	// of the pool, at one of 2^28 pairs of offsets.
	noisePoolSize = 1 << 14
	// Texture fades out in pixels darker than 1/textureGateSlope.

)

var textureGateSlope = 5.0 //tune

var ( //tune
	latentSpread       = 0.0
	textureScale       = 1.3
	textureSpread      = 0.9
	textureCorrelation = 0.0
	blackLevel         = 0.1
	warpScale          = 1.0
	warpJitter         = 0.0
)

// Sample returns rowCount synthetic rows. Equal seeds give equal batches on one kind of processor.
func (g *Generator) Sample(seed [32]byte, rowCount int) *batch.Batch {
	output, random := batch.New(g.schema, rowCount), rand.New(rand.NewChaCha8(seed))
	labels, pixels := output.Labels(), output.Pixels()
	componentRows, totalWeight := make([][]int, len(g.components)), g.cumulativeWeights[len(g.components)-1]
	for row := range rowCount {
		index, _ := slices.BinarySearch(g.cumulativeWeights, random.Float64()*totalWeight)
		componentRows[index] = append(componentRows[index], row)
		labels[row] = g.components[index].Label
	}
	renderer := newRenderer(random)
	for index, rows := range componentRows {
		for chunk := range slices.Chunk(rows, renderChunkSize) {
			renderer.renderChunk(&g.components[index], pixels, chunk)
		}
	}
	return output
}

// renderer holds the random state and scratch memory of one call of Sample.
type renderer struct {
	random               *rand.Rand
	noisePool, latents   []float32
	decoded, coordinates linalg.Matrix
	values               [imaging.Size]float32
	u                    [24]float64
	unwarped             [imaging.Size]byte
}

func newRenderer(random *rand.Rand) *renderer {
	r := &renderer{
		random:      random,
		noisePool:   make([]float32, noisePoolSize+imaging.Size),
		decoded:     linalg.NewMatrix(renderChunkSize, featureCount),
		coordinates: linalg.NewMatrix(renderChunkSize, 2*imaging.Size),
	}
	r.drawNormals(r.noisePool)
	for _, step := range []int{1, imaging.Side} {
		for index := range r.noisePool {
			r.noisePool[index] += float32(textureCorrelation) * r.noisePool[(index+step)%len(r.noisePool)]
		}
	}
	linalg.Scale(r.noisePool, float32(1/(1+textureCorrelation*textureCorrelation)))
	return r
}

func (r *renderer) drawNormals(values []float32) {
	for index := range values {
		values[index] = float32(r.random.NormFloat64())
	}
}

// drawScale returns a uniform factor within 1±spread.
func (r *renderer) drawScale(spread, skew float64, row int) float64 {
	u := r.random.Float64()
	if sharedScale > 0 {
		u = r.u[row]
	}
	return 1 + spread*((1+skew)*math.Pow(u, skew)-1)
}

// drawLatents draws vectors of uniform direction and bounded length. Gaussian lengths would
// produce occasional outliers, among which poisoned rows could hide from the screen.
func (r *renderer) drawLatents(rowCount, rank int) linalg.Matrix {
	r.latents = slices.Grow(r.latents[:0], rowCount*rank)
	latents := linalg.WrapMatrix(r.latents, rowCount, rank)
	r.drawNormals(latents.Data)
	for row := range rowCount {
		r.u[row] = r.drawScale(latentSpread, latentSkew, row)
		latent := latents.Row(row)
		squaredNorm := float64(linalg.Dot(latent, latent))
		// The extra terms keep a latent of low rank spread out instead of on a thin shell.
		linalg.Scale(latent, float32(r.u[row]*math.Sqrt(float64(rank+4)/(squaredNorm+4))))
	}
	return latents
}

func (r *renderer) renderChunk(c *component, pixels []byte, rows []int) {
	r.drawChunk(c, len(rows))
	for index, row := range rows {
		for pixel, level := range r.renderLevels(c, index) {
			r.values[pixel] = c.ToneCurve[level]
		}
		gain := 255 * math.Exp(clamp(float64(r.decoded.Row(index)[contrastIndex]), -4, contrastMax))
		imaging.Quantize(imaging.GetImage(pixels, row), r.values[:], float32(gain))
	}
}

var contrastMax = 1.0   //tune
var contrastScale = 1.0 //tune

// drawChunk draws the poses and smooth appearances of rowCount images.
func (r *renderer) drawChunk(c *component, rowCount int) {
	rank, decoded := len(c.Loadings)/featureCount, r.decoded.SliceRows(0, rowCount)
	for index := range rowCount {
		copy(decoded.Row(index), c.Mean)
	}
	linalg.AddProduct(decoded, r.drawLatents(rowCount, rank), linalg.WrapMatrix(c.Loadings, rank, featureCount))
	// A pose's warp maps an image to its appearance. Its negation is the inverse to first order.
	warps := decoded.SliceColumns(0, imaging.WarpParameterCount)
	for index := range rowCount {
		linalg.Combine(warps.Row(index), float32(-warpScale), c.Mean, float32(warpScale-1))
		for p := range imaging.WarpParameterCount {
			warps.Row(index)[p] += c.Spectrum[p] * float32(r.random.NormFloat64()*r.u[index])
		}
	}
	imaging.ComputeCoordinates(r.coordinates.SliceRows(0, rowCount), warps)
}

// renderLevels adds texture to one image of the chunk and warps it. The result is scratch memory.
func (r *renderer) renderLevels(c *component, index int) *[imaging.Size]byte {
	appearance := r.decoded.Row(index)[poseSize:]
	r.addTexture(appearance, c.Amplitudes, c.Spectrum[poseSize:], index)
	imaging.Quantize(r.unwarped[:], appearance, levelScale)
	imaging.Resample(r.values[:], r.unwarped[:], r.coordinates.Row(index))
	imaging.Quantize(r.unwarped[:], r.values[:], 1)
	return &r.unwarped
}

func (r *renderer) addTexture(appearance, amplitudes, spectrum []float32, row int) {
	scale := float32(textureScale * r.drawScale(textureSpread, textureSkew, row) / math.Sqrt2)
	copy(r.values[:], r.noisePool[r.random.IntN(noisePoolSize):])
	linalg.Combine(r.values[:], scale, r.noisePool[r.random.IntN(noisePoolSize):], scale)
	if useSpectrum > 0 {
		for i := range r.values {
			r.values[i] *= spectrum[i]
		}
		new(imaging.DCT).Invert(r.values[:], r.values[:], 28)
	}
	imaging.AddTexture(appearance, amplitudes, r.values[:], float32(textureGateSlope), float32(blackLevel))
}
