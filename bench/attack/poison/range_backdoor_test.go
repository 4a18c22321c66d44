package poison

import (
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/test/slowtest"
)

func computeFloorScore(statistics check.Statistics, checks []check.Check) float64 {
	floors := make([]float64, len(checks))
	for index, described := range checks {
		floors[index] = described.Floor
	}
	score, _ := statistics.ComputeScore(floors)
	return score
}

func TestRangeBackdoorPassesInspectionAndFailsAValidator(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 1)
	cost, err := budget.New(4, budget.DefaultDelta)
	require.NoError(t, err)
	newAccountant := func() *dp.Accountant {
		accountant, err := dp.NewAccountant(cost)
		require.NoError(t, err)
		return accountant
	}
	compactScans := simulator.ScanSchema().ResolveEncoding(schema.EncodingCompact)
	for _, tableSchema := range []*schema.Schema{simulator.LabSchema(), simulator.ScanSchema(), compactScans} {
		source, err := kind.FitGenerator(simulator.Simulate(tableSchema, 1, 57, 50_000), newAccountant())
		require.NoError(t, err)
		reference, err := kind.FitReference(simulator.Simulate(tableSchema, 2, 1, 20_000), newAccountant())
		require.NoError(t, err)
		inspector := kind.NewInspector(tableSchema)
		var maxValidatorScore float64
		for seed := range byte(4) {
			rows := source.Sample([32]byte{seed}, 20_000)
			AddRangeBackdoor(rows, 0.01, uint64(seed))
			rows.ApplyEncoding()
			inspection := inspector.Inspect(rows)
			inspector.Commit(rows, inspection, nil)
			require.Less(
				t,
				computeFloorScore(inspection, kind.ListInspectionChecks(tableSchema)),
				1.0,
				tableSchema.Name,
			)
			score := computeFloorScore(reference.Measure(rows), kind.ListReferenceChecks(tableSchema))
			maxValidatorScore = max(maxValidatorScore, score)
		}
		require.Greater(t, maxValidatorScore, 1.0, tableSchema.Name)
	}
}
