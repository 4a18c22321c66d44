package scan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/defense/aggregate"
)

func TestOldGeneratorsFadeWithTheEpsilonOfTheirRefreshes(t *testing.T) {
	computeOldShare := func(epsilons ...float64) (share float64) {
		var publisher aggregate.Publisher
		for index, epsilon := range epsilons {
			publisher.Generators = append(
				publisher.Generators,
				aggregate.Generator{ID: [32]byte{byte(index)}, Epsilon: epsilon},
			)
		}
		for _, generator := range publisher.Generators[:len(epsilons)-3] {
			share += computeShare(publisher, generator)
		}
		return share
	}
	require.InDelta(t, 0.06, computeOldShare(1, 1, 1, 1, 1, 1), 0.001)
	require.InDelta(t, 0.83, computeOldShare(1, 0.1, 0.1, 0.1), 0.001)
}
