package table

import (
	"cmp"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/chain"
)

const (
	// Two publishers are separated if a column's observed values have more than this total variation distance.
	separationDistance = 0.75
	// Privacy noise dominates the distribution of a column that is observed in fewer of a publisher's rows.
	minObservedShare = 0.5
	// maxCandidateCount bounds the publishers that are tried as the first of a stratum.
	maxCandidateCount = 64
	maxStratumCount   = 8
)

// separation compares every two publishers, so that no single one is the reference for the others.
type separation struct {
	colluderCount int
	// isSeparated[first][second] holds if it does in any column.
	isSeparated [][]bool
	// unusualColumns[publisher] lists those in which it is separated from about half of the comparable publishers, or more.
	unusualColumns [][]int
}

func newSeparation(p *fitInput) *separation {
	count := len(p.votes)
	s := &separation{p.colluderCount, make([][]bool, count), make([][]int, count)}
	var columns []*columnDistributions
	for _, column := range listChainColumns(p.schema) {
		columns = append(columns, newColumnDistributions(p, column))
	}
	parallel.RunTasks(count, func(publisher int) {
		s.isSeparated[publisher] = make([]bool, count)
		for index, column := range columns {
			var comparableCount, separatedCount int
			for other := range count {
				if other == publisher || !column.areComparable(publisher, other) {
					continue
				}
				if comparableCount++; column.areSeparated(publisher, other) {
					s.isSeparated[publisher][other] = true
					separatedCount++
				}
			}
			// Colluders alone make nobody unusual, and cannot prevent it by resembling both sides.
			if separatedCount > p.colluderCount && 2*separatedCount >= comparableCount-p.colluderCount {
				s.unusualColumns[publisher] = append(s.unusualColumns[publisher], index)
			}
		}
	})
	return s
}

// hasSeparatedPair reports whether any colluders could cause a stratum.
func (s *separation) hasSeparatedPair() bool {
	return slices.ContainsFunc(s.isSeparated, func(flags []bool) bool { return slices.Contains(flags, true) })
}

// findStrata partitions the publishers. The first part has more than 2*colluderCount, and each other part more than
// colluderCount, so that an honest publisher is among them.
func (s *separation) findStrata() [][]int {
	var typical, unusual []int
	for publisher, columns := range s.unusualColumns {
		if len(columns) == 0 {
			typical = append(typical, publisher)
		} else {
			unusual = append(unusual, publisher)
		}
	}
	var groups [][]int
	for len(unusual) > 0 && len(groups) <= maxStratumCount {
		var candidates [][]int
		for _, index := range chain.ListRows(len(unusual), maxCandidateCount) {
			candidates = append(candidates, s.listSimilarPublishers(unusual[index], unusual))
		}
		largest := slices.MaxFunc(candidates, func(a, b []int) int { return cmp.Compare(len(a), len(b)) })
		if len(largest) <= s.colluderCount {
			break
		}
		groups = append(groups, largest)
		unusual = slices.DeleteFunc(unusual, func(other int) bool { return slices.Contains(largest, other) })
	}
	// If no population has a majority, every publisher is unusual, and the largest group is the first stratum.
	typical = append(typical, unusual...)
	for len(groups) > 0 &&
		(len(typical) <= 2*s.colluderCount || len(typical) < len(groups[0]) || len(groups) > maxStratumCount) {
		typical, groups = append(typical, groups[0]...), groups[1:]
	}
	slices.Sort(typical)
	return append([][]int{typical}, groups...)
}

// listSimilarPublishers returns those of candidates that are unusual in a column in which first is, and are separated
// neither from first nor from half of the others. So first cannot join two populations by resembling both.
func (s *separation) listSimilarPublishers(first int, candidates []int) (members []int) {
	similar := slices.DeleteFunc(slices.Clone(candidates), func(other int) bool {
		return s.isSeparated[first][other] || !slices.ContainsFunc(s.unusualColumns[other], func(column int) bool {
			return slices.Contains(s.unusualColumns[first], column)
		})
	})
	for _, publisher := range similar {
		separatedCount := 0
		for _, other := range similar {
			if s.isSeparated[publisher][other] {
				separatedCount++
			}
		}
		if 2*separatedCount < max(len(similar)-1, 1) {
			members = append(members, publisher)
		}
	}
	return members
}

// columnDistributions holds each publisher's distribution of one column's observed values.
type columnDistributions struct {
	// levelShares[publisher] sums to 1, and cumulativeShares[publisher] to the publisher's share of observed cells.
	levelShares, cumulativeShares [][]float64
	heldLevelCounts               []int
	// heldShares holds each one's last cumulative share among the levels that it holds.
	heldShares []float64
	// meanDistances holds each one's distance to their mean. By the triangle inequality, those decide most pairs.
	meanDistances []float64
}

func newColumnDistributions(p *fitInput, column int) *columnDistributions {
	d := &columnDistributions{}
	mean := make([]float64, p.schema.Columns[column].LevelCount())
	for publisher, generators := range p.votes {
		shares := p.publisherShares[publisher][column]
		levels := slices.Clone(shares[:len(mean)])
		floats.Scale(1/max(floats.Sum(levels), minShare), levels)
		floats.AddScaled(mean, 1/float64(len(p.votes)), levels)
		d.levelShares = append(d.levelShares, levels)
		d.cumulativeShares = append(d.cumulativeShares, accumulateShares(shares))
		d.heldLevelCounts = append(d.heldLevelCounts, min(generators[0].countHeldCodes(column), len(mean)))
		d.heldShares = append(d.heldShares, d.cumulativeShares[publisher][max(d.heldLevelCounts[publisher]-1, 0)])
	}
	for _, levels := range d.levelShares {
		d.meanDistances = append(d.meanDistances, floats.Distance(levels, mean, 1)/2)
	}
	return d
}

// areComparable reports whether both publishers have minObservedShare of their rows in the levels that both hold.
func (d *columnDistributions) areComparable(first, second int) bool {
	last := min(d.heldLevelCounts[first], d.heldLevelCounts[second]) - 1
	if d.heldLevelCounts[first] == d.heldLevelCounts[second] {
		return last >= 0 && d.heldShares[first] >= minObservedShare && d.heldShares[second] >= minObservedShare
	}
	return last >= 0 && min(d.cumulativeShares[first][last], d.cumulativeShares[second][last]) >= minObservedShare
}

func (d *columnDistributions) areSeparated(first, second int) bool {
	return d.meanDistances[first]+d.meanDistances[second] > separationDistance &&
		floats.Distance(d.levelShares[first], d.levelShares[second], 1)/2 > separationDistance
}
