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
)

// fitCenteringOffsets returns the logit offsets with which m confuses each class with the others as often as those
// with it. The voters' training noise makes every clean image resemble the class that varies least.
func (m *Model) fitCenteringOffsets() []float32 {
	logits := m.computeTemplateLogits(0, func(int) int { return centeringRowCount })
	shares := slices.Repeat([]float32{1 / float32(len(logits))}, len(logits))
	offsets := make([]float32, len(logits))
	fitOffsets(offsets, shares, shares, logits)
	return offsets
}

// fitClassShares returns the template weights, and the factor and then the offsets of the logits, with which the mean
// probability of each class is its share. The weights and the factor come first, because they move no boundary: log
// shares as offsets would cost a class that few publishers hold a fifth of its recall.
func (m *Model) fitClassShares(classes []Class) (weights []float32, logitScale float32, offsets []float32) {
	logits := m.computeTemplateLogits(m.stored.NoiseSigma, func(index int) int {
		return int(shareRowCount * max(classes[index].Share, 1.0/128))
	})
	var shares []float32
	for _, c := range classes {
		shares = append(shares, float32(c.Share))
	}
	offsets = m.fitCenteringOffsets()
	// The soft labels of a common class's images can by themselves exceed a rare class's share.
	for logitScale = 1; ; logitScale *= 2 {
		confusions := computeConfusions(logits, offsets)
		weights = fitMixtureWeights(shares, confusions)
		if logitScale == maxLogitScale || slices.EqualFunc(mixRows(weights, confusions), shares, isNearShare) {
			break
		}
		linalg.Scale(offsets, 2)
		for _, rows := range logits {
			linalg.Scale(rows.Data, 2)
		}
	}
	fitOffsets(offsets, shares, weights, logits)
	return weights, logitScale, offsets
}

func isNearShare(achieved, share float32) bool { return math.Abs(float64(achieved/share-1)) < 0.1 }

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
func fitOffsets(offsets, shares, weights []float32, logits []linalg.Matrix) {
	const tolerance = 0.002
	for range shareIterationCount {
		largestStep := 0.0
		for class, achieved := range mixRows(weights, computeConfusions(logits, offsets)) {
			step := math.Log(float64(shares[class] / achieved))
			offsets[class] += float32(min(max(step, -1), 1))
			largestStep = max(largestStep, math.Abs(step))
		}
		if largestStep < tolerance {
			return
		}
	}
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
