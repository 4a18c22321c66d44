package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnreachedPeersDoNotShortenTheRoundTrip(t *testing.T) {
	const near, far = time.Millisecond, 80 * time.Millisecond
	require.Equal(t, far, ComputeMedianRoundTrip([]time.Duration{near, near, far, far, far, 0, 0, 0}))
	require.Equal(t, near, ComputeMedianRoundTrip([]time.Duration{near, near, near, far}))
	require.Zero(t, ComputeMedianRoundTrip([]time.Duration{0, 0}))
	require.Zero(t, ComputeMedianRoundTrip(nil))
}
