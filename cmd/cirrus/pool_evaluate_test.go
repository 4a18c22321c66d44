package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/reader/learner"
)

func TestDescribeComparisonFollowsTheIntervals(t *testing.T) {
	newEstimate := func(gain float64) learner.Estimate {
		return learner.Estimate{Value: gain, Low: gain - 0.005, High: gain + 0.005}
	}
	for _, test := range []struct {
		syntheticGain, combinedGain float64
		expected                    string
	}{
		{0.02, 0.01, "the view alone"},
		{0.01, 0.02, "together with the view"},
		{-0.03, 0.01, "together with the view"},
		{-0.03, 0.002, "no measurable difference"},
		{-0.03, -0.01, "does not help"},
	} {
		comparison := &learner.Comparison{
			Synthetic: learner.Metrics{AUC: 0.8 + test.syntheticGain}, SyntheticGain: newEstimate(test.syntheticGain),
			Combined: learner.Metrics{AUC: 0.8 + test.combinedGain}, CombinedGain: newEstimate(test.combinedGain),
		}
		require.Contains(t, describeComparison(comparison), test.expected)
	}
}
