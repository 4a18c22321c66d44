package network

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/consensus/robust"
)

const (
	associationRoundCount = 2
	// associationTrimFraction is dropped from each end of the votes on a cell, if it exceeds the colluders.
	associationTrimFraction = 0.25
	// minRelativeSupport is the support below which a publisher abstains, as a fraction of the
	// largest support that an honest publisher is sure to have.
	minRelativeSupport = 0.03
	// voteRowCount is added to a vote's observed and expected counts, and maxCountBias is how far a
	// trimmed mean of rare counts can lie below their mean.
	voteRowCount, maxCountBias = 0.5, 1.0 / 6
	// emptyCellRowCount, in rows per publisher, keeps the probability of an empty cell positive.
	emptyCellRowCount = 0.02
)

// association fits one factor on the odds for each cell, which is a bin of a parent and a bin of a child.
type association struct {
	*pool
	// split has one state for each state of base and each of the parent's bins.
	base, split    conditional
	parentBinCount int
	// These count each publisher's rows in each state of split, and in each cell.
	stateCounts, cellCounts [][]float64
}

// addParent splits each state of base, a distribution of child, by the bins of parent. It also returns
// the mutual information that this adds, less the part that sampling noise explains.
//
// Winsorized shares are only the starting point: with them, colluders could match the most extreme
// honest publisher in every cell. They remain where too few publishers can vote, which keeps what
// only a few hospitals hold.
func (p *pool) addParent(base conditional, states [][]byte, parent, child partition) (_ conditional, information float64) {
	a := association{pool: p, base: base, parentBinCount: len(parent.shares)}
	a.countRows(states, parent, child)
	a.split = conditional{binCount: base.binCount, shares: p.combineCounts(a.stateCounts)}
	for state := range base.shares {
		a.split.probabilities = append(a.split.probabilities, slices.Repeat(base.getState(state), a.parentBinCount)...)
	}
	a.fitCells(p.combineCounts(a.cellCounts))
	for range associationRoundCount {
		a.fitCells(a.voteOnCells())
	}
	return a.split, a.measureInformation()
}

func (a *association) countRows(states [][]byte, parent, child partition) {
	parentBinCount, binCount := a.parentBinCount, a.base.binCount
	counts := make([]uint32, len(a.base.probabilities)*parentBinCount)
	for publisher, bins := range child.bins {
		clear(counts)
		rowStates, parentBins := states[publisher][:len(bins)], parent.bins[publisher][:len(bins)]
		for row, bin := range bins {
			counts[(int(rowStates[row])*parentBinCount+int(parentBins[row]))*binCount+int(bin)]++
		}
		stateCounts, cellCounts := make([]float64, len(counts)/binCount), make([]float64, parentBinCount*binCount)
		for state := range stateCounts {
			sums, total := cellCounts[state%parentBinCount*binCount:], uint32(0)
			for bin, count := range counts[state*binCount:][:binCount] {
				sums[bin] += float64(count)
				total += count
			}
			stateCounts[state] = float64(total)
		}
		a.stateCounts, a.cellCounts = append(a.stateCounts, stateCounts), append(a.cellCounts, cellCounts)
	}
}

// fitCells moves the cells of split toward shares. It keeps the distribution in each state of base,
// so that correlated parents share an effect.
func (a *association) fitCells(shares []float64) {
	split, smoothing := a.split, emptyCellRowCount/a.findMedianRowCount()
	for range scalingPassCount {
		split.scaleOdds(computeRatios(shares, split.sumStates(split.shares, a.parentBinCount), smoothing))
		for state := range a.base.shares {
			parts := conditional{split.binCount, split.probabilities[state*len(shares):][:len(shares)], split.shares[state*a.parentBinCount:][:a.parentBinCount]}
			parts.fitMarginal(a.base.getState(state), 1)
		}
	}
}

// voteOnCells returns the share of each cell, times the publishers' typical ratio of observed to
// expected rows.
func (a *association) voteOnCells() []float64 {
	ratios, supports := make([][]float64, len(a.samples)), make([][]float64, len(a.samples))
	for publisher := range a.samples {
		ratios[publisher], supports[publisher] = a.compareCounts(publisher)
	}
	shares, values := a.split.sumStates(a.split.shares, a.parentBinCount), make([]float64, len(a.samples))
	for cell := range shares {
		for publisher := range values {
			values[publisher] = supports[publisher][cell]
		}
		slices.Sort(values)
		minSupport, votes := minRelativeSupport*values[len(values)-1-a.colluderCount], values[:0]
		for publisher := range values {
			if supports[publisher][cell] > minSupport {
				votes = append(votes, ratios[publisher][cell])
			}
		}
		if len(votes) > 2*a.colluderCount {
			shares[cell] *= robust.ComputeTrimmedMean(votes, max(a.colluderCount, int(associationTrimFraction*float64(len(votes)))))
		}
	}
	return shares
}

// compareCounts returns a publisher's ratio of observed to expected rows in each cell. The expectation
// has the publisher's own marginals, so a different case mix does not widen the votes. A support is
// the variance of the count given those marginals: zero if they determine it.
func (a *association) compareCounts(publisher int) (ratios, supports []float64) {
	const passCount = 2
	observed, binCount, rowCount := a.cellCounts[publisher], a.base.binCount, float64(a.samples[publisher].RowCount)
	own := conditional{binCount, a.split.sumStates(a.stateCounts[publisher], a.parentBinCount), make([]float64, a.parentBinCount)}
	childCounts := make([]float64, binCount)
	for cell, count := range observed {
		own.shares[cell/binCount] += count
		childCounts[cell%binCount] += count
	}
	floats.AddConst(minShare, own.probabilities)
	own.normalizeStates()
	own.fitMarginal(childCounts, passCount)
	ratios, supports = make([]float64, len(observed)), make([]float64, len(observed))
	for cell, count := range observed {
		parentCount, childShare := own.shares[cell/binCount], childCounts[cell%binCount]/rowCount
		expected := parentCount * own.probabilities[cell]
		ratios[cell] = (count + min(expected, maxCountBias) + voteRowCount) / (expected + voteRowCount)
		supports[cell] = parentCount * (1 - parentCount/rowCount) * childShare * (1 - childShare)
	}
	return ratios, supports
}

func (a *association) measureInformation() (information float64) {
	for state, share := range a.split.shares {
		for bin, probability := range a.split.getState(state) {
			if probability > 0 {
				information += share * probability * math.Log(probability/a.base.getState(state / a.parentBinCount)[bin])
			}
		}
	}
	factorCount := (a.parentBinCount - 1) * (a.base.binCount - 1)
	return information - float64(factorCount)/(a.findMedianRowCount()*float64(len(a.samples)))
}
