// Package gclimit bounds the garbage of a process whose live heap is mostly caches. A fixed GOGC would multiply those,
// and a fixed GOMEMLIMIT would collect without pause once they outgrow it.
package gclimit

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// Limits describes how much the heap may grow between two collections.
type Limits struct {
	// MaxGrowthBytes applies unless it is outside MinPercent to MaxPercent of the live heap and the stacks.
	MaxGrowthBytes         uint64
	MinPercent, MaxPercent int
}

// Coordinator suits a heap of 20 MiB with a few sites, and of 800 MiB with 2,000. Each collection scans the stacks of
// all connections, so they must stay rare. See journal/coordinator-memory.md.
var Coordinator = Limits{MaxGrowthBytes: 640 << 20, MinPercent: 50, MaxPercent: 300}

func (l Limits) computePercent(liveBytes uint64) int {
	return max(l.MinPercent, int(min(uint64(l.MaxPercent), 100*l.MaxGrowthBytes/max(1, liveBytes))))
}

// Apply sets the collector's percentage now and after each collection, unless the environment has GOGC.
func (l Limits) Apply() {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/gc/scan/stack:bytes"},
		{Name: "/gc/gogc:percent"},
	}
	metrics.Read(samples)
	// A change stops the world.
	if percent := l.computePercent(
		samples[0].Value.Uint64() + samples[1].Value.Uint64(),
	); uint64(
		percent,
	) != samples[2].Value.Uint64() {
		debug.SetGCPercent(percent)
	}
	// An object with a pointer shares its slot with no other, so the next collection frees it.
	runtime.AddCleanup(new(*byte), Limits.Apply, l)
}
