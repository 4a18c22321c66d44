// Package experiment alternates settings within one run, and logs counters every second. It is not for releases.
package experiment

import (
	"fmt"
	"maps"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	settings atomic.Pointer[map[string]float64]
	mutex    sync.Mutex
	sums     = map[string][2]float64{}
)

// Get returns the current value of the setting name.
func Get(name string, defaultValue float64) float64 {
	if current := settings.Load(); current != nil {
		if value, isSet := (*current)[name]; isSet {
			return value
		}
	}
	return defaultValue
}

// GetDuration is Get for a setting in milliseconds.
func GetDuration(name string, defaultValue time.Duration) time.Duration {
	return time.Duration(Get(name, float64(defaultValue)/1e6) * 1e6)
}

// Record adds a sample to the counter name.
func Record(name string, value float64) {
	mutex.Lock()
	defer mutex.Unlock()
	sums[name] = [2]float64{sums[name][0] + 1, sums[name][1] + value}
}

// RecordSince records the milliseconds since startTime.
func RecordSince(name string, startTime time.Time) { Record(name, time.Since(startTime).Seconds()*1e3) }

// Run follows CIRRUS_EXPERIMENT, which is "SLOT_SECONDS;a=1,b=2;a=3;...", from the load's start.
func Run(getStartTime func() time.Time) {
	slots := strings.Split(os.Getenv("CIRRUS_EXPERIMENT"), ";")
	slotSeconds, _ := strconv.ParseFloat(slots[0], 64)
	for {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		elapsed := time.Since(getStartTime()).Seconds()
		current := map[string]float64{}
		if len(slots) > 1 && elapsed >= -0.5 {
			for pair := range strings.SplitSeq(slots[1+int((elapsed+0.5)/slotSeconds)%(len(slots)-1)], ",") {
				name, text, _ := strings.Cut(pair, "=")
				current[name], _ = strconv.ParseFloat(text, 64)
			}
		}
		settings.Store(&current)
		mutex.Lock()
		recorded := maps.Clone(sums)
		clear(sums)
		mutex.Unlock()
		line := fmt.Sprintf("EXPERIMENT %.1f", elapsed)
		for name, sum := range recorded {
			line += fmt.Sprintf(" %s=%g/%.6g", name, sum[0], sum[1])
		}
		if elapsed > 0 && elapsed < 300 {
			fmt.Fprintln(os.Stderr, line)
		}
	}
}
