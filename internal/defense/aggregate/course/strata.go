package course

import (
	"math"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/chain"
)

// A stratum is a group of publishers that order tests alike. The mean of two ordering habits is a hospital that does
// not exist, so the view draws each stratum from its own chain. See journal/courses.md.

const (
	// Two groups are separate if their centers are minSeparation apart, and the split leaves at most maxRemainingSpread
	// of the members' distances to their center.
	minSeparation, maxRemainingSpread = 0.25, 0.7
	// maxDistance limits the influence of one publisher on a split.
	maxDistance = 1.5
	// maxCandidateCount bounds the publishers that are tried as a center.
	maxCandidateCount = 32
	maxStratumCount   = 8
)

// findStrata partitions the publishers. Each part has more than 2*colluderCount, so most of its members are honest.
func findStrata(votes []stepVote, colluderCount int) [][]int {
	habits, all := make([][]float64, len(votes)), make([]int, len(votes))
	for publisher, vote := range votes {
		all[publisher] = publisher
		// This transform gives every share the same sampling error.
		for _, shares := range vote.Shares.Steps[1 : len(vote.Shares.Steps)-1] {
			habits[publisher] = append(habits[publisher], math.Asin(math.Sqrt(shares[len(shares)-1])))
		}
	}
	strata := [][]int{all}
	for index := 0; index < len(strata) && len(strata) < maxStratumCount; {
		if first, second := splitMembers(habits, strata[index], 2*colluderCount+1); second != nil {
			strata[index] = first
			strata = append(strata, second)
		} else {
			index++
		}
	}
	return strata
}

// splitMembers returns the best two parts of at least minSize members, or nil if no split is worth it.
func splitMembers(habits [][]float64, members []int, minSize int) (first, second []int) {
	candidates := chain.ListRows(len(members), maxCandidateCount)
	distances, smallestSpread := make([][]float64, len(candidates)), math.Inf(1)
	for index, candidate := range candidates {
		for _, member := range members {
			distance := floats.Distance(habits[members[candidate]], habits[member], 2)
			distances[index] = append(distances[index], min(distance, maxDistance))
		}
		smallestSpread = min(smallestSpread, maxRemainingSpread*floats.Sum(distances[index]))
	}
	for a := range candidates {
		for b := range a {
			var nearA, nearB []int
			spread := 0.0
			for position, member := range members {
				if spread += min(
					distances[a][position],
					distances[b][position],
				); distances[a][position] < distances[b][position] {
					nearA = append(nearA, member)
				} else {
					nearB = append(nearB, member)
				}
			}
			isSeparate := distances[a][candidates[b]] >= minSeparation && min(len(nearA), len(nearB)) >= minSize
			if isSeparate && spread < smallestSpread {
				first, second, smallestSpread = nearB, nearA, spread
			}
		}
	}
	return first, second
}
