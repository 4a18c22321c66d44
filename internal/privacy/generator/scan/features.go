package scan

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dp/moments"
)

// An image is described by its pose (a warp, then a log contrast) and its appearance (the pixels
// once the pose is undone). Statistics are released on features: the weighted pose, then the
// appearance's weighted DCT coefficients by increasing frequency.
const (
	contrastIndex = imaging.WarpParameterCount
	poseSize      = contrastIndex + 1
	featureCount  = poseSize + imaging.Size

	// typicalAppearance centers the first mean, before anything is known about the images.
	typicalAppearance = 0.3
	// bandWidth is the range of frequencies that shrinkBands treats as one band.
	bandWidth = 3
)

// Each release has one clipping norm, so these weights divide its precision among the features.
const (
	warpWeight        = 2
	contrastWeight    = 4.5
	frequencyExponent = 0.35
)

// coefficient describes one appearance feature.
type coefficient struct {
	row, column int
	frequency   float64
	weight      float32
}

var coefficients = listCoefficients()

func listCoefficients() []coefficient {
	list := make([]coefficient, imaging.Size)
	for index := range list {
		row := index / imaging.Side
		column := index % imaging.Side
		frequency := math.Sqrt(float64(row*row + column*column))
		list[index] = coefficient{row, column, frequency, float32(math.Pow((1+frequency)/8, frequencyExponent))}
	}
	slices.SortStableFunc(list, func(a, b coefficient) int { return cmp.Compare(a.frequency, b.frequency) })
	return list
}

// workspace is the scratch memory for one chunk of rows.
type workspace struct {
	dct                      imaging.DCT
	block                    [imaging.Size]float32
	warps                    linalg.Matrix
	coordinates, appearances linalg.Matrix
}

var workspaces = sync.Pool{New: func() any {
	return &workspace{
		warps:       linalg.NewMatrix(moments.ChunkSize, imaging.WarpParameterCount),
		coordinates: linalg.NewMatrix(moments.ChunkSize, 2*imaging.Size),
		appearances: linalg.NewMatrix(moments.ChunkSize, imaging.Size),
	}
}}

// encodeAppearance writes the first len(features) appearance features.
func (w *workspace) encodeAppearance(features, appearance []float32) {
	blockSide := min(imaging.Side, int(coefficients[len(features)-1].frequency)+1)
	w.dct.Transform(w.block[:], appearance, blockSide)
	for index := range features {
		coefficient := &coefficients[index]
		features[index] = coefficient.weight * w.block[coefficient.row*blockSide+coefficient.column]
	}
}

func getPoseWeight(index int) float32 {
	if index == contrastIndex {
		return contrastWeight
	}
	return warpWeight
}

// decodeFeatures returns the pose and appearance of a prefix of the features; the rest are zero.
func decodeFeatures(features []float32) []float32 {
	decoded := make([]float32, featureCount)
	for index := range poseSize {
		decoded[index] = features[index] / getPoseWeight(index)
	}
	scratch := workspaces.Get().(*workspace)
	defer workspaces.Put(scratch)
	clear(scratch.block[:])
	for index, feature := range features[poseSize:] {
		coefficient := coefficients[index]
		scratch.block[coefficient.row*imaging.Side+coefficient.column] = feature / coefficient.weight
	}
	scratch.dct.Invert(decoded[poseSize:], scratch.block[:], imaging.Side)
	return decoded
}

// sharpening is the strength of the filter that offsets the blur of two bilinear resamplings.
const sharpening = 0.4

// decodeSharpened is decodeFeatures for the parameters from which images are sampled.
func decodeSharpened(features []float32) []float32 {
	computeLoss := func(frequency int) float64 { return 1 - math.Cos(math.Pi*float64(frequency)/imaging.Side) }
	features = slices.Clone(features)
	for index, coefficient := range coefficients[:len(features)-poseSize] {
		features[poseSize+index] *= float32(
			1 + sharpening*(computeLoss(coefficient.row)+computeLoss(coefficient.column)),
		)
	}
	return decodeFeatures(features)
}

// shrinkBands applies James-Stein shrinkage to the pose and to each frequency band of features,
// whose elements have noise of standard deviation sigma.
func shrinkBands(features []float32, sigma float64) {
	getBand := func(index int) int { return int(coefficients[index-poseSize].frequency / bandWidth) }
	start := 0
	for end := poseSize; end <= len(features); end++ {
		if end == poseSize || end == len(features) || getBand(end) != getBand(start) {
			band := features[start:end]
			meanSquare := float64(linalg.Dot(band, band)) / float64(len(band))
			linalg.Scale(band, float32(max(0, 1-sigma*sigma/(meanSquare+1e-20))))
			start = end
		}
	}
}

// posedImages holds the real images and the current estimate of each one's pose. A pose depends
// only on its own image and on released templates, so estimating it costs no privacy budget.
type posedImages struct {
	pixels []byte
	poses  linalg.Matrix
}

// estimateContrasts sets each log contrast so that the appearance's bright pixels are near 0.7.
func (p *posedImages) estimateContrasts(rows []uint32) {
	for _, row := range rows {
		var squareSum, fourthPowerSum int64
		for _, pixel := range imaging.GetImage(p.pixels, int(row)) {
			square := int64(pixel) * int64(pixel)
			squareSum = squareSum + square
			fourthPowerSum = fourthPowerSum + square*square
		}
		brightLevel := math.Sqrt(float64(fourthPowerSum)/float64(squareSum+1)) / 255
		p.poses.Row(int(row))[contrastIndex] = float32(math.Log(brightLevel/0.7 + 0.02))
	}
}

// computeAppearances returns the appearances of one chunk of rows, and leaves their warps in scratch.
func (p *posedImages) computeAppearances(scratch *workspace, rows []uint32) linalg.Matrix {
	for index, row := range rows {
		copy(scratch.warps.Row(index), p.poses.Row(int(row)))
	}
	imaging.ComputeCoordinates(scratch.coordinates.SliceRows(0, len(rows)), scratch.warps.SliceRows(0, len(rows)))
	for index, row := range rows {
		appearance := scratch.appearances.Row(index)
		imaging.Resample(appearance, imaging.GetImage(p.pixels, int(row)), scratch.coordinates.Row(index))
		linalg.Scale(appearance, float32(math.Exp(-float64(p.poses.Row(int(row))[contrastIndex]))/255))
	}
	return scratch.appearances.SliceRows(0, len(rows))
}

// encodeResiduals writes the leading features of one chunk of rows, minus those of mean. It
// returns the rows' appearances, which are in scratch.
func (p *posedImages) encodeResiduals(
	scratch *workspace,
	residuals linalg.Matrix,
	rows []uint32,
	mean []float32,
) linalg.Matrix {
	appearances := p.computeAppearances(scratch, rows)
	for index, row := range rows {
		features := residuals.Row(index)
		for parameter, value := range p.poses.Row(int(row)) {
			features[parameter] = getPoseWeight(parameter) * value
		}
		scratch.encodeAppearance(features[poseSize:], appearances.Row(index))
		linalg.AddScaled(features, mean, -1)
	}
	return appearances
}
