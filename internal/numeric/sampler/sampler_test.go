package sampler

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"
	"gonum.org/v1/gonum/stat/distuv"
)

func buildNetwork() Network {
	network := Network{{ValueCount: 3, Width: 3}, {Parents: []int{0}, ValueCount: 256, Width: 3}}
	network[0].AppendContext([]byte{0, 1, 2}, []float64{5, 3, 2})
	network[1].AppendContext([]byte{255}, []float64{1})
	network[1].AppendContext([]byte{7, 8, 9}, []float64{1, 0, 9})
	network[1].AppendContext([]byte{1, 200}, []float64{0, math.NaN()})
	return network
}

func sampleColumns(network Network, seed byte, rowCount int) [][]byte {
	outputs := [][]byte{make([]byte, rowCount), make([]byte, rowCount)}
	network.Sample([32]byte{seed}, []int{0, len(network) - 1}, outputs)
	return outputs
}

// The lags pair rows of different streams, of one stream, and of successive blocks.
func TestRowsAreIndependentDrawsOfTheNetwork(t *testing.T) {
	probabilities := map[[2]byte]float64{{0, 255}: 0.5, {1, 7}: 0.03, {1, 9}: 0.27, {2, 1}: 0.1, {2, 200}: 0.1}
	const rowCount = 20 * blockRowCount
	columns := sampleColumns(buildNetwork(), 1, rowCount)
	for _, lag := range []int{1, laneCount, blockRowCount} {
		pairCounts := map[[2][2]byte]float64{}
		for row := range rowCount {
			if row/lag%2 == 0 {
				pairCounts[[2][2]byte{{columns[0][row], columns[1][row]}, {columns[0][row+lag], columns[1][row+lag]}}]++
			}
		}
		var counts, expected []float64
		for first, firstProbability := range probabilities {
			for second, secondProbability := range probabilities {
				counts = append(counts, pairCounts[[2][2]byte{first, second}])
				expected = append(expected, firstProbability*secondProbability*rowCount/2)
			}
		}
		require.Len(t, pairCounts, len(expected), "a row has probability zero")
		require.Less(t, stat.ChiSquare(counts, expected), distuv.ChiSquared{K: 24}.Quantile(1-1e-6), "lag %d", lag)
	}
}

func TestEveryKernelMatchesPortableKernel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var network Network
	for index, valueCount := range []int{256, 1, 3, 17, 2, 9, 255} {
		variable := Variable{ValueCount: valueCount, Width: valueCount}
		contextCount := 1
		for parent := max(0, index-3); parent < index; parent++ {
			variable.Parents = append(variable.Parents, parent)
			contextCount = contextCount * network[parent].ValueCount
		}
		values := make([]byte, valueCount)
		weights := make([]float64, valueCount)
		for range contextCount {
			for value := range values {
				values[value], weights[value] = byte(value), random.ExpFloat64()
			}
			variable.AppendContext(values, weights)
		}
		network = append(network, variable)
	}
	require.NoError(t, network.Validate())
	fastestDraw := drawValues
	fastestCombination := combineParents
	for _, rowCount := range []int{0, 1, 9, 64, 129, 300, blockRowCount + 3} {
		drawValues = drawValuesPortable
		combineParents = nil
		expected := sampleColumns(network, 2, rowCount)
		drawValues = fastestDraw
		combineParents = fastestCombination
		require.Equal(t, expected, sampleColumns(network, 2, rowCount))
	}
}

func TestValidateRefusesOutOfBoundsNetworks(t *testing.T) {
	for name, corrupt := range map[string]func(Network){
		"later parent":    func(n Network) { n[1].Parents[0] = 1 },
		"negative parent": func(n Network) { n[1].Parents[0] = -1 },
		"short table":     func(n Network) { n[1].Table = n[1].Table[entrySize:] },
		"large alias":     func(n Network) { n[0].Table[1] = 3 },
		"zero width":      func(n Network) { n[0].Width, n[0].Table = 0, nil },
	} {
		network := buildNetwork()
		require.NoError(t, network.Validate())
		corrupt(network)
		require.Error(t, network.Validate(), name)
	}
}
