package scan

import (
	"slices"

	"cirrus.example/cirrus/internal/numeric/robust"
)

// Class is the status of one label.
type Class struct {
	// HolderCount is the number of publishers that hold both this class and the reference class.
	HolderCount int
	// Share is the class's share of the view's rows. It is zero for a withheld class.
	Share float64

	label byte
	// holders lists the voters that hold the class.
	holders []int
}

// selectClasses returns an element for each label. It withholds a class with at most 2*colluderCount
// holders, because the colluders could be half of those.
func selectClasses(voters []*Voter, colluderCount int) []Class {
	classes := make([]Class, len(voters[0].RowCounts))
	shares := make([]float64, len(voters))
	for label := range classes {
		for index, voter := range voters {
			shares[index] = voter.computeShare(label)
		}
		c := Class{label: byte(label), Share: computePrevalence(shares, colluderCount)}
		for index, voter := range voters {
			// No other publisher affects this, or else a colluder could disqualify honest holders.
			if len(voter.Moments[label].Mean) > 0 {
				c.holders = append(c.holders, index)
			}
		}
		classes[label] = c
	}
	reference := classes[findReferenceClass(classes, colluderCount)]
	totalShare := 0.0
	for label := range classes {
		c := &classes[label]
		if c.HolderCount = len(listCommonHolders(*c, reference)); c.HolderCount <= 2*colluderCount {
			c.Share = 0
		}
		totalShare += c.Share
	}
	for label := range classes {
		if totalShare > 0 {
			classes[label].Share /= totalShare
		}
	}
	return classes
}

// computePrevalence returns the mean of shares, each limited to the range that the colluders cannot set, widened
// by its length on each side. Honest shares are skewed, so winsorizing them to that range itself would bias the mean.
func computePrevalence(shares []float64, colluderCount int) (prevalence float64) {
	lowest, highest := robust.FindLimits(shares, colluderCount)
	margin := highest - lowest
	for _, share := range shares {
		prevalence += min(max(share, lowest-margin), highest+margin) / float64(len(shares))
	}
	return prevalence
}

// findReferenceClass returns the index of the class with which the most classes have enough common holders, so that
// a further publisher never lowers the number of served classes. Of equals, it takes the most widely held.
func findReferenceClass(classes []Class, colluderCount int) int {
	ranks := make([][]float64, len(classes))
	reference := 0
	for index, candidate := range classes {
		servedCount := 0.0
		for _, other := range classes {
			if len(listCommonHolders(candidate, other)) > 2*colluderCount {
				servedCount++
			}
		}
		ranks[index] = []float64{servedCount, float64(len(candidate.holders)), candidate.Share}
		if slices.Compare(ranks[index], ranks[reference]) > 0 {
			reference = index
		}
	}
	return reference
}

func listCommonHolders(first, second Class) []int {
	return slices.DeleteFunc(slices.Clone(first.holders), func(voter int) bool {
		_, isCommon := slices.BinarySearch(second.holders, voter)
		return !isCommon
	})
}
