package admission

import (
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// The ratios are of the time that threads wait for a processor to the time that they run. On a machine that 75
	// processes shared, that was 1 to 2 at two thirds of the capacity, and 4.5 to 7 in an overload.
	minContendedRatio, maxContendedRatio = 3, 4.5
	contentionInterval                   = 500 * time.Millisecond
)

// ContentionMeter reports whether this process competes with others for processors. It is safe for concurrent use.
type ContentionMeter struct {
	mutex            sync.Mutex
	updateTime       time.Time
	running, waiting int64
	contention       float64
}

// GetContention returns a value from 0 to 1, for the time since the last measurement. Without Linux's scheduler
// statistics it is 0.
func (m *ContentionMeter) GetContention() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.updateTime) >= contentionInterval {
		threads, _ := procfs.AllThreads(os.Getpid())
		var running, waiting int64
		for _, thread := range threads {
			statistics, _ := thread.Schedstat() // A thread may have ended.
			running += int64(statistics.RunningNanoseconds)
			waiting += int64(statistics.WaitingNanoseconds)
		}
		m.recordTotals(running, waiting)
	}
	return m.contention
}

func (m *ContentionMeter) recordTotals(running, waiting int64) {
	if running > m.running {
		ratio := float64(waiting-m.waiting) / float64(running-m.running)
		m.contention = computeRamp(ratio, minContendedRatio, maxContendedRatio)
	}
	m.updateTime, m.running, m.waiting = time.Now(), running, waiting
}
