// Package cli holds the conventions that the cirrus and cirrus-bench commands share.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Exit statuses.
const (
	exitFailure = 1
	exitUsage   = 2
)

type usageError struct{ error }

// NewUsageError returns an error that makes the program exit with status 2.
func NewUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// Execute runs root with a context that SIGINT and SIGTERM cancel, and returns the exit status.
func Execute(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// A second signal terminates a command that does not observe its context.
	context.AfterFunc(ctx, stop)

	addGlobalFlags(root)
	hasStarted := false
	prepareCommands(root, &hasStarted)
	root.SilenceErrors = true
	root.SilenceUsage = true
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	root.PrintErrf("%s: %v\n", root.Name(), err)
	if hasStarted && !errors.As(err, new(usageError)) {
		return exitFailure
	}
	root.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
	return exitUsage
}

// prepareCommands records in hasStarted whether a RunE was reached, because every error that
// cobra returns before then is a usage error.
func prepareCommands(command *cobra.Command, hasStarted *bool) {
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.Flags().VisitAll(makeIntegerFlagDecimal)
	command.PersistentFlags().VisitAll(makeIntegerFlagDecimal)
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if run == nil {
			return errors.Join(command.Help(), NewUsageError("a subcommand is required"))
		}
		*hasStarted = true
		return runWithCPUProfile(func() error { return run(command, arguments) })
	}
	for _, child := range command.Commands() {
		prepareCommands(child, hasStarted)
	}
}

// RestoreSignals makes SIGINT and SIGTERM terminate the process at once. It is the PreRun of a
// command that computes without observing its context.
func RestoreSignals(*cobra.Command, []string) { signal.Reset(os.Interrupt, syscall.SIGTERM) }

// RequireFlags marks the named flags of command as required.
func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
