package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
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
