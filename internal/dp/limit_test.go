package dp

import (
	"math"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
)

func TestExceedsLimitHasLogisticProbabilities(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	const limit, drawCount = 300, 20_000
	for _, count := range []int{0, 280, 299, 300, 310, 600} {
		trueCount := 0.0
		for range drawCount {
			if ExceedsLimit(count, limit) {
				trueCount++
			}
		}
		expected := 1 / (1 + math.Exp(float64(limit-count)/10))
		require.InDelta(t, expected, trueCount/drawCount, 5*math.Sqrt(expected*(1-expected)/drawCount), "count %d", count)
	}
}
