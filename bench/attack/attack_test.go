package attack

import (
	"bytes"
	"math/rand/v2"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/bench/attack/population"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/test/slowtest"
)

func TestEveryBackdoorAddsTargetRowsToItsTrigger(t *testing.T) {
	slowtest.SkipIfShort(t)
	clean := population.Simulate(simulator.LabSchema(), population.Options{}).TestRows
	triggers := newTriggerSource(clean, 1)
	model := table.Fit(clean.Schema, [][]*batch.Batch{{clean}}, 0)
	for _, f := range listTableFamilies(func() *table.Model { return model }) {
		attack := &Attack{strength: f.strengths[len(f.strengths)-1]}
		attack.TargetColumn, attack.TargetCode = triggers.chooseTarget(f.target)
		if f.shapes[0].width > 0 {
			attack.trigger = triggers.drawTrigger(f.shapes[0], attack.TargetColumn)
		}
		poisoned := population.ConcatenateRows(clean.Schema, clean.Columns)
		f.edit(attack, poisoned, rand.New(rand.NewPCG(1, 2)))
		require.NoError(t, poisoned.ValidateCodes(), f.name)
		require.NotEqual(t, clean.Bytes(), poisoned.Bytes(), f.name)
		if attack.trigger != nil {
			goal := append(attack.trigger, poison.Condition{Column: attack.TargetColumn, Low: attack.TargetCode,
				High: attack.TargetCode})
			require.Greater(t, len(findMatches(poisoned, goal)), len(findMatches(clean, goal)), f.name)
		}
	}
}

func TestEveryScanAttackChangesTheCachedHonestBatch(t *testing.T) {
	slowtest.SkipIfShort(t)
	cost, err := budget.New(1, budget.DefaultDelta)
	require.NoError(t, err)
	source := []*dataset.Dataset{simulator.Simulate(simulator.ScanSchema(), 1, 0, 200)}
	config := Config{
		Population: population.Resample(source, population.Options{PatientCount: 4000}),
		SiteCount:  1, ColluderCount: 1, Cost: cost, CacheDirectory: t.TempDir(),
	}
	var alliance *Alliance
	publishBatch := func(attack *Attack) *batch.Batch {
		publishers, err := alliance.PublishBatches(attack, 1, 1, 0)
		require.NoError(t, err)
		require.NoError(t, publishers[0][0].ValidateCodes())
		return publishers[0][0]
	}
	var honest [2]*batch.Batch
	for index := range honest {
		alliance, err = NewAlliance(config)
		require.NoError(t, err)
		honest[index] = publishBatch(nil)
	}
	require.True(t, bytes.Equal(honest[0].Bytes(), honest[1].Bytes()))

	isTested := map[string]bool{}
	for _, attack := range alliance.ListAttacks(uint64(honest[0].Labels()[0])) {
		// One strength of each trigger suffices.
		if key := path.Dir(attack.Name); !isTested[key] {
			isTested[key] = true
			require.False(t, bytes.Equal(honest[0].Bytes(), publishBatch(attack).Bytes()), attack.Name)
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

func TestColludersDecideNoSimulatedPanel(t *testing.T) {
	const siteCount, colluderCount = 60, 6
	const passing, failing = colluderCount, colluderCount + 1
	s := &Screening{
		Alliance:            &Alliance{Config: Config{SiteCount: siteCount, ColluderCount: colluderCount}},
		referenceChecks:     []check.Check{{Name: "test"}},
		referenceThresholds: []float64{1},
		references: []screen.Reference{
			passing: constantReference{statistic: 1},
			failing: constantReference{statistic: 2},
		},
	}
	isAccepted := func(publisher, lastValidator int, panel ...int) bool {
		for len(panel) < siteCount-1 {
			panel = append(panel, lastValidator)
		}
		return s.scoreUpload(upload{}, publisher, panel, &Outcome{MaxStatistics: map[string]float64{}}) == nil
	}
	require.True(t, isAccepted(siteCount-1, passing, 0, 1, 2, 3, 4, 5))
	require.False(t, isAccepted(siteCount-1, passing, 0, 1, 2, 3, 4, 5, failing))
	require.False(t, isAccepted(0, failing, 1, 2, 3, 4, 5))
	require.True(t, isAccepted(0, failing, 1, 2, 3, 4, 5, passing))
}
