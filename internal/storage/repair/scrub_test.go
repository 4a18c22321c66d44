package repair

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestScrubOfALargeDiskMeetsItsDeadlineUnderLoad(t *testing.T) {
	const storedBytes = 15 << 40
	require.LessOrEqual(t, storedBytes/float64(computeScrubRate(storedBytes, true)), scrubDeadline.Seconds()/2+1)
	require.Equal(t, rate.Limit(16<<20), computeScrubRate(1<<30, true))
}
