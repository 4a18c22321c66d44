package parallel

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunTasksRunsEachIndexOnce(t *testing.T) {
	for _, taskCount := range []int{0, 1, 100} {
		callCounts := make([]int, taskCount)
		RunTasks(taskCount, func(index int) { callCounts[index]++ })
		for _, callCount := range callCounts {
			require.Equal(t, 1, callCount)
		}
	}
}

func TestPanicOfATaskReachesTheCaller(t *testing.T) {
	defer func() {
		err, _ := recover().(error)
		require.ErrorContains(t, err, "panicked: a defect")
	}()
	RunTasks(100, func(int) { panic("a defect") })
}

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

func TestGoNeverQueuesATaskBehindABlockedOne(t *testing.T) {
	// The later rounds reuse the workers of the first, and need more than are idle.
	for _, taskCount := range []int{10, 10, 100} {
		var started, finished sync.WaitGroup
		started.Add(taskCount)
		finished.Add(taskCount)
		for range taskCount {
			Go(func() {
				defer finished.Done()
				started.Done()
				started.Wait()
			})
		}
		finished.Wait()
	}
}
