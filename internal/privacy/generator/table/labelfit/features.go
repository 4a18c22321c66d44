package labelfit

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// featureUnit is the integer value of a whitened feature of 1. Whitened rows have a norm near 1.
	featureUnit = 1 << 20
	// Main effects are tabulated in multiples of mainStep, up to maxMainValue of them, so that the
	// entries of all 128 columns have an exact float32 sum.
	mainStep     = 1 << 7
	maxMainValue = 1 << 16
	// A score is an integer up to maxScore, and scoreSD is its standard deviation.
	maxScore = 63
	scoreSD  = 16
	// normMargin covers the relative error of a float32 sum of squares, which is below 512·2^-24.
	normMargin = 1.001
)

// integerFeatures is a public function from a row to a vector of integers, which is approximately the
// design's features times scales. Privacy rests on these integers alone, and not on the approximation.
//
// A block's part is mainStep·(constant + the sum over its columns of their code's row). The feature of
// scores i and j is their quantized product times its element of pairFactors.
type integerFeatures struct {
	design      *labelmodel.Design
	scales      []float64
	blocks      []integerBlock
	scoreScales []float32
	pairFactors []int64
	// squaredFactors holds the squares of pairFactors as a lower triangular matrix.
	squaredFactors linalg.Matrix
}

type integerBlock struct {
	labelmodel.Block
	constant     []float32
	codeFeatures []linalg.Matrix
}

// newIntegerFeatures multiplies each feature by about featureUnit times its element of whitening.
func newIntegerFeatures(design *labelmodel.Design, whitening []float64, synthetic labelmodel.Rows) *integerFeatures {
	f := &integerFeatures{design: design}
	for _, factor := range whitening[:design.CountMainFeatures()] {
		f.scales = append(f.scales, featureUnit*factor)
	}
	for _, block := range design.Blocks {
		constant, codeFeatures := design.ComputeBlockFeatures(&block)
		quantizeMainFeatures(constant, f.scales[block.Start:])
		for _, features := range codeFeatures {
			for code := range features.RowCount {
				quantizeMainFeatures(features.Row(code), f.scales[block.Start:])
			}
		}
		f.blocks = append(f.blocks, integerBlock{block, constant, codeFeatures})
	}
	f.scoreScales = computeScoreScales(synthetic.Scores)
	f.squaredFactors = linalg.NewMatrix(len(f.scoreScales), len(f.scoreScales))
	for score := range design.ScoreCount {
		for other := range score + 1 {
			productScale := float64(f.scoreScales[score]) * float64(f.scoreScales[other])
			if other == score {
				productScale *= math.Sqrt2
			}
			factor := min(max(math.Round(featureUnit*whitening[len(f.scales)]/productScale), 1), featureUnit)
			f.pairFactors = append(f.pairFactors, int64(factor))
			f.squaredFactors.Row(score)[other] = float32(factor * factor)
			f.scales = append(f.scales, factor*productScale)
		}
	}
	return f
}

func quantizeMainFeatures(features []float32, scales []float64) {
	for index, feature := range features {
		features[index] = float32(clampInteger(math.Round(float64(feature)*scales[index]/mainStep), maxMainValue))
	}
}

// clampInteger returns an integer within ±limit for any value, NaN included.
func clampInteger(value float64, limit int64) int64 { return min(max(int64(value), -limit), limit) }

func computeScoreScales(scores linalg.Matrix) []float32 {
	scales := make([]float32, scores.ColumnCount)
	for row := range scores.RowCount {
		for index, score := range scores.Row(row) {
			scales[index] += score * score / float32(scores.RowCount)
		}
	}
	for index, meanSquare := range scales {
		scales[index] = scoreSD / float32(math.Sqrt(float64(meanSquare)+1e-6))
	}
	return scales
}

// quantizeScores replaces scores by integers within ±maxScore.
func (f *integerFeatures) quantizeScores(scores linalg.Matrix) {
	for row := range scores.RowCount {
		linalg.MultiplyElements(scores.Row(row), f.scoreScales)
	}
	linalg.RoundScaled(scores.Data, 1)
	for index, score := range scores.Data {
		isInRange := score*score <= maxScore*maxScore
		if !isInRange {
			scores.Data[index] = float32(clampInteger(float64(score), maxScore))
		}
	}
}

// boundNorms writes an upper bound on the L2 norm of each row's integer features. The features are
// exact in float32, and a sum of their squares has no cancellation, so normMargin covers its error.
func (f *integerFeatures) boundNorms(norms []float32, columns [][]byte) {
	squares := f.design.EncodeRows(columns).Scores
	f.quantizeScores(squares)
	linalg.MultiplyElements(squares.Data, squares.Data)
	products := linalg.NewMatrix(squares.RowCount, squares.ColumnCount)
	linalg.Multiply(products, squares, f.squaredFactors)
	var features []float32
	for row := range norms {
		squaredNorm := float64(linalg.Dot(products.Row(row), squares.Row(row)))
		for _, block := range f.blocks {
			features = append(features[:0], block.constant...)
			for index, column := range block.Columns {
				linalg.AddScaled(features, block.codeFeatures[index].Row(int(columns[column][row])), 1)
			}
			squaredNorm += mainStep * mainStep * float64(linalg.Dot(features, features))
		}
		norms[row] = float32(normMargin*math.Sqrt(squaredNorm) + 1)
	}
}
