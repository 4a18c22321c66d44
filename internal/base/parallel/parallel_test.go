package parallel

import (
	"testing"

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
