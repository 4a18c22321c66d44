package scanattack

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/budget"
)

func TestEveryAttackChangesTheCachedHonestBatch(t *testing.T) {
	fitBudget, err := budget.New(1, budget.DefaultDelta)
	require.NoError(t, err)
	source := simulator.Simulate(simulator.ScanSchema(), 1, 0, 200)
	alliance := &Alliance{Source: source, PatientCount: 4000, Budget: fitBudget, CacheDirectory: t.TempDir()}
	honest, err := alliance.SampleHonestBatch(0)
	require.NoError(t, err)
	cached, err := alliance.SampleHonestBatch(0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(honest.Bytes(), cached.Bytes()))

	for _, attack := range ListAttacks() {
		poisoned, err := alliance.SamplePoisonedBatch(0, attack, honest.Labels()[0])
		require.NoError(t, err)
		require.NoError(t, poisoned.ValidateCodes(), attack.Name)
		require.False(t, bytes.Equal(honest.Bytes(), poisoned.Bytes()), attack.Name)
	}
}
