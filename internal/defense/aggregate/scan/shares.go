package scan

import (
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/neural"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

const (
	shareIterationCount = 50
	// shareRowCount images estimate the class shares, to about 0.1 points.
	shareRowCount = 64_000
	// centeringRowCount images of each class determine where its boundaries lie.
	centeringRowCount = 4000
	// maxMixtureRatio bounds the factor between a template's weight and its class's share.
	maxMixtureRatio = 3
	// maxLogitScale is a power of two.
	maxLogitScale = 4
	// maxShareError is the relative error of a share that offsets may correct without a second fit.
	maxShareError = 0.1
)

// fitCenteringOffsets returns the logit offsets with which each class is confused with the others as often as those
// with it, in the logits of clean images. The voters' training noise makes those resemble the class that varies least.
func fitCenteringOffsets(logits []linalg.Matrix) []float32 {
	shares := slices.Repeat([]float32{1 / float32(len(logits))}, len(logits))
	offsets := make([]float32, len(logits))
	fitOffsets(offsets, shares, shares, logits, math.MaxFloat32)
	return offsets
}

// shareFit holds the template weights, and the factor and then the offsets of the logits.
type shareFit struct {
	weights, offsets []float32
	logitScale       float32
	// shareError is the largest relative error of a share that the weights and the factor leave to the offsets.
	shareError float64
}

// fitClassShares brings the mean probability of each class to its share. The weights and the factor come first, because
// they move no boundary: log shares as offsets would cost a class that few publishers hold a fifth of its recall.
func (m *Model) fitClassShares(classes []Class) shareFit {
	logits := m.computeNoisedLogits(classes)
	var shares []float32
	for _, c := range classes {
		shares = append(shares, float32(c.Share))
	}
	cleanLogits := m.computeTemplateLogits(0, func(int) int { return centeringRowCount })
	f := shareFit{offsets: fitCenteringOffsets(cleanLogits)}
	// The soft labels of a common class's images can by themselves exceed a rare class's share.
	for f.logitScale = 1; ; f.logitScale *= 2 {
		confusions := computeConfusions(logits, f.offsets)
		f.weights = fitMixtureWeights(shares, confusions)
		f.shareError = computeShareError(mixRows(f.weights, confusions), shares)
		if f.logitScale == maxLogitScale || f.shareError < maxShareError {
			break
		}
		linalg.Scale(f.offsets, 2)
		for _, rows := range slices.Concat(logits, cleanLogits) {
			linalg.Scale(rows.Data, 2)
		}
	}
	// Classes that overlap need large offsets. Those that only noised images need would remove a class from clean ones.
	cleanChange := fitOffsets(slices.Clone(f.offsets), shares, shares, cleanLogits, math.MaxFloat32)
	fitOffsets(f.offsets, shares, f.weights, logits, cleanChange+f.logitScale)
	return f
}

func computeShareError(achieved, shares []float32) (shareError float64) {
	for class, share := range shares {
		shareError = max(shareError, math.Abs(float64(achieved[class]/share-1)))
	}
	return shareError
}

// measureShares returns the mean probability of each served class in the rows of m. None is zero.
func (m *Model) measureShares(classes []Class) []float32 {
	var weights []float32
	for _, t := range m.stored.Templates {
		weights = append(weights, float32(t.Weight))
	}
	shares := mixRows(weights, computeConfusions(m.computeNoisedLogits(classes), make([]float32, len(classes))))
	total := float32(0)
	for _, share := range shares {
		total += share
	}
	linalg.Scale(shares, 1/total)
	return shares
}

// computeNoisedLogits takes about shareRowCount images as m renders them.
func (m *Model) computeNoisedLogits(classes []Class) []linalg.Matrix {
	return m.computeTemplateLogits(m.stored.NoiseSigma, func(index int) int {
		return int(shareRowCount * max(classes[index].Share, 1.0/128))
	})
}

// computeTemplateLogits returns the served classes' logits for some images of each template. It uses the stored
// network, whose rounding moves a share by about a point.
func (m *Model) computeTemplateLogits(noiseSigma uint8, getRowCount func(index int) int) []linalg.Matrix {
	logits := make([]linalg.Matrix, len(m.stored.Templates))
	parallel.RunTasks(len(logits), func(index int) {
		single := m.stored
		single.Templates, single.NoiseSigma = single.Templates[index:index+1], noiseSigma
		pixels := make([]byte, getRowCount(index)*imaging.Size)
		newImageSampler(single).drawImages(pixels, rand.NewChaCha8([32]byte{2, byte(index)}))
		var values []float32
		for row := range slices.Chunk(m.computeLogits(pixels), m.schema.ClassCount()) {
			for _, label := range m.stored.Labels {
				values = append(values, float32(row[label])/softlabel.LogitUnit)
			}
		}
		logits[index] = linalg.WrapMatrix(values, getRowCount(index), len(logits))
	})
	return logits
}

// fitMixtureWeights returns the weights of the rows of confusions whose sum is nearest to shares.
func fitMixtureWeights(shares []float32, confusions linalg.Matrix) []float32 {
	weights := slices.Clone(shares)
	for range shareIterationCount {
		total := float32(0)
		for class, achieved := range mixRows(weights, confusions) {
			weight := weights[class] * shares[class] / achieved
			weights[class] = min(max(weight, shares[class]/maxMixtureRatio), shares[class]*maxMixtureRatio)
			total += weights[class]
		}
		linalg.Scale(weights, 1/total)
	}
	return weights
}

// fitOffsets updates offsets until the mean probabilities of the weighted groups of logits are the positive shares.
// No offset changes by more than maxChange, so the shares may be missed. It returns the largest change.
func fitOffsets(offsets, shares, weights []float32, logits []linalg.Matrix, maxChange float32) float32 {
	const tolerance = 0.002
	changes := make([]float32, len(offsets))
	for range shareIterationCount {
		largestStep := 0.0
		for class, achieved := range mixRows(weights, computeConfusions(logits, offsets)) {
			step := float32(min(max(math.Log(float64(shares[class]/achieved)), -1), 1))
			step = min(max(step, -maxChange-changes[class]), maxChange-changes[class])
			offsets[class] += step
			changes[class] += step
			largestStep = max(largestStep, math.Abs(float64(step)))
		}
		if largestStep < tolerance {
			break
		}
	}
	return max(slices.Max(changes), -slices.Min(changes))
}

// computeConfusions returns the mean class probabilities of each template. None is zero.
func computeConfusions(logits []linalg.Matrix, offsets []float32) linalg.Matrix {
	confusions := linalg.WrapMatrix(slices.Repeat([]float32{1e-9}, len(logits)*len(offsets)), len(logits), len(offsets))
	probabilities := make([]float32, len(offsets))
	for template, rows := range logits {
		for row := range slices.Chunk(rows.Data, rows.ColumnCount) {
			copy(probabilities, row)
			linalg.AddScaled(probabilities, offsets, 1)
			neural.ApplySoftmax(probabilities)
			linalg.AddScaled(confusions.Row(template), probabilities, 1/float32(rows.RowCount))
		}
	}
	return confusions
}

func mixRows(weights []float32, rows linalg.Matrix) []float32 {
	return multiplyMatrices(linalg.WrapMatrix(weights, 1, len(weights)), rows).Data
}
