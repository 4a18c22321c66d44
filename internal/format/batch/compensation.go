package batch

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/schema"
)

const (
	compensationRoundCount, compensationRowCount = 16, 100_000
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
	// A code is allowed once a valid row has had it. Any other may be forbidden, and no share would restore it.
	isAllowed := make([][256]bool, len(expectedShares))
	isDetermined := make([]bool, len(expectedShares))
	shares, stepFraction, minValidCount := expectedShares, initialStepFraction, 0
	accepted := compensationPoint{divergence: math.Inf(1)}
	for round := range compensationRoundCount {
		rows := model.Sample([32]byte{byte(round)}, compensationRowCount)
		validRows := rows.selectValidRows(make([]int, len(tableSchema.Constraints)))
		if round == 0 {
			minValidCount = min(len(validRows), minCompensatedValidShare*compensationRowCount)
			for _, e := range equations {
				isDetermined[e.Column] = rows.measureDeterminedShare(e) > maxDeterminedShare
			}
		}
		point := compensationPoint{shares: shares}
		for column, expected := range expectedShares {
			gaps := measureShareGaps(rows.Columns[column], validRows, expected, &isAllowed[column])
			if isDetermined[column] {
				clear(gaps)
			}
			point.gaps = append(point.gaps, gaps)
			point.divergence += floats.Dot(expected, gaps)
		}
		if len(validRows) >= minValidCount && point.divergence <= maxDivergenceGrowth*accepted.divergence {
			accepted = point
		} else {
			stepFraction /= 2
		}
		shares = accepted.shares
		if round < compensationRoundCount-1 {
			shares = accepted.moveShares(expectedShares, stepFraction)
		}
		model.SetShares(shares)
	}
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
