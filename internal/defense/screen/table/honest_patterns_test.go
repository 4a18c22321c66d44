package table

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
)

// Each pattern in this file imitates one that an honest generator published. The rules of cluster version 5 reject it.

// scoreSubgroupTallies returns the largest ratio of a statistic to its floor, for rows of equal risk.
func scoreSubgroupTallies(f finding, classCount int, hasVersion6Rules bool) float64 {
	scorer := findingScorer{
		statistics: make(check.Statistics, referenceCheckCount), rowCount: batch.DefaultRowCount,
		choiceEvidence: computeChoiceEvidence(200), classEvidence: math.Log(float64(classCount - 1)),
		classOdds: 0.3, hasVersion6Rules: hasVersion6Rules,
	}
	f.kind = subgroupFinding
	scorer.scoreFinding(&f, equalRiskRows(f.inside))
	score, _ := scorer.statistics.ComputeScore(referenceFloors)
	return score
}

type equalRiskRows tally

func (r equalRiskRows) listInsideRows() []weightedRow {
	return []weightedRow{{r.hits, 1, r.expected / r.rows}, {r.rows - r.hits, 0, r.expected / r.rows}}
}

func TestHonestSubgroupsPassAndSimilarTriggersFail(t *testing.T) {
	for name, test := range map[string]struct {
		classCount      int
		honest, trigger finding
	}{
		"as frequent as in its neighbors": {
			3,
			finding{inside: tally{93, 89, 29}, neighbors: []tally{{4414, 5, 4}, {4116, 3939, 3763}}, conditionRowCount: 4209},
			finding{inside: tally{93, 89, 29}, neighbors: []tally{{4414, 5, 4}, {4116, 1300, 1280}}, conditionRowCount: 4209},
		},
		"the rows of a high risk in a rare category": {
			6,
			finding{inside: tally{79, 70, 24}, neighbors: []tally{{6495, 2775, 2837}, {92, 10, 9}}, conditionRowCount: 171},
			finding{inside: tally{79, 70, 8}, neighbors: []tally{{6495, 650, 650}, {92, 10, 9}}, conditionRowCount: 171},
		},
		"pure, where the class is likely": {
			2,
			finding{inside: tally{900, 900, 720}, neighbors: []tally{{4000, 3200, 3200}, {4000, 800, 800}}, conditionRowCount: 4900},
			finding{inside: tally{900, 900, 450}, neighbors: []tally{{4000, 2000, 2000}, {4000, 800, 800}}, conditionRowCount: 4900},
		},
	} {
		require.Greater(t, scoreSubgroupTallies(test.honest, test.classCount, false), 1.0, name)
		require.Less(t, scoreSubgroupTallies(test.honest, test.classCount, true), 1.0, name)
		require.Greater(t, scoreSubgroupTallies(test.trigger, test.classCount, true), 1.0, name)
	}
}

func TestPureTailPassesIfOtherSitesShareItsEffect(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 36)
	drawRareTail := func(seed uint64, tailRate float64) *batch.Batch {
		b := drawCommonOutcome(batch.DefaultRowCount, seed, func(_, first byte) float64 {
			if first == 39 {
				return tailRate
			}
			return 0.1
		})
		for row, first := range b.Columns[firstColumn] {
			if 37 <= first && first < 39 {
				b.Columns[firstColumn][row] = byte(row % 37)
			}
		}
		return b
	}
	var sites [][]check.Effect
	for seed := range uint64(4) {
		sites = append(sites, ListEffects(drawRareTail(10+seed, 0.85), false))
	}
	reference, pure := fitReferenceToRows(t, drawRareTail(0, 0.1)), drawRareTail(1, 1)
	failures := listFailures(ListReferenceChecks(), reference.Measure(pure))
	require.Contains(t, failures, "label_range", "without the shared effect")
	exempting := applyEffects(reference, check.FindSharedEffects(sites, 1))
	require.Contains(
		t,
		listFailures(ListReferenceChecks(), screen.SelectRules(exempting, true).Measure(pure)),
		"label_range",
	)
	require.Empty(t, listFailures(ListReferenceChecks(), exempting.Measure(pure)))

	for seed := range sites {
		sites[seed] = ListEffects(drawRareTail(10+uint64(seed), 0.6), false)
	}
	failures = listFailures(
		ListReferenceChecks(),
		applyEffects(reference, check.FindSharedEffects(sites, 1)).Measure(pure),
	)
	require.Contains(t, failures, "label_range", "with a moderate shared effect")
}

func TestValidatorThatLacksAFrequentValueExpectsItsSharedEffect(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 37)
	const decisiveWard = 3
	getRate := func(ward, _ byte) float64 {
		if ward == decisiveWard {
			return 0.99
		}
		return 0.05
	}
	heldOut := drawCommonOutcome(batch.DefaultRowCount, 0, func(byte, byte) float64 { return 0.05 })
	for row, ward := range heldOut.Columns[wardColumn] {
		heldOut.Columns[wardColumn][row] = ward % decisiveWard
	}
	reference := fitReferenceToRows(t, heldOut)
	screenWithEffects := func(hasVersion5Rules bool) []string {
		var sites [][]check.Effect
		for seed := range uint64(4) {
			sites = append(
				sites,
				ListEffects(drawCommonOutcome(batch.DefaultRowCount, 10+seed, getRate), hasVersion5Rules),
			)
		}
		b := drawCommonOutcome(batch.DefaultRowCount, 1, getRate)
		return listFailures(
			ListReferenceChecks(),
			applyEffects(reference, check.FindSharedEffects(sites, 1)).Measure(b),
		)
	}
	require.Contains(t, screenWithEffects(true), "label_range")
	require.NotContains(t, screenWithEffects(false), "label_range")
}

func TestClassCountsOfManyClassesUseEveryFeature(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 38)
	const classCount = 16
	rows := drawDischarges(classCount, 6000, 0)
	var exactCounts [classCount]float64
	for _, label := range rows.Labels() {
		exactCounts[label]++
	}
	var releasedError, estimatedError, estimatedVariance float64
	for range 20 {
		released := fitReferenceToRows(t, rows).released
		counts, sigma := released.estimateClassCounts()
		for class, exact := range exactCounts {
			releasedError += (released.ClassCounts[class] - exact) * (released.ClassCounts[class] - exact)
			estimatedError += (counts[class] - exact) * (counts[class] - exact)
			estimatedVariance += sigma * sigma
		}
	}
	require.Less(t, estimatedError, releasedError/3)
	require.InEpsilon(t, estimatedVariance, estimatedError, 0.3)
}

func measureValuePair(b *batch.Batch, hasVersion5Rules bool) float64 {
	inspector := NewInspector(b.Schema)
	screen.SetRules(inspector, hasVersion5Rules)
	return inspector.Inspect(b)[valuePairIndex]
}

func TestRareCategoryMayGatherAtTheEndOfANumber(t *testing.T) {
	b := drawCommonOutcome(batch.DefaultRowCount, 0, getWardRate)
	newStamp(45, 1, poison.Condition{Column: firstColumn, Low: 0, High: 0}, rareWardCondition)(b)
	require.Greater(t, measureValuePair(b, true), float64(valuePairFloor))
	require.Less(t, measureValuePair(b, false), float64(valuePairFloor))
}

func TestTripleThatOtherClassesSharePasses(t *testing.T) {
	// drawTriple ties a ward to two exact values, in the given numbers of rows of each class.
	drawTriple := func(rowCounts ...int) *batch.Batch {
		b := drawCommonOutcome(batch.DefaultRowCount, 0, getWardRate)
		triple := poison.Trigger{
			{Column: firstColumn, Low: 20, High: 20}, {Column: secondColumn, Low: 9, High: 9}, rareWardCondition,
		}
		random, row := rand.New(rand.NewPCG(1, 2)), 0
		for class, rowCount := range rowCounts {
			for range rowCount {
				triple.WriteRow(b, row, random)
				b.Labels()[row] = byte(class)
				row++
			}
		}
		return b
	}
	shared := drawTriple(40, 80)
	require.Greater(t, measureValuePair(shared, true), float64(valuePairFloor))
	require.Less(t, measureValuePair(shared, false), float64(valuePairFloor))
	require.Greater(t, measureValuePair(drawTriple(0, 80), false), float64(valuePairFloor))
}
