package main

import (
	"io"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func init() {
	command := &cobra.Command{
		Use:     "export",
		Short:   "Download the signed audit trail",
		Example: "  cirrus audit export --profile auditor --output ledger.jsonl",
	}
	outputPath := command.Flags().String("output", "", "JSON Lines file to write")
	cli.RequireFlags(command, "output")
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, auditor *rpc.Client) error {
		var head audit.Head
		progress := cli.StartProgress("exporting", -1)
		err := durable.WriteStream(*outputPath, func(output io.Writer) (err error) {
			head, err = audit.Export(command.Context(), auditor, io.MultiWriter(output, progress))
			return err
		})
		if progress.Finish(); err != nil {
			return err
		}
		return cli.PrintReport(command, head, func(text *cli.Text) {
			text.AddLine("Wrote %d events, up to pool version %d, to %s. Check them with 'cirrus audit verify'.", head.EventCount, head.Version, *outputPath)
		})
	})
	auditCommand.AddCommand(command)
}
