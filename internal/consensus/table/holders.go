package table

import (
	"slices"

	"gonum.org/v1/gonum/floats"
)

const (
	// fullSupportShare is the share of a publisher's curvature at which it fully holds a value. The cap
	// keeps a few publishers with most of their rows in one cell from making all others abstain.
	fullSupportShare = 0.05
	// holderMargin is the logit by which the holders of a value must differ from all publishers to count.
	holderMargin = 0.1
)

// combineFits returns the consensus of the publishers' logits. Everybody votes on every cell, because
// colluders could be most of the publishers that have rows in it.
func (t *term) combineFits(fits []blockFit, colluderCount int) (logits []float64) {
	votes := make([]vote, len(fits))
	for cell := range t.shares {
		for publisher, fit := range fits {
			votes[publisher] = vote{fit.logits[cell], 1}
		}
		logits = append(logits, combineVotes(votes, colluderCount))
	}
	if !t.isPair() {
		t.moveTowardHolders(logits[:len(logits)-1], fits, colluderCount)
	}
	return logits
}

// moveTowardHolders keeps the effect of values that few hospitals hold, such as children's ages. The
// holders count by the square of the support that cannot be the colluders' own.
func (t *term) moveTowardHolders(logits []float64, fits []blockFit, colluderCount int) {
	votes, totals := make([]vote, len(fits)), make([]float64, len(fits))
	for publisher, fit := range fits {
		totals[publisher] = floats.Sum(fit.curvatures)
	}
	slices.Sort(totals)
	fullSupport := fullSupportShare * totals[len(totals)-1-colluderCount]
	for cell, logit := range logits {
		for publisher, fit := range fits {
			votes[publisher] = vote{fit.logits[cell], t.measureSupport(fit.curvatures, cell)}
		}
		holders, weight := dropAbstentions(votes, colluderCount), 0.0
		for _, v := range holders[min(colluderCount, len(holders)):] {
			weight = min(weight+v.curvature/fullSupport, 1)
		}
		difference := combineVotes(votes, colluderCount) - logit
		logits[cell] += weight * weight * (difference - min(max(difference, -holderMargin), holderMargin))
	}
}

// measureSupport returns the curvature on which a publisher's logit in cell depends.
func (t *term) measureSupport(curvatures []float64, cell int) float64 {
	fullSupport, ordered := fullSupportShare*floats.Sum(curvatures), curvatures[:t.orderedCount]
	if cell >= len(ordered) {
		return min(curvatures[cell], fullSupport)
	}
	// A curve depends on all measured rows, as long as some lie on each side of cell.
	tailShare := min(floats.Sum(ordered[:cell+1]), floats.Sum(ordered[cell:])) / floats.Sum(ordered)
	return min(floats.Sum(ordered), fullSupport) * min(tailShare/fullSupportShare, 1)
}
