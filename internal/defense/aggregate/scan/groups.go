package scan

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

const (
	// votersPerColluder limits the colluders to a fifth of the voters. More voters would each see
	// fewer publishers, and be less accurate.
	votersPerColluder = 5
	minVoterCount     = 5
)

// groupPublishers returns the publishers of each voter. It spreads the holders of a rare class
// over as many voters as it can, because a class needs more than colluderCount of them.
func groupPublishers(publisherCount int, classes []class, colluderCount int) [][]int {
	// rarities[publisher][class] is large if few publishers hold the class, and 0 if this one does not.
	rarities := make([][]float64, publisherCount)
	order := make([]int, publisherCount)
	for publisher := range order {
		rarities[publisher] = make([]float64, len(classes))
		order[publisher] = publisher
	}
	for index, c := range classes {
		for _, publisher := range c.holders {
			rarities[publisher][index] = math.Pow(float64(len(c.holders)), -2)
		}
	}
	slices.SortStableFunc(
		order,
		func(a, b int) int { return cmp.Compare(slices.Max(rarities[b]), slices.Max(rarities[a])) },
	)

	groups := make([][]int, min(publisherCount, max(votersPerColluder*colluderCount, minVoterCount)))
	for position, publisher := range order {
		bestGroup := 0
		leastOverlap := math.Inf(1)
		for index, members := range groups {
			overlap := 0.0
			for _, member := range members {
				overlap += floats.Dot(rarities[publisher], rarities[member])
			}
			if isSmallest := len(members) == position/len(groups); isSmallest && overlap < leastOverlap {
				bestGroup = index
				leastOverlap = overlap
			}
		}
		groups[bestGroup] = append(groups[bestGroup], publisher)
	}
	return groups
}
