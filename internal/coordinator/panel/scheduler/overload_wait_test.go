package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// Each pending release of a site defers its next one by priorityStep, without a limit.
func TestNoAdmittedReleaseWaitsAMinuteInAnOverload(t *testing.T) {
	maxLatency := slices.Max(simulateLoad(overload, 1).latencies)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Less(t, maxLatency, time.Minute) })
}
