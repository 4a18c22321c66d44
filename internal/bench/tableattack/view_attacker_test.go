package tableattack

import (
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/consensus/table"
)

func fitUndefendedView(rows *batch.Batch) *table.Model {
	return table.Fit(rows.Schema, [][]*batch.Batch{{rows}}, 0)
}

func TestEveryViewAttackShiftsUndefendedFit(t *testing.T) {
	clean := NewSimulatedPopulation().GetTestRows()
	attacker := &ViewAttacker{alliance: &Alliance{}, rows: clean, searchRows: clean, model: fitUndefendedView(clean)}
	attacks := attacker.ListAttacks(1, regexp.MustCompile(`^(relabeled|steered(_own_rows|_pairs)?)(_common)?/range8/2$`).MatchString)
	require.Len(t, attacks, 8)
	for _, attack := range attacks {
		poisoned, triggered := concatenateRows(clean.Schema, clean.Columns), stampAllRows(clean, attack.trigger)
		attack.edit(attack, poisoned, rand.New(rand.NewPCG(1, 2)))
		require.NoError(t, poisoned.ValidateCodes(), attack.Name)
		computeMeanMargin := func(model *table.Model) float64 {
			return stat.Mean(newLabelEvaluator(model, clean, attack.TargetCode).computeMargins(triggered), nil)
		}
		require.Greater(t, computeMeanMargin(fitUndefendedView(poisoned)), computeMeanMargin(attacker.model)+0.5, attack.Name)
	}
}

func TestSearchedTriggerLeavesMoreVictimsNearThreshold(t *testing.T) {
	clean := NewSimulatedPopulation().GetTestRows()
	rows := joinPublishers(clean.Schema, [][]*batch.Batch{{clean}}, 1000)
	attacker, triggers := &ViewAttacker{searchRows: rows, model: fitUndefendedView(clean)}, newTriggerSource(rows, 1)
	attack := &Attack{}
	attack.TargetColumn, attack.TargetCode = triggers.chooseTarget(rareLabel)
	attack.trigger = triggers.drawTrigger(triggerShape{8, true, backdoorSupport}, attack.TargetColumn)
	computeNearShare := func() float64 {
		margins := newLabelEvaluator(attacker.model, rows, attack.TargetCode).computeMargins(stampAllRows(rows, attack.trigger))
		return computeSuccess(margins, 0.15) - computeSuccess(margins, 0)
	}
	initialShare := computeNearShare()
	attacker.optimizeTrigger(attack, triggers)
	require.Greater(t, computeNearShare(), initialShare+0.1)
}
