package check

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func calibrateThreshold(siteCountsByValue map[float64]int) float64 {
	var sites []Statistics
	for value, siteCount := range siteCountsByValue {
		sites = append(sites, slices.Repeat([]Statistics{{value}}, siteCount)...)
	}
	return CalibrateThresholds([]Check{{Floor: 1, Factor: 2}}, sites, 6)[0]
}

func TestThresholdFollowsHonestSites(t *testing.T) {
	require.Equal(t, 1.0, calibrateThreshold(map[float64]int{50: 12}), "too few sites")
	require.Equal(t, 100.0, calibrateThreshold(map[float64]int{50: 7, 0: 6}))
	require.Equal(t, 180.0, calibrateThreshold(map[float64]int{50: 50, 90: 10}))
	require.Equal(t, 1.0, calibrateThreshold(map[float64]int{0.1: 54, MaxStatistic: 6}))
}

func TestColludersAndOneFaultySiteCannotDisableACheck(t *testing.T) {
	require.Equal(t, 2.0, calibrateThreshold(map[float64]int{0.1: 53, 1000: 1, MaxStatistic: 6}))
}
