package main

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/reader/learner"
)

func TestEvaluationJudgesTheViewAndTheCombinationSeparately(t *testing.T) {
	newEstimate := func(gain float64) learner.Estimate {
		return learner.Estimate{Value: gain, Low: gain - 0.005, High: gain + 0.005}
	}
	for _, test := range []struct {
		syntheticGain, combinedGain float64
		view, combination           string
	}{
		{0.02, 0.01, "is better than your rows alone, by 0.020 AUC", "is better"},
		{-0.08, 0.002, "is worse than your rows alone, by 0.080 AUC", "cannot be told apart"},
		{0.001, -0.01, "cannot be told apart", "is worse"},
	} {
		report := evaluationReport{Comparison: &learner.Comparison{
			SyntheticGain: newEstimate(test.syntheticGain), CombinedGain: newEstimate(test.combinedGain),
		}}
		var output strings.Builder
		command := new(cobra.Command)
		command.SetOut(&output)
		require.NoError(t, cli.PrintReport(command, report, report.formatText))
		require.Contains(t, output.String(), "The view alone "+test.view)
		require.Contains(t, output.String(), "The view together with your rows "+test.combination)
	}
}

func TestEmptySiteFlagIsRefused(t *testing.T) {
	command := newPoolPullCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs([]string{
		"--profile", t.TempDir(), "--output", t.TempDir(), "--table", "labs", "--view", "published", "--site", "",
	})
	require.ErrorContains(t, command.Execute(), "--site is empty")
}
