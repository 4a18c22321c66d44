package filestore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASlowMajorityDelaysSuspicion(t *testing.T) {
	const fast, slow = time.Millisecond, 500 * time.Millisecond
	require.Equal(t, minSuspicionDelay, computeSuspicionDelay([]time.Duration{0, slow, fast, heartbeatTimeout, fast}))
	require.Equal(t, 4*time.Second, computeSuspicionDelay([]time.Duration{0, slow, fast, heartbeatTimeout, slow}))
}
