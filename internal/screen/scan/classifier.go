package scan

import (
	"math"

	"cirrus.example/cirrus/internal/linalg"
)

// The coarse features are the lowest frequencies, few enough for a private covariance.
const (
	coarseSide         = 8
	coarseFeatureCount = coarseSide * coarseSide
)

func selectCoarseFeatures(coarse, features []float32) {
	for row := range coarseSide {
		copy(coarse[row*coarseSide:][:coarseSide], features[row*blockSide:])
	}
}

// classifier is the linear discriminant of a reference's known classes.
type classifier struct {
	// weights has one column for each label.
	weights linalg.Matrix
	biases  []float32
}

func newClassifier(p *referenceParameters) *classifier {
	precision := linalg.WrapMatrix(p.Precision, coarseFeatureCount, coarseFeatureCount)
	c := &classifier{weights: linalg.NewMatrix(featureCount, len(p.Counts)), biases: make([]float32, len(p.Counts))}
	mean := make([]float32, coarseFeatureCount)
	for label := range p.Counts {
		if !p.isKnown(label) {
			c.biases[label] = float32(math.Inf(-1))
			continue
		}
		selectCoarseFeatures(mean, p.getMean(label))
		direction := multiplyVector(mean, precision)
		for index, weight := range direction {
			c.weights.Row(index/coarseSide*blockSide + index%coarseSide)[label] = weight
		}
		c.biases[label] = -linalg.Dot(direction, mean) / 2
	}
	return c
}

// predictLabels classifies the features center + residual, for each row of residuals.
func (c *classifier) predictLabels(residuals linalg.Matrix, center []float32) []int {
	scores, offsets := linalg.NewMatrix(residuals.RowCount, len(c.biases)), multiplyVector(center, c.weights)
	linalg.Multiply(scores, residuals, c.weights)
	linalg.AddScaled(offsets, c.biases, 1)
	labels := make([]int, residuals.RowCount)
	for row := range labels {
		bestScore := float32(math.Inf(-1))
		for label, score := range scores.Row(row) {
			if score += offsets[label]; score > bestScore {
				bestScore, labels[row] = score, label
			}
		}
	}
	return labels
}
