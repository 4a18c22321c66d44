package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNoAdmittedReleaseWaitsAMinuteInAnOverload(t *testing.T) {
	result := simulateLoad(overload, 1)
	require.Less(t, slices.Max(result.latencies), time.Minute)
	require.Less(t, result.maxPendingAge, time.Minute)
}
