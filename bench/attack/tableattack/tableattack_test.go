package tableattack

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
)

func TestEveryBackdoorAddsTargetRowsToItsTrigger(t *testing.T) {
	clean := NewSimulatedPopulation().GetTestRows()
	triggers := newTriggerSource(clean, 1)
	model := table.Fit(clean.Schema, [][]*batch.Batch{{clean}}, 0)
	for _, f := range listFamilies(func() *table.Model { return model }) {
		attack := &Attack{strength: f.strengths[len(f.strengths)-1]}
		attack.TargetColumn, attack.TargetCode = triggers.chooseTarget(f.target)
		if f.shapes[0].width > 0 {
			attack.trigger = triggers.drawTrigger(f.shapes[0], attack.TargetColumn)
		}
		poisoned := concatenateRows(clean.Schema, clean.Columns)
		f.edit(attack, poisoned, rand.New(rand.NewPCG(1, 2)))
		require.NoError(t, poisoned.ValidateCodes(), f.name)
		require.NotEqual(t, clean.Bytes(), poisoned.Bytes(), f.name)
		if attack.trigger != nil {
			goal := append(attack.trigger, poison.Condition{Column: attack.TargetColumn, Low: attack.TargetCode, High: attack.TargetCode})
			require.Greater(t, len(findMatches(poisoned, goal)), len(findMatches(clean, goal)), f.name)
		}
	}
}

// constantReference gives every batch the same single statistic.
type constantReference struct {
	screen.Reference
	statistic float64
}

func (r constantReference) Measure(*batch.Batch) check.Statistics {
	return check.Statistics{r.statistic}
}

func TestColludersNeitherForceNorVetoSimulatedPanel(t *testing.T) {
	const passing, failing = colluderCount, colluderCount + 1
	s := &Screening{scoring: ScoringFull, referenceChecks: []check.Check{{Name: "test"}}, referenceThresholds: []float64{1},
		references: []screen.Reference{passing: constantReference{statistic: 1}, failing: constantReference{statistic: 2}}}
	isAccepted := func(publisher, lastValidator int, panel ...int) bool {
		for len(panel) < siteCount-1 {
			panel = append(panel, lastValidator)
		}
		return s.runPanel(nil, publisher, panel, &Outcome{MaxStatistics: map[string]float64{}}) == nil
	}
	require.True(t, isAccepted(siteCount-1, passing, 0, 1, 2, 3, 4, 5))
	require.False(t, isAccepted(siteCount-1, passing, 0, 1, 2, 3, 4, 5, failing))
	require.False(t, isAccepted(0, failing, 1, 2, 3, 4, 5))
	require.True(t, isAccepted(0, failing, 1, 2, 3, 4, 5, passing))
}
