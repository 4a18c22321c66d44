package softlabel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBinaryProbabilitiesEqualTheGeneralSoftmax(t *testing.T) {
	for difference := int32(-2 * maxLogitGap); difference <= 2*maxLogitGap; difference++ {
		logits, weights := []int32{77, 77 + difference}, make([]uint32, 2)
		sum := float64(exponentiate(weights, logits))
		expected := []float32{float32(float64(weights[0]) / sum), float32(float64(weights[1]) / sum)}
		require.Equal(t, expected, ComputeProbabilities(logits, 2))
	}
}
