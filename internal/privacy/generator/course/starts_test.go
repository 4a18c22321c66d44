package course

import (
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/privacy/dp"
)

func TestStartSharesKeepTheTimesThatTheStaticGeneratorFound(t *testing.T) {
	const patientCount = 20_000
	cryptotest.SetGlobalRandom(t, 1)
	cost, err := budget.New(1, budget.DefaultDelta)
	require.NoError(t, err)
	accountant, err := dp.NewAccountant(cost)
	require.NoError(t, err)
	expected, starts := make([]float64, 122), make([]byte, patientCount)
	for patient := range starts {
		starts[patient] = []byte{0, 0, 0, 7, 28}[patient%5]
		expected[starts[patient]] += 1.0 / patientCount
	}
	actual := slices.Clone(expected)
	releaseStartShares(actual, starts, patientCount, accountant)
	require.InDeltaSlice(t, expected, actual, 0.01)
}
