package table

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"
)

const (
	// shrinkageFactor times the colluders' share of the publishers is the soft threshold of a logit,
	// in interquartile ranges of its votes. See journal/table-consensus.md.
	shrinkageFactor = 5
	// minResponse keeps the spread finite in a cell whose votes are dominated by the prior.
	minResponse = 0.02
)

// computeVoteSpread returns the interquartile range of one cell's votes, corrected for the prior's
// shrinkage. It is infinite if at most colluderCount publishers vote. It reorders votes.
func computeVoteSpread(votes []vote, colluderCount int) float64 {
	deviations, responses := selectSupportedVotes(votes, colluderCount)
	if len(deviations) <= colluderCount {
		return math.Inf(1)
	}
	slices.Sort(deviations)
	trimCount := len(deviations) / 4
	return (deviations[len(deviations)-1-trimCount] - deviations[trimCount]) / (computeMedian(responses) + minResponse)
}

// shrinkLogits soft-thresholds every logit toward its term's mean. Colluders can shift a median in
// proportion to the spread of the honest votes, and those shifts add up over a trigger's columns.
// A shift that stays below the threshold has no effect.
func (f *labelFit) shrinkLogits() {
	if f.colluderCount == 0 {
		return
	}
	scale := shrinkageFactor * float64(f.colluderCount) / float64(len(f.publishers))
	for index, b := range f.blocks {
		logits := f.terms[b.termIndex].logits[b.class]
		shares := f.combineShares(len(logits), func(publisher int, counts []uint32) {
			for _, cell := range f.publishers[publisher].cells[b.termIndex] {
				counts[cell]++
			}
		})
		// The constant keeps the mean defined even if the publishers have no cell in common.
		floats.AddConst(1e-12, shares)
		mean := stat.Mean(logits, shares)
		for cell, logit := range logits {
			threshold := scale * f.spreads[index][cell]
			logits[cell] -= min(max(logit-mean, -threshold), threshold)
		}
	}
}
