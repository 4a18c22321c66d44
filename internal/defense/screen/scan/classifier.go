package scan

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/linalg"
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
	responses := linalg.NewMatrix(residuals.RowCount, len(c.biases))
	offsets := c.computeScores(center)
	linalg.Multiply(responses, residuals, c.weights)
	labels := make([]int, residuals.RowCount)
	for row := range labels {
		labels[row] = findBestLabel(offsets, responses.Row(row), 1)
	}
	return labels
}

// computeResponses returns each label's score, without its bias, for each of the class's sampled residuals.
func (c *classifier) computeResponses(class *summarizedClass) linalg.Matrix {
	residuals := linalg.NewMatrix(int(class.SampleCount), coarseFeatureCount)
	for index, value := range class.samples {
		residuals.Data[index] = float32(value)
	}
	responses := linalg.NewMatrix(residuals.RowCount, len(c.biases))
	for row := range coarseSide {
		weights := c.weights.SliceRows(row*blockSide, row*blockSide+coarseSide)
		linalg.AddProduct(responses, residuals.SliceColumns(row*coarseSide, (row+1)*coarseSide), weights)
	}
	return responses
}

// measureErrorRate classifies the features referenceMean + scale·(shift + residual), for each of the class's samples.
func (c *classifier) measureErrorRate(class *comparedClass, scale float32) float64 {
	responses := c.computeResponses(class.summarizedClass)
	offsets := c.computeScores(class.referenceMean)
	linalg.AddScaled(offsets, c.computeShiftScores(class), scale)
	errorCount := 0
	for row := range responses.RowCount {
		if findBestLabel(offsets, responses.Row(row), scale) != int(class.Label) {
			errorCount++
		}
	}
	return float64(errorCount) / float64(responses.RowCount)
}

// computeShiftScores returns how far the class's shift raises each label's score above that of its own, beyond
// what the generator's privacy noise explains.
func (c *classifier) computeShiftScores(class *comparedClass) []float32 {
	scores := multiplyVector(class.getUnexplainedShift(), c.weights)
	ownScore := scores[class.Label]
	for label, allowance := range c.computeNoiseAllowances(class) {
		margin := scores[label] - ownScore
		scores[label] = min(margin, max(margin-allowance, 0))
	}
	return scores
}

// computeNoiseAllowances returns how far the generator's privacy noise may move each label's score against the class's own.
func (c *classifier) computeNoiseAllowances(class *comparedClass) []float32 {
	sigma := class.estimateGeneratorNoise()
	directions := c.weights.Transpose()
	allowances := make([]float32, len(c.biases))
	for label := range allowances {
		direction := subtractVectors(directions.Row(label), directions.Row(int(class.Label)))
		allowances[label] = float32(noiseMargin * sigma * math.Sqrt(computeSquaredNorm(direction)))
	}
	return allowances
}

func (c *classifier) computeScores(features []float32) []float32 {
	scores := multiplyVector(features, c.weights)
	linalg.AddScaled(scores, c.biases, 1)
	return scores
}

// findBestLabel returns the index of the largest element of offsets + scale·responses.
func findBestLabel(offsets, responses []float32, scale float32) (bestLabel int) {
	bestScore := float32(math.Inf(-1))
	for label, response := range responses {
		if score := offsets[label] + scale*response; score > bestScore {
			bestScore = score
			bestLabel = label
		}
	}
	return bestLabel
}
