package table

import (
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/robust"
)

const (
	// maxAgreedShareFactor limits how far the shares on which a stratum's members agree are scaled up. Members that
	// are not separated overlap by at least its inverse.
	maxAgreedShareFactor = 1 / (1 - separationDistance)
	// The members contradict the typical shares if more than this part of those exceeds what any member has.
	maxContradictedShare = 0.25
)

// withMembers returns a copy of p that has the shares of members. Where few of them decide a share, it stays near
// typicalShares[column][code]. If members is all publishers, typicalShares[column] may be nil.
func (p *fitInput) withMembers(members []int, typicalShares [][]float64) *fitInput {
	input := *p
	input.members, input.shares = members, make([][]float64, len(typicalShares))
	parallel.RunTasks(len(input.shares), func(column int) {
		input.shares[column] = input.combineShares(column, typicalShares[column])
	})
	return &input
}

// combineShares returns the members' consensus on the share of each code. A label is never missing.
func (p *fitInput) combineShares(column int, typicalShares []float64) []float64 {
	shares, agreedShares := p.estimateShares(column, typicalShares)
	if typicalShares != nil && p.lacksColumn(column, shares) {
		clear(shares)
		floats.AddConst(minShare, shares)
		shares[len(shares)-1] = 1
		return shares
	}
	if p.schema.IsOutcome(column) {
		shares[len(shares)-1], agreedShares[len(shares)-1] = 0, 0
	}
	p.subtractNewValues(column, shares, typicalShares)
	if typicalShares != nil {
		fillShareDeficit(shares, agreedShares, typicalShares)
	}
	floats.Scale(1/floats.Sum(shares), shares)
	return shares
}

// estimateShares returns shares that need not sum to 1, and the part of each that an honest member confirms. If most
// holders of a code could collude, its typical share moves only as far as they agree.
func (p *fitInput) estimateShares(column int, typicalShares []float64) (shares, agreedShares []float64) {
	shares = make([]float64, p.schema.Columns[column].LevelCount()+1)
	agreedShares = make([]float64, len(shares))
	for code := range shares {
		switch values := p.listShares(column, code); {
		case len(values) > 2*p.colluderCount || typicalShares == nil:
			agreedShares[code] = robust.ComputeWinsorizedMean(values, p.colluderCount)
			shares[code] = agreedShares[code] + minShare
		case len(values) > p.colluderCount:
			low, high := findMedianRange(sortVotes(values), p.colluderCount)
			shares[code], agreedShares[code] = clampValue(typicalShares[code], low, high)+minShare, low
		default:
			shares[code] = typicalShares[code]
		}
	}
	if p.schema.Columns[column].IsNumeric() && len(p.listHolders(column, 0)) > 2*p.colluderCount {
		p.restoreTails(column, shares[:len(shares)-1])
	}
	return shares, agreedShares
}

// lacksColumn reports whether only colluders could have supplied the members' values of column, and those of other
// publishers cannot replace them. shares is the result of estimateShares.
func (p *fitInput) lacksColumn(column int, shares []float64) bool {
	holders := p.listHolders(column, 0)
	observers := slices.DeleteFunc(slices.Clone(holders), func(publisher int) bool {
		return !isObserved(p.publisherShares[publisher][column])
	})
	return !p.schema.IsOutcome(column) && len(observers) <= p.colluderCount &&
		(len(holders) <= p.colluderCount || floats.Sum(shares) < 1-maxContradictedShare)
}

// isObserved takes one publisher's shares of a column's codes.
func isObserved(shares []float64) bool { return 1-shares[len(shares)-1] >= cellHolderShare }

// subtractNewValues makes room for the values that some members lack. Those have recorded such rows under other
// values, or have dropped them. Either raises their shares of those values above the holders', so the excess yields.
func (p *fitInput) subtractNewValues(column int, shares, typicalShares []float64) {
	heldCount := p.countCommonCodes(column)
	if heldCount == allCodes {
		return
	}
	holders := *p
	holders.members = p.listHolders(column, len(shares)-1)
	holderShares, _ := holders.estimateShares(column, typicalShares)
	excesses := listExcesses(shares, holderShares)
	surplus := floats.Sum(shares) - floats.Sum(holderShares)
	floats.AddScaled(shares, -clampValue(surplus/max(floats.Sum(excesses), minShare), 0, 1), excesses)
	floats.Scale(max(1-floats.Sum(shares[heldCount:]), minShare)/floats.Sum(shares[:heldCount]), shares[:heldCount])
}

// fillShareDeficit raises shares to a sum of 1. Scaling them all would multiply whatever a colluder leaves of them, so
// it scales only agreedShares, within a limit, and takes the rest from typicalShares.
func fillShareDeficit(shares, agreedShares, typicalShares []float64) {
	addShares := func(addends []float64, maxFactor float64) {
		factor := (1 - floats.Sum(shares)) / max(floats.Sum(addends), minShare)
		floats.AddScaled(shares, clampValue(factor, 0, maxFactor), addends)
	}
	addShares(agreedShares, maxAgreedShareFactor-1)
	addShares(listExcesses(typicalShares, shares), 1)
}

// listExcesses returns how far each of values exceeds its element of limits, or 0.
func listExcesses(values, limits []float64) []float64 {
	excesses := make([]float64, len(values))
	for index, value := range values {
		excesses[index] = max(value-limits[index], 0)
	}
	return excesses
}

// countCommonCodes returns the number of leading codes that all holders of column have, or allCodes.
func (p *fitInput) countCommonCodes(column int) int {
	count := allCodes
	for _, publisher := range p.listHolders(column, 0) {
		count = min(count, p.votes[publisher][0].countHeldCodes(column))
	}
	return count
}

// listHolders returns the members whose revision has code.
func (p *fitInput) listHolders(column, code int) []int {
	return slices.DeleteFunc(slices.Clone(p.members), func(publisher int) bool {
		return !p.votes[publisher][0].holdsCode(column, code)
	})
}

// listShares returns the share of code at each of listHolders.
func (p *fitInput) listShares(column, code int) []float64 {
	shares := make([]float64, 0, len(p.members))
	for _, publisher := range p.listHolders(column, code) {
		shares = append(shares, p.publisherShares[publisher][column][code])
	}
	return shares
}
