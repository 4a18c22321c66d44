package imaging

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// This file and fixed_warp.go hold the fixed-point operations from which generators and views draw images. A vector has
// twice as many 16-bit values as floats, and four times as many bytes. All results are equal on every processor, and are
// part of stored formats. See journal/fixed-point-scans.md.

const (
	// FixedUnit is the value of white in a FixedImage, which wraps around at four times that.
	FixedUnit = 1 << 13
	// NoiseUnit is the value of 1 in a noise vector.
	NoiseUnit = 1 << 11
	// FixedGroupSize images are combined together.
	FixedGroupSize = 6
	// A latent value is a multiple of 1/latentUnit, and is stored plus latentOffset.
	latentUnit, latentOffset = 16, 64
	// fixedStripWidth pixels of two terms fill a cache line.
	fixedStripWidth = 32
	fixedStripCount = (Size + fixedStripWidth - 1) / fixedStripWidth
	// maxTermRepeatCount bounds a loading at about four times white.
	maxTermRepeatCount = 16
	// A texture of one byte has the mean 128 and the standard deviation textureUnit.
	textureUnit = 24
)

// FixedImage is padded to whole strips.
type FixedImage [fixedStripCount * fixedStripWidth]int16

// PaddedImage lets a kernel load and store whole vectors at each row.
type PaddedImage struct {
	_      [16]byte
	Pixels [Size]byte
	_      [32]byte
}

// RoundToWord returns the nearest value that is within ±math.MaxInt16.
func RoundToWord(value float64) int16 {
	return int16(min(max(math.RoundToEven(value), -math.MaxInt16), math.MaxInt16))
}

// multiplyFractions returns the rounded product of two multiples of 2^-15.
func multiplyFractions(a, b int16) int16 { return int16((int32(a)*int32(b) + 1<<14) >> 15) }

func clampPixel(value int32) byte { return byte(min(max(value, 0), math.MaxUint8)) }

// transposeIndex returns the index that a pixel has in the transposed image.
func transposeIndex(pixel int) int { return pixel%Side*Side + pixel/Side }

// LinearModel maps latent vectors to transposed images, which is how Warper reads them. It is immutable.
type LinearModel struct {
	// mean excludes the terms' products with latentOffset.
	mean FixedImage
	// latentIndexes holds the latent value of each term. A loading that exceeds a byte has several terms.
	latentIndexes []int
	// terms[strip*pairCount+pair] holds some pixels of two terms.
	terms [][fixedStripWidth][2]int8
}

// NewLinearModel takes an image in each row of loadings. White is 1.
func NewLinearModel(mean []float32, loadings linalg.Matrix) *LinearModel {
	m := new(LinearModel)
	var terms [][Size]int8
	for index := range loadings.RowCount {
		const limit = maxTermRepeatCount * math.MaxInt8
		var values [Size]int16
		var peak int16
		for pixel, value := range loadings.Row(index) {
			rounded := min(max(RoundToWord(float64(value)*(FixedUnit/latentUnit)), -limit), limit)
			values[transposeIndex(pixel)], peak = rounded, max(peak, rounded, -rounded)
		}
		for remainingCount := (peak + math.MaxInt8 - 1) / math.MaxInt8; remainingCount > 0; remainingCount-- {
			var term [Size]int8
			for pixel, value := range &values {
				term[pixel] = int8(value / remainingCount)
				values[pixel] -= int16(term[pixel])
			}
			terms, m.latentIndexes = append(terms, term), append(m.latentIndexes, index)
		}
	}
	for pixel, value := range mean[:Size] {
		m.mean[transposeIndex(pixel)] = RoundToWord(float64(value) * FixedUnit)
	}
	pairCount := max((len(terms)+1)/2, 1)
	m.terms = make([][fixedStripWidth][2]int8, fixedStripCount*pairCount)
	for index := range terms {
		for pixel, value := range &terms[index] {
			m.terms[pixel/fixedStripWidth*pairCount+index/2][pixel%fixedStripWidth][index%2] = value
			m.mean[pixel] -= latentOffset * int16(value)
		}
	}
	return m
}

// factorPairs holds, for each image of a group, two copies of the stored latent values of two terms.
type factorPairs = [FixedGroupSize][4]byte

// ImageGroup holds the output of a LinearModel. The zero value is ready to use.
type ImageGroup struct {
	Images  [FixedGroupSize]FixedImage
	factors []factorPairs
}

// CombineImages sets an element of Images for each row of latents. It overwrites latents, and clamps them at about ±4.
func (g *ImageGroup) CombineImages(m *LinearModel, latents linalg.Matrix) {
	pairCount := len(m.terms) / fixedStripCount
	if len(g.factors) < pairCount {
		g.factors = make([]factorPairs, pairCount)
	}
	factors := g.factors[:pairCount]
	for image := range latents.RowCount {
		values := latents.Row(image)
		linalg.RoundScaled(values, latentUnit)
		for term, index := range m.latentIndexes {
			factor, copies := byte(
				min(max(int32(values[index])+latentOffset, 0), 2*latentOffset),
			), &factors[term>>1][image]
			copies[term&1], copies[term&1+2] = factor, factor
		}
	}
	combineBytes(&g.Images, &m.mean, factors, m.terms)
}

// combineBytesPortable needs no saturation, because factors are at most 128. Its sums wrap around.
func combineBytesPortable(
	images *[FixedGroupSize]FixedImage, mean *FixedImage, factors []factorPairs, terms [][fixedStripWidth][2]int8,
) {
	for image := range images {
		images[image] = *mean
		for index := range terms {
			sums, pair := images[image][index/len(factors)*fixedStripWidth:], &factors[index%len(factors)][image]
			for lane, values := range &terms[index] {
				sums[lane] += int16(pair[0])*int16(values[0]) + int16(pair[1])*int16(values[1])
			}
		}
	}
}

// TextureModel draws transposed noise images of the frequencies of a compact record. It is immutable.
type TextureModel struct {
	spectrum   integerBlock
	amplitudes [Size]int16
}

// NewTextureModel takes the standard deviation of each of Size frequencies, and the factor of each pixel. White is 1.
func NewTextureModel(spectrum, amplitudes []float32) *TextureModel {
	m, energy := new(TextureModel), 1e-12
	getDeviation := func(index int) float64 { return float64(spectrum[index/RecordBlockSide*Side+index%RecordBlockSide]) }
	for index := range m.spectrum {
		energy += float64(getDeviation(index) * getDeviation(index)) // The conversion prevents a fused sum.
	}
	deviation := math.Sqrt(energy / Size)
	for index := range m.spectrum {
		position := getFrequencyIndex(index%RecordBlockSide)*RecordBlockSide + getFrequencyIndex(index/RecordBlockSide)
		m.spectrum[position] = RoundToWord(getDeviation(index) / deviation * (textureUnit << 15 / NoiseUnit))
	}
	for pixel, amplitude := range amplitudes[:Size] {
		m.amplitudes[transposeIndex(pixel)] = RoundToWord(
			float64(amplitude) * deviation * (FixedUnit << 7) / textureUnit,
		)
	}
	return m
}

// Shader converts a FixedImage to pixels. The zero value adds no texture.
type Shader struct {
	// BlackLevel is in FixedUnit. Darker pixels become zero.
	BlackLevel int16

	amplitudes   *[Size]int16
	textureScale int16
	coefficients integerBlock
	texture      [Size]byte
}

// DrawTexture sets the texture of the next images, from the difference of two noise vectors. scale is from 0 to 1.
func (s *Shader) DrawTexture(m *TextureModel, noise, subtractedNoise []int16, scale float64) {
	const middleGray = 3641 // The constant coefficient that adds 128 to each pixel.
	scaleNoise(&s.coefficients, &m.spectrum, (*integerBlock)(noise), (*integerBlock)(subtractedNoise))
	s.coefficients[0] += middleGray
	invertBlock(&s.texture, &s.coefficients)
	s.amplitudes, s.textureScale = &m.amplitudes, RoundToWord(scale*(1<<15))
}

func scaleNoisePortable(coefficients, spectrum, noise, subtractedNoise *integerBlock) {
	for index, deviation := range spectrum {
		coefficients[index] = multiplyFractions(noise[index]-subtractedNoise[index], deviation)
	}
}

var zeroAmplitudes [Size]int16

// ShadeImage adds the texture, which fades out below a fifth of white, and multiplies by gain, which is 255 for no change.
func (s *Shader) ShadeImage(output *[Size]byte, image *FixedImage, gain float64) {
	if s.amplitudes == nil {
		s.amplitudes = &zeroAmplitudes
	}
	shadeImage(
		output,
		image,
		&s.texture,
		s.amplitudes,
		s.textureScale,
		s.BlackLevel,
		RoundToWord(gain*(1<<15/FixedUnit)),
	)
}

func shadeImagePortable(
	output *[Size]byte, image *FixedImage, texture *[Size]byte, amplitudes *[Size]int16, scale, blackLevel, gain int16,
) {
	const gateLevel, gateSlope = FixedUnit / 5, 20
	for pixel, value := range image[:Size] {
		gate := min(max(value, 0), gateLevel) * gateSlope
		noise := multiplyFractions(int16(texture[pixel]-128)<<8, multiplyFractions(amplitudes[pixel], scale))
		if value += multiplyFractions(noise, gate); value < blackLevel {
			value = 0
		}
		output[pixel] = clampPixel(int32(multiplyFractions(value, gain)))
	}
}

// AddNoise adds sigma gray levels times each of Size values of noise, and clamps.
func AddNoise(image *[Size]byte, noise []int16, sigma uint8) {
	addNoise(image, (*[Size]int16)(noise), int16(sigma)*(1<<15/NoiseUnit))
}

func addNoisePortable(image *[Size]byte, noise *[Size]int16, scale int16) {
	for pixel, value := range noise {
		image[pixel] = clampPixel(int32(image[pixel]) + int32(multiplyFractions(value, scale)))
	}
}

// fixedCosines holds the first half of each frequency of the DCT, in multiples of 2^-15.
var fixedCosines = func() (basis [RecordBlockSide][Side / 2]int16) {
	for frequency := range basis {
		for position := range basis[frequency] {
			basis[frequency][position] = RoundToWord(float64(cosines.Row(frequency)[position]) * (1 << 15))
		}
	}
	return basis
}()

// FrequencyBlock holds the lowest frequencies of an image, with the vertical frequency as the row.
type FrequencyBlock = [recordBlockSize]float32

// TransformFixed is DCT.TransformBytes to within 1. It folds the image along both axes, which halves the products.
func TransformFixed(coefficients *FrequencyBlock, image *PaddedImage) {
	transformFixed(coefficients, image)
}

func transformFixedPortable(coefficients *FrequencyBlock, image *PaddedImage) {
	const pixelScale = 8
	signs := [2]int16{1, -1}
	for vertical := range RecordBlockSide {
		// partial is indexed by the parity of the horizontal frequency.
		var partial [2][Side / 2]int16
		for y, cosine := range &fixedCosines[vertical] {
			foldColumn := func(x int) int16 {
				return int16(image.Pixels[y*Side+x]) + signs[vertical%2]*int16(image.Pixels[(Side-1-y)*Side+x])
			}
			for x := range Side / 2 {
				for parity, sign := range signs {
					partial[parity][x] += multiplyFractions(
						pixelScale*(foldColumn(x)+sign*foldColumn(Side-1-x)),
						cosine,
					)
				}
			}
		}
		for horizontal := range RecordBlockSide {
			var sum int32
			for x, cosine := range &fixedCosines[horizontal] {
				sum += int32(partial[horizontal%2][x]) * int32(cosine)
			}
			coefficients[vertical*RecordBlockSide+horizontal] = float32(sum) / (pixelScale << 15)
		}
	}
}
