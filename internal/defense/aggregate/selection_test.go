package aggregate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/budget"
)

func TestSelectGeneratorsKeepsTheNewestAndTheCostliest(t *testing.T) {
	var costs []budget.Budget
	for _, microEpsilon := range []int64{5, 1, 5, 9, 5, 1, 1, 1} {
		costs = append(costs, budget.Budget{MicroEpsilon: microEpsilon})
	}
	require.Equal(t, []int{0, 2, 3, 5, 6, 7}, SelectGenerators(costs))
	require.Equal(t, []int{0, 1, 2, 3}, SelectGenerators(costs[:4]))
	require.Empty(t, SelectGenerators(nil))
}
