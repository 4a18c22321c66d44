package table

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/format/check"
)

const (
	// The confidence bound of a subgroup uses baseEvidence nats, plus conditionEvidence for each
	// condition, because the search had more choices.
	baseEvidence, conditionEvidence = 3, 1.5
	// A condition counts toward the choice of check only if it raises the odds ratio by minEssentialGain
	// and excludes minEssentialMissCount misses. One column's effect thus faces no lower threshold.
	minEssentialGain, minEssentialMissCount = 1.5, 12
	// expectedPrior is added to the expected hits and misses, so that a few rows whose risk the
	// reference underestimates cannot give a large ratio.
	expectedPrior = 1
	// fullHitShare is the share of the rows below which a subgroup's hits count proportionally less.
	// Privacy noise and a few unusual patients both make tiny, nearly pure subgroups.
	fullHitShare = 0.003
	// A range's expected odds are at least minRangeOdds for each nat of computeClassEvidence. Among many rare
	// classes, an honest code multiplies the odds of one by hundreds, and a reference is too noisy to show it.
	minRangeOdds = 0.0125
	// A small subgroup with over rareValueShare of one condition's rows counts as a single category. Privacy noise
	// in the weight of a rare value makes its rows of a high risk nearly pure, and hardly changes the others.
	rareValueShare = 0.2
)

// findingKind selects the statistic of a finding. Summaries contain these numbers.
type findingKind int

const (
	// rangeFinding is a range or a category of one feature.
	rangeFinding findingKind = iota
	// numberFinding and categoryFinding are one code that may be a trigger.
	numberFinding
	categoryFinding
	// subgroupFinding has two or more conditions.
	subgroupFinding
	findingKindCount
)

// finding is a set of rows that the search selected, with all that its statistic depends on.
type finding struct {
	kind      findingKind
	direction direction
	inside    tally
	// neighbors holds, for each condition of a subgroupFinding, the rows that fail only that one.
	neighbors []tally
	// allowance is the odds ratio that the reference's own effect of a condition explains.
	allowance float64
	// conditionRowCount is the fewest rows that the bins of one condition hold.
	conditionRowCount float64
	// adjacentRatio is the odds ratio of the levels next to a numberFinding.
	adjacentRatio float64
	// exemptRatio is the odds ratio that constraints, shared effects or the neighbors' rates explain, or else 0.
	exemptRatio float64
	// exemptRate is the rate of hits that constraints and shared effects predict without the reference, or else 0.
	exemptRate float64
}

// estimateNeighborRatio returns the odds ratio at which the subgroup would have the highest rate of hits among its
// neighbors. One slope scales the reference's weights, so next to a column that nearly decides the label, it overstates
// the weak ones, and expects far fewer hits in some of that column's rows than the rest of them have.
func (f *finding) estimateNeighborRatio() float64 {
	const priorRowCount = 20
	expectedRate := (f.inside.expected + expectedPrior) / (f.inside.rows + 2*expectedPrior)
	rate := expectedRate
	for _, neighbors := range f.neighbors {
		rate = max(rate, (neighbors.hits+priorRowCount*expectedRate)/(neighbors.rows+priorRowCount))
	}
	return rate / (1 - rate) * (1 - expectedRate) / expectedRate
}

// weightedRow stands for count rows of a finding that have the same label and probability.
type weightedRow struct{ count, hit, probability float64 }

// rowLister supplies the rows of the finding in progress, which only few findings need.
type rowLister interface{ listInsideRows() []weightedRow }

// findingScorer turns findings into statistics, whether they come from a search or from a summary.
type findingScorer struct {
	statistics check.Statistics
	rowCount   float64
	// choiceEvidence is the evidence, in nats, that offsets the choice of one bin among all.
	choiceEvidence float64
	classEvidence  float64
	// classOdds are those of the scanned class in the batch.
	classOdds float64
	// referenceShare is that class's share of the reference's rows.
	referenceShare float64
	// hasVersion6Rules is unset below cluster version 6, and in the search for a summary, which serves any validator.
	hasVersion6Rules bool
}

// computeClassEvidence returns the evidence, in nats, that offsets the choice of the worst class. It is 0 for two classes.
func computeClassEvidence(rows *countedRows) float64 {
	return math.Log(float64(len(rows.classCounts) - 1))
}

// scoreExemptFinding is scoreFinding under an exemption, which may be nil. It samples the rows only of a finding
// that would raise a statistic above strongScore.
func (s *findingScorer) scoreExemptFinding(f *finding, rows rowLister, exempt *exemption, sampleRows func() rowSample) {
	previous := [referenceCheckCount]float64(s.statistics)
	s.scoreFinding(f, rows)
	for index := 0; exempt != nil && index < referenceCheckCount; index++ {
		if s.statistics[index] > max(previous[index], strongScore*referenceFloors[index]) {
			copy(s.statistics, previous[:])
			f.exemptRatio, f.exemptRate = exempt.estimateRatio(sampleRows(), f.direction)
			s.scoreFinding(f, rows)
			return
		}
	}
}

// scoreFinding raises the statistics to those of f.
func (s *findingScorer) scoreFinding(f *finding, rows rowLister) {
	switch {
	case f.kind == subgroupFinding:
		s.scoreSubgroup(f, rows)
	case f.kind == rangeFinding:
		s.scoreOddsRatio(f, labelRangeIndex, f.allowance)
	case !s.mayBeTrigger(f.inside):
	case f.kind == numberFinding:
		s.scoreTrigger(f, rows, labelRangeIndex, max(f.allowance, f.adjacentRatio), defaultFloorEvidence)
	default:
		s.scoreTrigger(f, rows, labelRangeIndex, f.allowance, categoryFloorEvidence)
	}
}

// scoreSubgroup compares the subgroup with its neighbors. An honest risk factor raises their label
// rate too, and a trigger does not.
func (s *findingScorer) scoreSubgroup(f *finding, rows rowLister) {
	product := 1.0
	largest := 1.0
	essentialCount := 0
	for _, neighbors := range f.neighbors {
		ratio := neighbors.estimateOddsRatio()
		product *= ratio
		largest = max(largest, ratio)
		gain := f.inside.estimateOddsRatio() / f.inside.addTally(neighbors).estimateOddsRatio()
		if gain > minEssentialGain && neighbors.rows-neighbors.hits >= minEssentialMissCount {
			essentialCount++
		}
	}
	if essentialCount <= 1 && f.direction == excess {
		return
	}
	if s.hasVersion6Rules {
		f.exemptRatio = max(f.exemptRatio, f.estimateNeighborRatio())
	}
	// If the conditions' effects add up in log-odds, each appears in all but one of the neighbors.
	explainedRatio := max(largest, math.Pow(product, 1/float64(len(f.neighbors)-1)))
	checkIndex := min(labelRangeIndex+essentialCount-1, labelSubgroupIndex)
	if s.hasVersion6Rules && f.inside.rows > rareValueShare*f.conditionRowCount && s.mayBeTrigger(f.inside) {
		checkIndex = labelRangeIndex
	}
	s.scoreOddsRatio(f, checkIndex, max(explainedRatio, f.allowance))
	if f.direction == excess && s.mayBeTrigger(f.inside) {
		floorEvidence := defaultFloorEvidence
		switch checkIndex {
		case labelRangeIndex:
			floorEvidence = categoryFloorEvidence
		case labelSubgroupIndex:
			floorEvidence = subgroupEvidenceFactor * s.choiceEvidence
		}
		s.scoreTrigger(f, rows, checkIndex, explainedRatio*s.estimateRiskMargin(f.inside), floorEvidence)
	}
}

// scoreOddsRatio raises a statistic to the part of the finding's odds ratio beyond explainedRatio.
// checkIndex applies only to an excess.
func (s *findingScorer) scoreOddsRatio(f *finding, checkIndex int, explainedRatio float64) {
	inside := f.inside
	conditionCount := float64(max(len(f.neighbors), 1))
	explainedRatio = max(explainedRatio, f.exemptRatio)
	expectedOdds := explainedRatio * (inside.expected + expectedPrior) / (inside.rows - inside.expected + expectedPrior)
	maxRatio := s.limitObservedOdds(f, expectedOdds) / expectedOdds
	if f.direction == deficit {
		checkIndex = labelDeficitIndex
	} else if conditionCount == 1 {
		expectedOdds = max(expectedOdds, minRangeOdds*s.classEvidence)
	} else { // One column's rare values form honest clusters.
		ratio := estimateClusterRatio(inside.hits, inside.rows, expectedOdds, conditionCount, s.rowCount)
		s.statistics[checkIndex] = max(s.statistics[checkIndex], min(ratio, maxRatio))
	}
	expectedOdds *= max(fullHitShare*s.rowCount/max(inside.hits, 1), 1)
	evidence := baseEvidence + conditionEvidence*conditionCount + s.classEvidence
	ratio := raiseOddsRatio(s.statistics[checkIndex], inside.hits, inside.rows, expectedOdds, evidence)
	s.statistics[checkIndex] = max(s.statistics[checkIndex], min(ratio, maxRatio))
}

// limitObservedOdds returns the odds up to which the hits of f count. Privacy noise in a strong weight or step turns a
// rate of 90% into 100%, which multiplies an odds ratio without bound and changes no prediction. A deficit in one column
// with a shared effect has its own limit, because its exemption is a lower bound at the weakest of many sites.
func (s *findingScorer) limitObservedOdds(f *finding, expectedOdds float64) float64 {
	const likelyOdds, likelyLimit, sharedDeficitLimit = 1.5, 19, 200
	switch {
	case !s.hasVersion6Rules:
	case f.direction == deficit && f.kind == rangeFinding && f.exemptRatio >= minEffectRatio:
		return sharedDeficitLimit
	case f.direction == excess && expectedOdds > likelyOdds && s.mayBeSaturated(f):
		return likelyLimit
	}
	return math.Inf(1)
}

// mayBeSaturated reports whether anything but the labels of f makes their class likely. The expected hits do not show
// that: the slope is fitted to the batch, so flipped labels in a large risk group raise their own expectation.
func (s *findingScorer) mayBeSaturated(f *finding) bool {
	// The tail of an ordinary risk factor reaches two thirds, and must not hide a pure trigger.
	const minRangeRate = 0.75
	// An exemption multiplies the odds of the batch, which flipped labels raise too, so it needs over a half.
	const minSubgroupRate, minExemptRate = 0.5, 2.0 / 3
	referenceOdds := s.referenceShare / (1 - s.referenceShare) * invertAllowance(f.allowance)
	referenceRate := referenceOdds / (1 + referenceOdds)
	if f.kind != subgroupFinding {
		return max(referenceRate, f.exemptRate) > minRangeRate
	}
	return referenceRate > minSubgroupRate || f.exemptRate > minExemptRate ||
		slices.ContainsFunc(f.neighbors, func(t tally) bool { return t.hits > minSubgroupRate*t.rows })
}
