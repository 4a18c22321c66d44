package sampler

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSumVariableAddsSummandsAndSaturates(t *testing.T) {
	sum := Variable{Parents: []int{0, 0, 0, 0, 0}, ValueCount: 8}
	for range sum.Parents {
		sum.Summands = append(sum.Summands, []int16{-SumUnit, SumUnit * 3 / 4, 3 * SumUnit})
	}
	network := append(buildNetwork(), sum)
	require.NoError(t, network.Validate())
	columns := sampleColumns(network, 1, blockRowCount+sumChunkSize+1)
	for row, parent := range columns[0] {
		require.Equal(t, []byte{0, 3, 7}[parent], columns[1][row])
	}

	network[2].Summands = sum.Summands[1:]
	require.ErrorContains(t, network.Validate(), "summands for 4")
}
