package traffic

import (
	"fmt"
	"os"
	"runtime"
)

// AreProcessorsSaturated reports whether the machine has about as many runnable threads as
// processors. It is false on systems other than Linux.
func AreProcessorsSaturated() bool {
	loadAverage, _ := os.ReadFile("/proc/loadavg") // An unreadable file parses as no threads.
	// The count includes the calling thread.
	return parseRunnableCount(string(loadAverage))-1 > runtime.NumCPU()*3/4
}

func parseRunnableCount(loadAverage string) (runnableCount int) {
	var average string
	_, _ = fmt.Sscanf(loadAverage, "%s %s %s %d/", &average, &average, &average, &runnableCount)
	return runnableCount
}
