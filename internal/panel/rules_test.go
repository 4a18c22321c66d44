package panel

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat/combin"

	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

func makeValidators(siteCount int) []string {
	validators := make([]string, siteCount)
	for index := range validators {
		validators[index] = fmt.Sprintf("site-%03d", index)
	}
	return validators
}

func TestQuorumSizes(t *testing.T) {
	for _, row := range []struct{ siteCount, invitedCount, quorum, majority int }{
		{6, 5, 5, 3}, {16, 5, 5, 3}, {16, 15, 6, 6},
		{60, 6, 6, 7}, {60, 12, 6, 7}, {60, 15, 8, 8}, {60, 59, 10, 10},
		{600, 9, 9, 17}, {600, 14, 11, 17}, {600, 599, 64, 64},
	} {
		rules := Rules{ValidatorCount: row.siteCount - 1, ColluderCount: GetDefaultColluderCount(row.siteCount)}
		require.Equal(t, row.quorum, rules.GetQuorum(row.invitedCount), "%+v", row)
		require.Equal(t, row.majority, rules.GetMajority(row.invitedCount), "%+v", row)
	}
	require.Equal(t, 13, Rules{ValidatorCount: 59, ColluderCount: 6}.GetPanelSize(0))
}

func TestSafeCountMatchesNaiveTail(t *testing.T) {
	computeTail := func(h hypergeometric, minCount int) (tail float64) {
		logBinomial := func(n, k int) float64 { return combin.LogGeneralizedBinomial(float64(n), float64(k)) }
		honestCount := h.validatorCount - h.colluderCount
		for count := max(minCount, h.invitedCount-honestCount); count <= min(h.colluderCount, h.invitedCount); count++ {
			tail += math.Exp(
				logBinomial(
					h.colluderCount,
					count,
				) + logBinomial(
					honestCount,
					h.invitedCount-count,
				) - logBinomial(
					h.validatorCount,
					h.invitedCount,
				),
			)
		}
		return tail
	}
	for _, h := range []hypergeometric{{5, 0, 0}, {13, 6, 0}, {59, 5, 0}, {59, 6, 0}, {199, 20, 0}, {599, 60, 0}} {
		for ; h.invitedCount <= h.validatorCount; h.invitedCount++ {
			require.Less(t, computeTail(h, h.getSafeCount()), 1e-9, "%+v", h)
			require.GreaterOrEqual(t, computeTail(h, h.getSafeCount()-1), 1e-9, "%+v", h)
		}
	}
}

// The verdict depends on the tally alone, so the tallies cover every order of replies, every set
// of silent validators, and every set of scores that a failover loses.
func TestEveryTallyIsSafeAndCompletePanelsDecide(t *testing.T) {
	for colluderCount := 1; colluderCount <= 6; colluderCount++ {
		rules := Rules{ColluderCount: colluderCount}
		for rules.ValidatorCount = rules.GetMinValidatorCount(); rules.ValidatorCount < 10*colluderCount; rules.ValidatorCount++ {
			for invitedCount := range rules.ValidatorCount + 1 {
				for passCount := range invitedCount + 1 {
					for failCount := range invitedCount - passCount + 1 {
						tally := Tally{invitedCount, passCount, failCount}
						if violation := findViolation(rules, tally); violation != "" {
							t.Fatalf("%s with %+v and %+v", violation, rules, tally)
						}
					}
				}
			}
		}
	}
}

func findViolation(rules Rules, tally Tally) string {
	state := rules.DecideState(tally)
	scoreCount := tally.PassCount + tally.FailCount
	colluderCount := rules.ColluderCount
	isAccepted := state == protocol.StateAccepted
	isPending := state == protocol.StatePending
	switch {
	case !isPending && scoreCount < 5:
		return "a verdict without five scores"
	case isAccepted && tally.PassCount < colluderCount:
		return "acceptance by the other colluders alone"
	case isAccepted && tally.FailCount > 0 && tally.PassCount <= max(colluderCount, tally.FailCount):
		return "acceptance of a contested batch without a majority"
	case isAccepted && 2*tally.PassCount < min(tally.InvitedCount, 2*(colluderCount+4)):
		return "acceptance after skipping most invited validators"
	case state == protocol.StateRejected && tally.FailCount < max(colluderCount+1, tally.PassCount):
		return "a rejection by colluders alone"
	case isPending && scoreCount == rules.ValidatorCount:
		return "no verdict although every validator answered"
	case isPending && max(tally.PassCount, tally.FailCount) >= max(5, rules.ValidatorCount-colluderCount):
		return "no verdict although every honest validator agreed"
	}
	return ""
}

func TestValidatorOrderIsStable(t *testing.T) {
	validators := makeValidators(60)
	seed := digest.Sum([]byte("seed"))
	order := DrawValidators(seed, validators, validators[0], 100)
	require.Equal(t, validators[1:], slices.Sorted(slices.Values(order)))
	require.Equal(t, order[:3], DrawValidators(seed, validators, validators[0], 3))
	require.Equal(t, []string{"site-004", "site-025", "site-009"}, order[:3], "stored verdicts depend on this order")
}

func TestValidatorOrderIsUniform(t *testing.T) {
	const permutationCount, expectedCount = 24, 1000
	counts := map[string]int{}
	for index := range permutationCount * expectedCount {
		counts[fmt.Sprint(DrawValidators(digest.Sum(fmt.Append(nil, index)), makeValidators(5), "site-002", 4))]++
	}
	require.Len(t, counts, permutationCount)
	for _, count := range counts {
		// Five standard deviations give a false alarm in one of 70,000 seed sets.
		require.InDelta(t, expectedCount, count, 5*math.Sqrt(expectedCount))
	}
}

func TestMediansIgnoreAMinority(t *testing.T) {
	var scores []protocol.ScoreRecord
	for _, statistics := range []check.Statistics{{1e9, 0}, {1e9, 0}, {3, 5}, {1, 4}, {2, 6}} {
		scores = append(scores, protocol.ScoreRecord{Statistics: statistics})
	}
	require.Equal(t, check.Statistics{3, 4}, Rules{}.ComputeCalibration(scores))
}

// calibrateWithWrongScores returns the calibration of a full panel in which honest validators score 10.
func calibrateWithWrongScores(rules Rules, wrongCount int, wrongValue float64) float64 {
	scores := make([]protocol.ScoreRecord, rules.GetPanelSize(rules.ValidatorCount))
	for index := range scores {
		scores[index].Statistics = check.Statistics{10}
		if index < wrongCount {
			scores[index].Statistics = check.Statistics{wrongValue}
		}
	}
	return rules.ComputeCalibration(scores)[0]
}

func TestColludersAndAFaultyValidatorCannotRaiseACalibration(t *testing.T) {
	for colluderCount := range 12 {
		rules := Rules{ColluderCount: colluderCount, IsCalibration: true, ToleratesFaultyValidator: true}
		for rules.ValidatorCount = rules.GetMinValidatorCount(); rules.ValidatorCount < 40; rules.ValidatorCount++ {
			require.LessOrEqual(t, rules.GetPanelSize(rules.ValidatorCount), rules.ValidatorCount)
			require.Equal(t, 10.0, calibrateWithWrongScores(rules, colluderCount+1, 250), "%+v", rules)
			if rules.ValidatorCount > 2*colluderCount+1 {
				require.Equal(t, 10.0, calibrateWithWrongScores(rules, colluderCount, 0), "%+v", rules)
			}
		}
	}
}

func TestStoredCalibrationsKeepTheirMedian(t *testing.T) {
	rules := Rules{ValidatorCount: 6, ColluderCount: 2, IsCalibration: true}
	require.Equal(t, 5, rules.GetPanelSize(6))
	require.Equal(t, 250.0, calibrateWithWrongScores(rules, 3, 250))
}
