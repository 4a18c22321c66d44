package main

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func listCommands(root *cobra.Command) []*cobra.Command {
	commands := []*cobra.Command{root}
	for _, child := range root.Commands() {
		commands = append(commands, listCommands(child)...)
	}
	return commands
}

func TestEveryCommandHasAnExampleThatParses(t *testing.T) {
	for _, command := range listCommands(newRootCommand()) {
		require.NotEmpty(t, command.Short, command.CommandPath())
		require.Contains(t, command.Example, command.CommandPath())
		for line := range strings.Lines(strings.ReplaceAll(command.Example, "\\\n", "")) {
			target, arguments, err := command.Root().Find(strings.Fields(line)[1:])
			require.NoError(t, err, line)
			require.NoError(t, target.ParseFlags(arguments), line)
			require.NoError(t, target.ValidateRequiredFlags(), line)
		}
	}
}

func TestReportsTakeJSON(t *testing.T) {
	reports := []string{
		"status",
		"budget",
		"check",
		"score",
		"train",
		"publish",
		"versions",
		"show",
		"pull",
		"evaluate",
		"urls",
		"export",
		"verify",
		"report",
	}
	for _, command := range listCommands(newRootCommand()) {
		if slices.Contains(reports, command.Name()) {
			require.NotNil(t, command.Flag("json"), command.CommandPath())
		}
	}
}

func TestRetryOverloaded(t *testing.T) {
	const refusalCount = 5
	for name, test := range map[string]struct {
		refusal              error
		timeout              time.Duration
		expectedAttemptCount int
	}{
		"overload":   {protocol.NewOverloadError(time.Second, "busy"), time.Minute, refusalCount + 1},
		"deadline":   {protocol.NewOverloadError(time.Second, "busy"), 2500 * time.Millisecond, 3},
		"rate limit": {protocol.NewOverloadError(time.Minute, "limited"), time.Hour, 1},
		"quota":      {protocol.NewError(protocol.CodeOverQuota, "full"), time.Hour, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			attemptCount := 0
			_, err := retryOverloaded(t.Context(), time.Now().Add(test.timeout), func() (int, error) {
				attemptCount++
				if attemptCount <= refusalCount {
					return 0, test.refusal
				}
				return 0, nil
			})
			require.Equal(t, test.expectedAttemptCount, attemptCount, name)
			require.Equal(t, attemptCount > refusalCount, err == nil, name)
		})
	}
}
