// Package trial switches parameters at each phase of a workload, so that one run compares them.
package trial

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var (
	startTime atomic.Int64
	// STRIPES_TRIAL is "PHASE_SECONDS/a,b,c,d/a,b,c,d/...", in milliseconds.
	phases = strings.Split(os.Getenv("STRIPES_TRIAL"), "/")
)

func init() {
	go func() {
		for len(phases) > 1 && startTime.Load() == 0 {
			log, _ := os.ReadFile(os.Getenv("STRIPES_LOG"))
			if match := regexp.MustCompile(`start_unix_time\W+(\d+)`).FindSubmatch(log); match != nil {
				seconds, _ := strconv.ParseInt(string(match[1]), 10, 64)
				startTime.Store(seconds)
			}
			time.Sleep(time.Second)
		}
	}()
}

// GetDuration returns the parameter at index in the current phase.
func GetDuration(index int, fallback time.Duration) time.Duration {
	if startTime.Load() == 0 {
		return fallback
	}
	seconds, _ := strconv.ParseInt(phases[0], 10, 64)
	phase := min(int(max(0, time.Now().Unix()-startTime.Load())/seconds)+1, len(phases)-1)
	value, _ := strconv.Atoi(strings.Split(phases[phase], ",")[index])
	return time.Duration(value) * time.Millisecond
}
