package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/kv/pebblekv"
)

// makeInterruptible lets a signal end command while its database waits for disk space.
func makeInterruptible(command *cobra.Command) *cobra.Command {
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return pebblekv.RunInterruptibly(command.Context(), func() error { return run(command, arguments) })
	}
	return command
}
