// Package cli holds the conventions that the cirrus and cirrus-bench commands share.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"text/tabwriter"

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
	root.SilenceErrors, root.SilenceUsage = true, true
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

// AddJSONFlag adds the --json flag that PrintReport reads.
func AddJSONFlag(command *cobra.Command) {
	command.Flags().Bool("json", false, "print the result as JSON")
}

// Text accumulates the human-readable form of a report. Tabs separate aligned columns.
type Text struct{ builder strings.Builder }

// AddLine appends one formatted line.
func (t *Text) AddLine(format string, arguments ...any) {
	fmt.Fprintf(&t.builder, format+"\n", arguments...)
}

// PrintReport prints report as JSON if --json is set, and otherwise the output of formatText.
func PrintReport(command *cobra.Command, report any, formatText func(*Text)) error {
	if isJSON, _ := command.Flags().GetBool("json"); isJSON {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(report)
	}
	var text Text
	formatText(&text)
	writer := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	_, err := io.WriteString(writer, text.builder.String())
	return errors.Join(err, writer.Flush())
}

// PrintLine prints one formatted line to standard output.
func PrintLine(command *cobra.Command, format string, arguments ...any) error {
	_, err := fmt.Fprintf(command.OutOrStdout(), format+"\n", arguments...)
	return err
}
