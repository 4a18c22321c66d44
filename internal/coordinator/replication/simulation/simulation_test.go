package simulation

import (
	"flag"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/test/slowtest"
)

var (
	firstSeed     = flag.Uint64("seed", 0, "the seed of the first schedule")
	scheduleCount = flag.Uint64("schedules", 100, "the number of schedules")
	usesRegisters = flag.Bool("registers", false, "replicate a few registers instead of the ledger, which is faster")
)

// runSchedules calls run with the schedule of each seed, and returns the sums of their event counts.
func runSchedules(t *testing.T, run func(*schedule)) map[string]int {
	slowtest.SkipIfShort(t)
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // The live heap is tiny.
	newWorkload := newLedgerWorkload
	if *usesRegisters {
		newWorkload = newRegisterWorkload
	}
	var mutex sync.Mutex
	var failureCount int
	eventCounts := map[string]int{}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		group.Go(func() error {
			s := newSchedule(seed, newWorkload)
			err := catchViolation(func() { run(s) })
			mutex.Lock()
			defer mutex.Unlock()
			for event, count := range s.eventCounts {
				eventCounts[event] += count
			}
			if err != nil {
				failureCount++
				t.Logf("seed %d, %d founders, round %d: %v", seed, s.size, s.round, err)
			}
			return err
		})
	}
	err := group.Wait()
	for _, event := range slices.Sorted(maps.Keys(eventCounts)) {
		t.Logf("%10d %s", eventCounts[event], event)
	}
	require.NoError(t, err, "%d of %d schedules failed", failureCount, *scheduleCount)
	return eventCounts
}

func TestSchedules(t *testing.T) {
	eventCounts := runSchedules(t, (*schedule).runToConvergence)
	if *scheduleCount >= 100 {
		require.Subset(t, slices.Collect(maps.Keys(eventCounts)), []string{
			"failed write landed",
			"unsynced writes lost",
			"old or empty disk",
			"power loss on every host",
			"linearizable read",
			"snapshot installed",
			"write failure during snapshot installation",
			"member added",
			"storage nodes changed",
			"old or empty archive",
			"archive adopted",
			"frame relayed",
			"log moved aside",
			"nodes declared lost",
			"member removed",
		})
	}
}

func TestSchedulesWithDestroyedHosts(t *testing.T) {
	eventCounts := runSchedules(t, (*schedule).runWithDestroyedZone)
	require.True(t, *scheduleCount < 100 || eventCounts["nodes declared lost"] > 0)
}

func TestSeedReproducesTheSchedule(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(8) {
		first := newSchedule(seed, newLedgerWorkload)
		second := newSchedule(seed, newLedgerWorkload)
		require.Equal(t, catchViolation(first.runToConvergence), catchViolation(second.runToConvergence))
		require.Equal(t, first.history, second.history)
		require.Equal(t, first.random.Uint64(), second.random.Uint64())
	}
}
