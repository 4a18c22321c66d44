package labelmodel

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// A number's curve interpolates knotCount values, which have a Matérn 3/2 prior.
	knotCount   = 10
	curveSD     = 0.35
	curveLength = 0.35
	missingSD   = 0.4

	// InputUnit is the fixed-point value of an input of 1. Every input is a multiple of 1/InputUnit.
	InputUnit = 64
	// The scales of the inputs, relative to a number's first cosine.
	secondCosineScale  = 0.8
	categoryInputScale = 2
	missingInputScale  = 1.5
	// minCosineVariance keeps the inputs of a nearly constant number bounded.
	minCosineVariance = 1.0 / 16
	// A category or missing flag is an input only if it, and its complement, have this share of the rows.
	minCategoryInputShare = 0.03
	minMissingInputShare  = 0.05
)

// Column holds one column's features. Each matrix has one row for each code.
type Column struct {
	Shares []float64
	// The cells are a number's knots or a category's levels, followed by the missing cell.
	CellOffset, CellCount   int
	InputOffset, InputCount int
	// ValueCells holds the weight of each cell in a code. The missing code and cell have zeros.
	ValueCells linalg.Matrix
	// CenteredCells has mean zero under Shares, so a fit without rows in a cell gives it the average risk.
	CenteredCells linalg.Matrix
	// Inputs holds the factors of the pair terms.
	Inputs linalg.Matrix

	isNumeric bool
	// hasCodeCells means that each code is a cell. Such a column has no Shares, ValueCells or CenteredCells.
	hasCodeCells bool
	// priorFactor converts weights with a standard normal prior to cell logits.
	priorFactor linalg.Matrix
}

func newColumn(shares []float64, isNumeric bool, categorySD float64, inputLimit int) Column {
	levelCount := len(shares) - 1
	missingShare := shares[levelCount]
	present := computePresentShares(shares)

	c := Column{Shares: shares, isNumeric: isNumeric}
	var inputs [][]float64
	if isNumeric {
		ranks := computeRanks(present)
		c.setKnotCells(ranks)
		inputs = buildCosineInputs(ranks, present)
	} else {
		c.setLevelCells(categorySD)
		inputs = buildCategoryInputs(present, inputLimit-1)
	}
	if min(missingShare, 1-missingShare) > minMissingInputShare {
		inputs = append(inputs, buildIndicator(levelCount, shares, missingInputScale))
	}
	c.centerCells(present)
	c.InputCount = len(inputs)
	c.Inputs = roundInputs(inputs, len(shares))
	return c
}

// computePresentShares returns the share of each level among the values that are not missing.
func computePresentShares(shares []float64) []float64 {
	present := slices.Clone(shares[:len(shares)-1])
	floats.AddConst(1e-12, present)
	floats.Scale(1/floats.Sum(present), present)
	return present
}

// roundInputs converts inputs[input][code] to the layout of Column.Inputs.
func roundInputs(inputs [][]float64, codeCount int) linalg.Matrix {
	matrix := linalg.NewMatrix(codeCount, len(inputs))
	for index, input := range inputs {
		for code, value := range input {
			matrix.Row(code)[index] = float32(math.Round(value*InputUnit) / InputUnit)
		}
	}
	return matrix
}

// computeRanks places each level in [0, 1]. Tails, where abnormal results are, get more width than
// their share of the rows.
func computeRanks(present []float64) []float64 {
	rootSum := 0.0
	for _, share := range present {
		rootSum += math.Sqrt(share)
	}
	ranks := make([]float64, len(present))
	start := 0.0
	for level, share := range present {
		width := 0.75*math.Sqrt(share)/rootSum + 0.25*share
		ranks[level] = start + width/2
		start += width
	}
	return ranks
}

func (c *Column) allocateCells(valueCellCount int) {
	c.CellCount = valueCellCount + 1
	c.ValueCells = linalg.NewMatrix(len(c.Shares), c.CellCount)
	c.priorFactor = linalg.NewMatrix(c.CellCount, c.CellCount)
	c.priorFactor.Row(valueCellCount)[valueCellCount] = missingSD
}

func (c *Column) setKnotCells(ranks []float64) {
	c.allocateCells(knotCount)
	covariance := mat.NewSymDense(knotCount, nil)
	for knot := range knotCount {
		for level, rank := range ranks {
			c.ValueCells.Row(level)[knot] = float32(max(0, 1-math.Abs(rank*(knotCount-1)-float64(knot))))
		}
		for other := range knot + 1 {
			distance := float64(knot-other) / (knotCount - 1) * math.Sqrt(3) / curveLength
			covariance.SetSym(other, knot, curveSD*curveSD*(1+distance)*math.Exp(-distance))
		}
	}
	var factorization mat.Cholesky
	factorization.Factorize(covariance)
	for knot := range knotCount {
		for other := range knot + 1 {
			c.priorFactor.Row(knot)[other] = float32(factorization.RawU().At(other, knot))
		}
	}
}

func (c *Column) setLevelCells(categorySD float64) {
	levelCount := len(c.Shares) - 1
	c.allocateCells(levelCount)
	for level := range levelCount {
		c.ValueCells.Row(level)[level] = 1
		c.priorFactor.Row(level)[level] = float32(categorySD)
	}
}

// centerCells sets CenteredCells, and restricts the prior to cell logits whose mean is zero.
func (c *Column) centerCells(present []float64) {
	missingCell := c.CellCount - 1
	cellMeans := make([]float64, c.CellCount)
	addTransposedProduct(cellMeans, c.ValueCells, present)
	c.CenteredCells = linalg.NewMatrix(len(c.Shares), c.CellCount)
	for level := range present {
		for cell, mean := range cellMeans {
			c.CenteredCells.Row(level)[cell] = c.ValueCells.Row(level)[cell] - float32(mean)
		}
	}
	for code, value := range buildIndicator(len(present), c.Shares, 1) {
		c.CenteredCells.Row(code)[missingCell] = float32(value)
	}
	factorMeans := make([]float64, c.CellCount)
	addTransposedProduct(factorMeans, c.priorFactor, cellMeans)
	for cell := range missingCell {
		for index, mean := range factorMeans {
			c.priorFactor.Row(cell)[index] -= float32(mean)
		}
	}
}

// buildCosineInputs returns two uncorrelated functions of the rank. Cosines are flat at both ends,
// so an extreme value has no more leverage than the rest of its tail.
func buildCosineInputs(ranks, present []float64) (inputs [][]float64) {
	products := make([]float64, len(ranks))
	computeMeanProduct := func(x, y []float64) float64 { return floats.Dot(floats.MulTo(products, x, y), present) }
	for index, scale := range []float64{1, secondCosineScale} {
		cosine := make([]float64, len(ranks))
		for level, rank := range ranks {
			cosine[level] = math.Cos(math.Pi * float64(index+1) * rank)
		}
		floats.AddConst(-floats.Dot(cosine, present), cosine)
		for _, other := range inputs {
			floats.AddScaled(cosine, -computeMeanProduct(cosine, other)/computeMeanProduct(other, other), other)
		}
		variance := computeMeanProduct(cosine, cosine)
		if variance < minCosineVariance/100 {
			break
		}
		floats.Scale(scale/math.Sqrt(max(variance, minCosineVariance)), cosine)
		inputs = append(inputs, cosine)
	}
	return inputs
}

// buildCategoryInputs returns indicators of at most limit common levels.
func buildCategoryInputs(present []float64, limit int) (inputs [][]float64) {
	var levels []int
	for level, share := range present {
		if min(share, 1-share) > minCategoryInputShare {
			levels = append(levels, level)
		}
	}
	if len(present) == 2 {
		limit = 1
	} else {
		slices.SortStableFunc(levels, func(a, b int) int { return cmp.Compare(present[b], present[a]) })
	}
	for _, level := range levels[:min(len(levels), limit)] {
		inputs = append(inputs, buildIndicator(level, present, categoryInputScale))
	}
	return inputs
}

func buildIndicator(code int, shares []float64, scale float64) []float64 {
	indicator := slices.Repeat([]float64{-scale * shares[code]}, len(shares))
	indicator[code] += scale
	return indicator
}

// SliceCells returns the column's part of a vector in the layout of Coefficients.Cells.
func (c *Column) SliceCells(cells []float64) []float64 { return cells[c.CellOffset:][:c.CellCount] }

// ComputeCodeLogits returns the column's main effect for each code. cells is a whole Coefficients.Cells.
func (c *Column) ComputeCodeLogits(cells []float64) []float64 {
	if c.hasCodeCells {
		return slices.Clone(c.SliceCells(cells))
	}
	return multiplyVector(c.CenteredCells, c.SliceCells(cells))
}

// addEffects adds to coefficients the curve that is nearest to effects, which has a logit for each code.
func (c *Column) addEffects(coefficients *Coefficients, effects []float64) {
	mean := floats.Dot(effects, c.Shares)
	centered := slices.Clone(effects)
	floats.AddConst(-mean, centered)
	coefficients.Intercept += mean
	weights := solveLeastSquares(c.buildFeatures(), c.Shares, centered)
	floats.Add(c.SliceCells(coefficients.Cells), multiplyVector(c.priorFactor, weights))
}

// buildFeatures returns the features of each code whose weights have a standard normal prior.
func (c *Column) buildFeatures() linalg.Matrix {
	features := linalg.NewMatrix(len(c.Shares), c.CellCount)
	linalg.Multiply(features, c.CenteredCells, c.priorFactor)
	return features
}
