package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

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
