package scan

import (
	"slices"

	"gonum.org/v1/gonum/floats"
)

// minRelativeShare is the least share of a class that makes a publisher one of its holders, as a
// fraction of the class's prevalence. Fewer rows than that teach a voter little about the class.
const minRelativeShare = 0.1

// class is a label that more than colluderCount publishers hold. Any other label could be an
// invention of the colluders, so the view gives it a negligible probability.
type class struct {
	label byte
	// prevalence is the winsorized mean of the publishers' shares.
	prevalence float64
	// shares holds the class's share of each publisher's rows, or 0 if the publisher is no holder.
	shares []float64
}

func computeLabelShares(examples []example, labelCount int) []float64 {
	shares := make([]float64, labelCount)
	for _, e := range examples {
		shares[e.label] += 1 / float64(len(examples))
	}
	return shares
}

// selectClasses takes labelShares[publisher][label].
func selectClasses(labelShares [][]float64, colluderCount int) (classes []class) {
	for label := range labelShares[0] {
		c := class{label: byte(label)}
		for _, shares := range labelShares {
			c.shares = append(c.shares, shares[label])
		}
		kept := slices.Sorted(slices.Values(c.shares))[colluderCount : len(c.shares)-colluderCount]
		c.prevalence = (floats.Sum(kept) + float64(colluderCount)*(kept[0]+kept[len(kept)-1])) / float64(len(c.shares))
		for publisher, share := range c.shares {
			if share < minRelativeShare*c.prevalence {
				c.shares[publisher] = 0
			}
		}
		// The colluderCount+1 largest shares are at least the prevalence, so they remain.
		if c.prevalence > 0 {
			classes = append(classes, c)
		}
	}
	return classes
}
