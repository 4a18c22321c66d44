// Package texture computes the descriptors by which a texture is published: statistics of one image that ignore
// position and orientation. Sites and readers share it, so a model that is trained on the pool applies to real images.
// Registered tables depend on every constant. See journal/texture-descriptors.md.
package texture

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat"
	"gonum.org/v1/gonum/stat/distuv"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
)

const (
	side, size = imaging.Side, imaging.Size
	// logFloor is added to a spread in gray levels before its logarithm, so that a flat image is no outlier.
	logFloor = 0.2
	// Quantiles are evenly spaced normal scores within these limits.
	pixelScoreLimit, pixelQuantileCount = 2.7, 7
	bandScoreLimit, bandQuantileCount   = 2.4, 5
	bandCount                           = 3
)

var (
	blurs      = [bandCount]*mat.Dense{buildBlur(0.7), buildBlur(1.4), buildBlur(2.8)}
	pixelRanks = listRanks(pixelScoreLimit, pixelQuantileCount)
	bandRanks  = listRanks(bandScoreLimit, bandQuantileCount)
	// The rotations decorrelate the logarithms of the gaps: across quantiles, and across bands.
	pixelRotation = buildCosines(pixelQuantileCount - 1)
	bandRotation  = func() *mat.Dense {
		rotation := new(mat.Dense)
		rotation.Kronecker(buildCosines(bandCount), buildCosines(bandQuantileCount-1))
		return rotation
	}()
	// dither breaks the ties between equal gray levels, which would make a faint image's gaps jump.
	dither = func() (values [size]float64) {
		random := rand.NewPCG(0, 0)
		for index := range values {
			values[index] = float64(random.Uint64()>>40)/(1<<24) - 0.5
		}
		return values
	}()
	// chromaAxes are orthonormal, and orthogonal to gray.
	chromaAxes = [2][3]float64{
		{1 / math.Sqrt2, 0, -1 / math.Sqrt2}, {1 / math.Sqrt(6), -2 / math.Sqrt(6), 1 / math.Sqrt(6)},
	}
)

// buildBlur returns the matrix of a Gaussian filter along one axis, with mirrored edges.
func buildBlur(sigma float64) *mat.Dense {
	blur, radius := mat.NewDense(side, side, nil), int(4*sigma+0.5)
	for output := range side {
		weights := blur.RawRowView(output)
		for offset := -radius; offset <= radius; offset++ {
			input := max(output+offset, -1-output-offset)
			weights[min(input, 2*side-1-input)] += math.Exp(-float64(offset*offset) / (2 * sigma * sigma))
		}
		floats.Scale(1/floats.Sum(weights), weights)
	}
	return blur
}

// buildCosines returns the orthonormal DCT, with one frequency in each row.
func buildCosines(count int) *mat.Dense {
	cosines := mat.NewDense(count, count, nil)
	cosines.Apply(func(frequency, position int, _ float64) float64 {
		scale := math.Sqrt(float64(min(frequency+1, 2)) / float64(count))
		return scale * math.Cos(math.Pi*float64(frequency*(2*position+1))/float64(2*count))
	}, cosines)
	return cosines
}

func listRanks(scoreLimit float64, count int) (ranks []int) {
	for index := range count {
		ranks = append(ranks, int(size*distuv.UnitNormal.CDF(scoreLimit*float64(2*index-count+1)/float64(count-1))))
	}
	return ranks
}

// Describe returns the values of t.Columns, within their ranges, for each of the concatenated images. Those have
// imaging.Size pixels of t.ChannelCount bytes. A row depends on no other image.
func Describe(t *schema.Texture, pixels []byte) [][]float64 {
	const chunkSize = 64
	imageSize := size * t.ChannelCount
	rows := make([][]float64, len(pixels)/imageSize)
	parallel.RunTasks((len(rows)+chunkSize-1)/chunkSize, func(chunk int) {
		for row := chunk * chunkSize; row < min((chunk+1)*chunkSize, len(rows)); row++ {
			rows[row] = describeImage(pixels[row*imageSize:][:imageSize], t.ChannelCount)
			for index, value := range rows[row] {
				rows[row][index] = min(max(value, t.Columns[index].Min), t.Columns[index].Max)
			}
		}
	})
	return rows
}

func describeImage(pixels []byte, channelCount int) []float64 {
	luminance := dither
	for index, value := range pixels {
		luminance[index/channelCount] += float64(value) / float64(channelCount)
	}
	// Each level is more blurred than the last. A band is the difference of two.
	levels := [][]float64{luminance[:]}
	var bandGaps []float64
	for index, blur := range blurs {
		var partial, blurred mat.Dense
		partial.Mul(blur, mat.NewDense(side, side, luminance[:]))
		blurred.Mul(&partial, blur.T())
		levels = append(levels, blurred.RawMatrix().Data)
		band := subtractImages(levels[index], levels[index+1])
		slices.Sort(band)
		bandGaps = append(bandGaps, computeLogGaps(band, bandRanks)...)
	}
	sorted := slices.Clone(luminance[:])
	slices.Sort(sorted)
	pixelGaps := rotateVector(pixelRotation, computeLogGaps(sorted, pixelRanks))
	// The first rotated gap is the log of the image's contrast, times the square root of the number of gaps.
	logContrast := pixelGaps[0] / math.Sqrt(pixelQuantileCount-1)
	values := slices.Concat([]float64{(sorted[size/2] - 128) / 32}, pixelGaps, rotateVector(bandRotation, bandGaps))
	values = append(values,
		computeAnisotropy(subtractImages(levels[0], levels[2])),
		computeAnisotropy(subtractImages(levels[2], levels[3])),
		computeLogSpread(levels[bandCount])-logContrast)
	if channelCount == schema.ColorChannelCount {
		values = append(values, describeChroma(pixels, luminance[:])...)
	}
	return values
}

func subtractImages(a, b []float64) []float64 { return floats.SubTo(make([]float64, size), a, b) }

func computeLogSpread(values []float64) float64 {
	return math.Log(stat.PopStdDev(values, nil) + logFloor)
}

func computeLogGaps(sorted []float64, ranks []int) (gaps []float64) {
	for index, rank := range ranks[1:] {
		gaps = append(gaps, math.Log(sorted[rank]-sorted[ranks[index]]+logFloor))
	}
	return gaps
}

func rotateVector(rotation *mat.Dense, values []float64) []float64 {
	var rotated mat.VecDense
	rotated.MulVec(rotation, mat.NewVecDense(len(values), values))
	return rotated.RawVector().Data
}

// computeAnisotropy returns 0 if the gradients of band have no preferred direction, and 2 if they are all parallel.
func computeAnisotropy(band []float64) float64 {
	var xx, yy, xy float64
	for y := 1; y < side-1; y++ {
		for index := y*side + 1; index < (y+1)*side-1; index++ {
			horizontal, vertical := band[index+1]-band[index-1], band[index+side]-band[index-side]
			xx, yy, xy = xx+horizontal*horizontal, yy+vertical*vertical, xy+horizontal*vertical
		}
	}
	// No image of whole gray levels cancels the dither, so the divisor is positive.
	return 2 * math.Sqrt(math.Hypot(xx-yy, 2*xy)/(xx+yy))
}

// describeChroma regresses each chroma axis on the luminance. It returns the means, the slopes and the residual spreads.
func describeChroma(pixels []byte, luminance []float64) []float64 {
	// ridge is a variance of the luminance, which keeps a flat image's slopes near 0.
	const ridge = 4
	centered := slices.Clone(luminance)
	floats.AddConst(-stat.Mean(luminance, nil), centered)
	values, chroma := make([]float64, 3*len(chromaAxes)), make([]float64, size)
	for index, axis := range chromaAxes {
		for pixel := range chroma {
			rgb := pixels[schema.ColorChannelCount*pixel:]
			chroma[pixel] = axis[0]*float64(rgb[0]) + axis[1]*float64(rgb[1]) + axis[2]*float64(rgb[2])
		}
		mean, slope := stat.Mean(chroma, nil), floats.Dot(centered, chroma)/(floats.Dot(centered, centered)+ridge*size)
		floats.AddScaled(chroma, -slope, centered)
		values[index], values[2+index], values[4+index] = mean/16, 4*slope, computeLogSpread(chroma)
	}
	return values
}
