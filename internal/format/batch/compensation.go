package batch

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/schema"
)

const (
	compensationRoundCount, compensationRowCount = 16, 100_000
	// missingRoundCount more rounds fit only the missing shares, if one of them is off by over maxMissingShareError.
	missingRoundCount, maxMissingShareError = 12, 0.01
	// Columns of one constraint correct the same error, so each takes only a part of its step.
	initialStepFraction = 0.5
	// A step overshot if the divergence grew by more than its sampling error.
	maxDivergenceGrowth = 1.2
	// maxShareFactor and minCompensatedValidShare apply where no valid rows can have the expected shares.
	maxShareFactor           = 50
	minCompensatedValidShare = 0.05
	// priorRowCount rows join each code's valid and expected rows, so that a rare code does not follow its sampling error.
	priorRowCount = 20
	// A column keeps its shares if an equation determines more of its cells, because the rest could not make up an error.
	maxDeterminedShare = 0.75
)

// ShareModel is a model whose columns can be given any shares without changing their dependencies.
type ShareModel interface {
	// SetShares takes shares[column][code].
	SetShares(shares [][]float64)
	// Sample may break the constraints.
	Sample(seed [32]byte, rowCount int) *Batch
}

// CompensateConstraints sets the shares of model so that its valid rows have expectedShares, which model must have
// at the start. Otherwise DrawValidRows would remove most of a value that often breaks a constraint. model must
// solve equations. See journal/constraints.md.
func CompensateConstraints(
	tableSchema *schema.Schema, model ShareModel, expectedShares [][]float64, equations ...Equation,
) {
	if len(tableSchema.Constraints) == 0 {
		return
	}
	c := compensation{
		model: model, expectedShares: expectedShares, equations: equations,
		constraintCount: len(tableSchema.Constraints),
	}
	point := c.fitShares(expectedShares, compensationRoundCount, measureShareGaps)
	// If no valid rows have the expected levels, those dominate the divergence, and the missing shares stay too high.
	for column, expected := range expectedShares {
		if code := len(expected) - 1; expected[code]*math.Abs(point.gaps[column][code]) > maxMissingShareError {
			c.fitShares(point.shares, missingRoundCount, measureMissingGaps)
			return
		}
	}
}

// compensation holds the arguments of CompensateConstraints, and what it measures in the first sample.
type compensation struct {
	model           ShareModel
	expectedShares  [][]float64
	equations       []Equation
	constraintCount int
	isDetermined    []bool
	minValidCount   int
}

// gapFunc is measureShareGaps or measureMissingGaps.
type gapFunc func(codes []byte, validRows []int32, expectedShares []float64, isAllowed *[256]bool) []float64

// fitShares starts from shares, which the model must have, and leaves it at the point that it returns.
func (c *compensation) fitShares(shares [][]float64, roundCount int, measureGaps gapFunc) compensationPoint {
	// A code is allowed once a valid row has had it. Any other may be forbidden, and no share would restore it.
	isAllowed := make([][256]bool, len(shares))
	stepFraction := initialStepFraction
	var accepted compensationPoint
	for round := range roundCount {
		rows := c.model.Sample([32]byte{byte(round)}, compensationRowCount)
		validRows := rows.selectValidRows(make([]int, c.constraintCount))
		if c.isDetermined == nil {
			c.isDetermined = make([]bool, len(shares))
			c.minValidCount = min(len(validRows), minCompensatedValidShare*compensationRowCount)
			for _, e := range c.equations {
				c.isDetermined[e.Column] = rows.measureDeterminedShare(e) > maxDeterminedShare
			}
		}
		point := compensationPoint{shares: shares}
		for column, expected := range c.expectedShares {
			gaps := measureGaps(rows.Columns[column], validRows, expected, &isAllowed[column])
			if c.isDetermined[column] {
				clear(gaps)
			}
			point.gaps = append(point.gaps, gaps)
			point.divergence += floats.Dot(expected, gaps)
		}
		if round == 0 ||
			(len(validRows) >= c.minValidCount && point.divergence <= maxDivergenceGrowth*accepted.divergence) {
			accepted = point
		} else {
			stepFraction /= 2
		}
		shares = accepted.shares
		if round < roundCount-1 {
			shares = accepted.moveShares(c.expectedShares, stepFraction)
		}
		c.model.SetShares(shares)
	}
	return accepted
}

// compensationPoint is the result of drawing with shares. divergence is the relative entropy of the valid rows' columns.
type compensationPoint struct {
	shares, gaps [][]float64
	divergence   float64
}

func (p compensationPoint) moveShares(expectedShares [][]float64, stepFraction float64) (moved [][]float64) {
	for column, expected := range expectedShares {
		shares := slices.Clone(p.shares[column])
		for code, gap := range p.gaps[column] {
			shares[code] = min(shares[code]*math.Exp(stepFraction*gap), expected[code]*maxShareFactor)
		}
		floats.Scale(1/floats.Sum(shares), shares)
		moved = append(moved, shares)
	}
	return moved
}

// measureShareGaps returns the logarithm of each allowed code's expected share over its share of the valid rows.
// It adds the codes of validRows to isAllowed.
func measureShareGaps(codes []byte, validRows []int32, expectedShares []float64, isAllowed *[256]bool) []float64 {
	var validCounts [256]float64
	for _, row := range validRows {
		validCounts[codes[row]]++
		isAllowed[codes[row]] = true
	}
	validShares, expectedSum := make([]float64, len(expectedShares)), 0.0
	for code, share := range expectedShares {
		if expectedCount := share * float64(len(validRows)); isAllowed[code] && share > 0 {
			validShares[code] = share * (validCounts[code] + priorRowCount) / (expectedCount + priorRowCount)
			expectedSum += share
		}
	}
	gaps, validSum := make([]float64, len(expectedShares)), floats.Sum(validShares)
	for code, share := range validShares {
		if share > 0 {
			gaps[code] = math.Log(expectedShares[code] / expectedSum * validSum / share)
		}
	}
	return gaps
}

// measureMissingGaps is measureShareGaps with all levels pooled, so that they keep their ratios. The last code is missing.
func measureMissingGaps(codes []byte, validRows []int32, expectedShares []float64, isAllowed *[256]bool) []float64 {
	missingCode, isMissing := len(expectedShares)-1, make([]byte, len(codes))
	for row, code := range codes {
		if int(code) == missingCode {
			isMissing[row] = 1
		}
	}
	pooledShares := []float64{floats.Sum(expectedShares[:missingCode]), expectedShares[missingCode]}
	pooledGaps := measureShareGaps(isMissing, validRows, pooledShares, isAllowed)
	return append(slices.Repeat(pooledGaps[:1], missingCode), pooledGaps[1])
}
