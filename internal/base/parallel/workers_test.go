package parallel

import (
	"sync"
	"testing"
)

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
