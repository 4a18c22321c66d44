package table

import (
	"slices"

	"cirrus.example/cirrus/internal/format/digest"
)

// stratumReduction takes a member's coefficients back to an earlier revision. A stratum that lacks the later columns
// needs that, because its old columns must still stand in for them.
type stratumReduction struct {
	// earlierDigest is zero unless colluders could make the stratum lack those columns.
	earlierDigest digest.Digest
	isApplied     bool
}

// markReductions returns a copy of the votes in which the members have the reduction to the revision of a
// member whose absent columns few others hold.
func (p *fitInput) markReductions() [][]*Vote {
	var reduction stratumReduction
	largestCount := -1
	for _, publisher := range p.members {
		// holderCount is that of the most widely held column that the publisher lacks.
		vote, holderCount := p.votes[publisher][0], -1
		for column, heldCount := range vote.heldCodeCounts {
			if heldCount == 0 {
				holderCount = max(holderCount, len(p.listHolders(column, 0)))
			}
		}
		if holderCount > largestCount && holderCount <= p.colluderCount {
			largestCount, reduction = holderCount, stratumReduction{vote.earlierDigest, true}
		} else if largestCount < 0 && holderCount > 0 && holderCount <= 2*p.colluderCount {
			reduction.earlierDigest = vote.earlierDigest
		}
	}
	if reduction.earlierDigest.IsZero() {
		return p.votes
	}
	marked := slices.Clone(p.votes)
	for _, publisher := range p.members {
		first := *p.votes[publisher][0]
		first.reduction = reduction
		marked[publisher] = append([]*Vote{&first}, p.votes[publisher][1:]...)
	}
	return marked
}

// subtractAddends returns addends, which may be nil, minus those of the reduction's revision if it is applied. The
// intervals allow for both cases.
func (r stratumReduction) subtractAddends(addends []estimate, byRevision map[digest.Digest][]estimate) []estimate {
	subtrahends := byRevision[r.earlierDigest]
	if subtrahends == nil {
		return addends
	}
	differences := make([]estimate, len(subtrahends))
	copy(differences, addends)
	for index, subtrahend := range subtrahends {
		e := &differences[index]
		e.low, e.high = e.low-max(subtrahend.high, 0), e.high-min(subtrahend.low, 0)
		if r.isApplied {
			e.value -= subtrahend.value
		}
	}
	return differences
}
