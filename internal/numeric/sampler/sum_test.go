package sampler

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// Sums that share a word, or depend on each other, must equal sums that are computed one at a time.
func TestSumVariablesAddSummandsAndSaturate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	requireExactSums(t, random, func() int { return 1 + random.IntN(256) })
	// A vector kernel takes the sums whose parents have few values.
	for range 20 {
		requireExactSums(t, random, func() int { return shuffleSize + random.IntN(3) })
	}
}

func requireExactSums(t *testing.T, random *rand.Rand, drawValueCount func() int) {
	network := buildNetwork()
	for index := range 12 {
		sum := Variable{ValueCount: drawValueCount()}
		var effects [][]float64
		for range 1 + random.IntN(6) {
			parent := random.IntN(2 + index/6*index)
			effect := make([]float64, network[parent].ValueCount)
			for value := range effect {
				effect[value] = random.NormFloat64() * math.Pow(10, float64(1+index%4))
			}
			sum.Parents = append(sum.Parents, parent)
			effects = append(effects, effect)
		}
		sum.SetSummands(effects, -50, 1)
		network = append(network, sum)
	}
	require.NoError(t, network.Validate())

	var variables []int
	var outputs [][]byte
	for index := range network {
		variables = append(variables, index)
		outputs = append(outputs, make([]byte, blockRowCount+sumChunkSize+1))
	}
	network.Sample([32]byte{}, variables, outputs)
	for index, variable := range network[2:] {
		expected := make([]byte, len(outputs[0]))
		for row := range expected {
			sum := 0
			for position, parent := range variable.Parents {
				sum += int(variable.Summands[position][outputs[parent][row]])
			}
			expected[row] = byte(min(max(sum, 0)/sumUnit, variable.ValueCount-1))
		}
		require.Equal(t, expected, outputs[2+index])
	}
}

func TestValidateRefusesMalformedSums(t *testing.T) {
	sum := Variable{Parents: []int{0, 0}, ValueCount: 2, Summands: [][]int16{{20_000}, {-20_000}}}
	require.ErrorContains(t, append(buildNetwork(), sum).Validate(), "sums up to 40000")
	sum.Summands = sum.Summands[1:]
	require.ErrorContains(t, append(buildNetwork(), sum).Validate(), "summands for 1")
}
