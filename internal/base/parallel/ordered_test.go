package parallel

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMapInOrderKeepsOrderAndStopsAtFirstError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const windowSize = 3
		var finishedCount atomic.Int64
		convert := func(input int) (int, error) {
			defer finishedCount.Add(1)
			time.Sleep(time.Duration(input) * time.Second)
			if input < 0 {
				return input, io.EOF
			}
			return input, nil
		}
		var outputs []int
		for output, err := range MapInOrder(slices.Values([]int{3, 2, 1, -1, 9, 9, 9, 9}), windowSize, convert) {
			require.Equal(t, output < 0, err != nil)
			outputs = append(outputs, output)
		}
		require.Equal(t, []int{3, 2, 1, -1}, outputs)
		require.EqualValues(t, len(outputs)+windowSize-1, finishedCount.Load())
	})
}
