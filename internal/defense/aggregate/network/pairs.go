package network

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/robust"
)

const (
	// minRelativeSupport is the support below which a publisher abstains, as a fraction of the
	// support that an honest publisher is sure to have.
	minRelativeSupport = 0.03
	// voteRowCount is added to a vote's observed and expected counts, and maxCountBias is how far a
	// trimmed mean of rare counts can lie below their mean.
	voteRowCount = 0.5
	maxCountBias = 1.0 / 6
	// emptyCellRowCount, in rows per publisher, keeps the probability of an empty cell positive.
	emptyCellRowCount = 0.02
)

// voteOnAllPairs returns the distribution of the coarse bins of column child given those of column
// parent, as pairs[child][parent].
func (p *fitInput) voteOnAllPairs() [][]conditional {
	pairs := make([][]conditional, len(p.columns))
	for child := range pairs {
		pairs[child] = make([]conditional, len(p.columns))
	}
	parallel.RunTasks(len(pairs)*len(pairs), func(index int) {
		child := index / len(pairs)
		parent := index % len(pairs)
		if parent < child {
			pairs[child][parent] = p.voteOnPair(&p.columns[parent].coarse, &p.columns[child].coarse)
			pairs[parent][child] = pairs[child][parent].swapRoles()
		}
	})
	return pairs
}

// voteOnPair returns the distribution of child given parent.
//
// Winsorized shares are only the starting point: with them, colluders could match the most extreme
// honest publisher in every cell. They remain where too few publishers can vote, which keeps what
// only a few hospitals hold.
func (p *fitInput) voteOnPair(parent, child *partition) conditional {
	counts := p.countCells(parent, child)
	marginal := newMarginal(child.shares)
	pair := marginal.splitStates(parent.shares)
	pair.fitCells(marginal, p.combineCounts(counts), p.getSmoothing())
	pair.fitCells(marginal, p.voteOnCells(pair, counts), p.getSmoothing())
	return pair
}

// getSmoothing returns the share of the rows below which a cell's association is not fitted.
func (p *fitInput) getSmoothing() float64 { return emptyCellRowCount / p.typicalRowCount }

// countCells returns each publisher's rows in each bin of parent and, within it, of child.
func (p *fitInput) countCells(parent, child *partition) [][]float64 {
	var offsets [256]uint16
	for code, bin := range parent.OfCode {
		offsets[code] = uint16(bin) * uint16(child.Count)
	}
	integers := make([]uint32, parent.Count*child.Count)
	counts := slices.Collect(slices.Chunk(make([]float64, len(p.samples)*len(integers)), len(integers)))
	for publisher, sample := range p.samples {
		clear(integers)
		childCodes := sample.Columns[child.column]
		for row, code := range sample.Columns[parent.column][:len(childCodes)] {
			integers[offsets[code]+uint16(child.OfCode[childCodes[row]])]++
		}
		for cell, count := range integers {
			counts[publisher][cell] = float64(count)
		}
	}
	return counts
}

// ballot is one publisher's opinion of a pair.
type ballot struct {
	// ratios holds the observed rows of each cell divided by the expected.
	ratios []float64
	// A cell's support is the product of its two bins' variances: zero if the marginals determine its count.
	parentVariances, childVariances []float64
}

// voteOnCells returns the share of each cell of pair, times the publishers' typical ratio.
func (p *fitInput) voteOnCells(pair conditional, counts [][]float64) []float64 {
	ballots := make([]ballot, len(counts))
	for publisher := range ballots {
		ballots[publisher] = compareCounts(pair, counts[publisher])
	}
	parentVariances := p.findHonestVariances(ballots, func(b *ballot) []float64 { return b.parentVariances })
	childVariances := p.findHonestVariances(ballots, func(b *ballot) []float64 { return b.childVariances })
	shares := pair.computeJoint()
	votes := make([]float64, len(ballots))
	for cell := range shares {
		parentBin := cell / pair.binCount
		childBin := cell % pair.binCount
		minSupport := minRelativeSupport * parentVariances[parentBin] * childVariances[childBin]
		votes = votes[:0]
		for index := range ballots {
			b := &ballots[index]
			if b.parentVariances[parentBin]*b.childVariances[childBin] > minSupport {
				votes = append(votes, b.ratios[cell])
			}
		}
		if len(votes) > 2*p.colluderCount {
			shares[cell] *= robust.ComputeTrimmedMean(votes, p.colluderCount)
		}
	}
	return shares
}

// findHonestVariances returns, for each bin, the largest variance that some honest publisher is sure to have.
func (p *fitInput) findHonestVariances(ballots []ballot, getVariances func(*ballot) []float64) []float64 {
	variances := make([]float64, len(getVariances(&ballots[0])))
	values := make([]float64, len(ballots))
	for bin := range variances {
		for publisher := range ballots {
			values[publisher] = getVariances(&ballots[publisher])[bin]
		}
		variances[bin] = robust.SelectRank(values, len(values)-1-p.colluderCount)
	}
	return variances
}

// compareCounts uses expected counts that have the odds ratios of pair and the
// publisher's own marginals, so a different case mix does not widen the votes.
func compareCounts(pair conditional, observed []float64) ballot {
	const passCount = 2
	own := conditional{pair.binCount, slices.Clone(pair.probabilities), make([]float64, len(pair.shares))}
	childCounts := make([]float64, pair.binCount)
	for parentBin := range own.shares {
		counts := observed[parentBin*pair.binCount:][:pair.binCount]
		own.shares[parentBin] = floats.Sum(counts)
		floats.Add(childCounts, counts)
	}
	own.fitMarginal(childCounts, passCount)
	ratios := own.probabilities
	for parentBin, parentCount := range own.shares {
		for cell := parentBin * pair.binCount; cell < (parentBin+1)*pair.binCount; cell++ {
			expected := parentCount * own.probabilities[cell]
			bias := maxCountBias
			if expected < bias {
				bias = expected
			}
			ratios[cell] = (observed[cell] + bias + voteRowCount) / (expected + voteRowCount)
		}
	}
	return ballot{ratios, convertToVariances(own.shares), convertToVariances(childCounts)}
}

// convertToVariances replaces each bin's count by the variance of its indicator, times the root of the row count.
func convertToVariances(counts []float64) []float64 {
	total := floats.Sum(counts)
	for bin, count := range counts {
		counts[bin] = count * (total - count) / (total * math.Sqrt(total))
	}
	return counts
}
