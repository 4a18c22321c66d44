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

func TestColludersAndOneFaultySiteDoNotSetTheLimitWhenATableOpens(t *testing.T) {
	sites := append(slices.Repeat([]Statistics{{0.1}}, 6), slices.Repeat([]Statistics{{1000}}, 7)...)
	checks := []Check{{Floor: 1, Factor: 2, Ceiling: 100}, {Floor: 1, Factor: 2}}
	require.Equal(t, []float64{2}, CalibrateThresholds(checks[:1], sites, 6))
	require.Equal(t, []float64{2000}, CalibrateThresholds(checks[1:], sites, 6), "the rule of old logs")
}
