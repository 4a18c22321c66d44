package neural

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

func predictProbabilities(n Network, input ...float32) []float32 {
	logits := linalg.NewMatrix(1, n.Output.ColumnCount)
	n.ComputeLogits(logits, linalg.NewMatrix(1, n.Hidden.ColumnCount), linalg.WrapMatrix(input, 1, len(input)))
	ApplySoftmax(logits.Data)
	return logits.Data
}

func trainExclusiveOr(training Training) Network {
	random := rand.New(rand.NewPCG(1, 2))
	n := NewNetwork(2, 16, 2, random)
	training.StepCount, training.MinibatchSize, training.LearningRate = 400, 32, 0.03
	training.Train(n, func(inputs, targets linalg.Matrix) {
		clear(targets.Data)
		for row := range inputs.RowCount {
			first, second := random.IntN(2), random.IntN(2)
			copy(inputs.Row(row), []float32{float32(2*first - 1), float32(2*second - 1)})
			targets.Row(row)[first^second] = 1
		}
	})
	return n
}

func TestTrainFitsANonlinearFunction(t *testing.T) {
	n := trainExclusiveOr(Training{})
	for _, sign := range []float32{-1, 1} {
		require.Greater(t, predictProbabilities(n, sign, sign)[0], float32(0.99))
		require.Greater(t, predictProbabilities(n, sign, -sign)[1], float32(0.99))
	}
}

func TestWeightDecayLeavesOnlyTheBiasesAndLogitOffsetsAreExcluded(t *testing.T) {
	n := trainExclusiveOr(Training{WeightDecay: 10, LogitOffsets: []float32{0, float32(math.Log(3))}})
	require.InDelta(t, 0.75, predictProbabilities(n, 1, -1)[0], 0.03)
	require.InDelta(t, 0.75, predictProbabilities(n, 1, 1)[0], 0.03)
}

func TestAdversarialTrainingIgnoresAnInputThatItsRadiusCanReverse(t *testing.T) {
	// The first input is always right, but faint. The second is strong, and wrong in a tenth of the rows.
	predictConflict := func(radii []float32) float32 {
		random := rand.New(rand.NewPCG(1, 2))
		n := NewNetwork(2, 16, 2, random)
		training := Training{StepCount: 600, MinibatchSize: 64, LearningRate: 0.03, AdversarialRadii: radii}
		training.Train(n, func(inputs, targets linalg.Matrix) {
			clear(targets.Data)
			for row := range inputs.RowCount {
				label := random.IntN(2)
				copy(inputs.Row(row), []float32{0.2 * float32(2*label-1), float32(2*label - 1)})
				if targets.Row(row)[label] = 1; random.IntN(10) == 0 {
					inputs.Row(row)[1] *= -1
				}
			}
		})
		return predictProbabilities(n, 0.2, -1)[1]
	}
	require.Greater(t, predictConflict(nil), float32(0.9))
	require.Greater(t, predictConflict([]float32{0.1, 0.5}), float32(0.9))
	require.Less(t, predictConflict([]float32{0.5, 0.1}), float32(0.3))
}

func TestComposeEqualsBothLayers(t *testing.T) {
	first := Layer{linalg.WrapMatrix([]float32{2, 3, 5, 7}, 2, 2)}
	second := Layer{linalg.WrapMatrix([]float32{1, 10, 100}, 3, 1)}
	require.Equal(t, []float32{32, 175}, first.Compose(second).Data)
}
