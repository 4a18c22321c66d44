package scan

import "cirrus.example/cirrus/internal/numeric/robust"

// minRelativeShare is the least share of a class that makes a source one of its holders, as a
// fraction of the class's prevalence. Fewer rows than that teach a voter little about the class.
const minRelativeShare = 0.1

// class is a label that more than colluderCount sources (publishers or voters) hold. Any other
// label could be an invention of the colluders, so the view gives it a negligible probability.
type class struct {
	label byte
	// prevalence is the winsorized mean of the class's share of each source's rows.
	prevalence float64
	// holders lists the indexes of more than colluderCount sources.
	holders []int
}

// computeLabelShares counts excluded rows in the total, so that exclusion raises no share.
func computeLabelShares(examples []example, labelCount int) []float64 {
	shares := make([]float64, labelCount)
	for _, e := range examples {
		if e.label != excludedLabel {
			shares[e.label] += 1 / float64(len(examples))
		}
	}
	return shares
}

// computeSourceShares returns the label shares of each source's examples.
func computeSourceShares(sourceExamples [][]example, labelCount int) (labelShares [][]float64) {
	for _, examples := range sourceExamples {
		labelShares = append(labelShares, computeLabelShares(examples, labelCount))
	}
	return labelShares
}

// selectClasses takes labelShares[source][label].
func selectClasses(labelShares [][]float64, colluderCount int) (classes []class) {
	sourceShares := make([]float64, len(labelShares))
	for label := range labelShares[0] {
		for source, shares := range labelShares {
			sourceShares[source] = shares[label]
		}
		c := class{label: byte(label), prevalence: robust.ComputeWinsorizedMean(sourceShares, colluderCount)}
		if c.prevalence == 0 {
			continue
		}
		// The colluderCount+1 largest shares are at least the prevalence, so all of them qualify.
		for source, shares := range labelShares {
			if shares[label] >= minRelativeShare*c.prevalence {
				c.holders = append(c.holders, source)
			}
		}
		classes = append(classes, c)
	}
	return classes
}
