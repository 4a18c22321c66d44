package main

import (
	"io"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAuditExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "export",
		Short:   "Download the signed audit trail, or its new events",
		Example: "  cirrus audit export --profile auditor --dir trail",
	}
	directory := command.Flags().String("dir", "", "directory that gets one more part, with the events that it lacks")
	outputPath := command.Flags().String("output", "", "JSON Lines file to write the whole trail to")
	command.MarkFlagsOneRequired("dir", "output")
	command.MarkFlagsMutuallyExclusive("dir", "output")
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, auditor *rpc.Client) error {
		openTrail := func() (audit.Trail, error) { return audit.OpenTrail(command.Context(), auditor) }
		result, err := writeTrail(openTrail, *directory, *outputPath)
		if err != nil {
			return err
		}
		return cli.PrintReport(command, result, func(text *cli.Text) {
			if result.Path == "" {
				text.AddLine("%s already has all %d events.", *directory, result.EventCount)
				return
			}
			text.AddLine("Wrote %d events, up to pool version %d, to %s. Check them with 'cirrus audit verify'.",
				result.EventCount-result.FirstIndex, result.Version, result.Path)
		})
	})
	return command
}

func writeTrail(openTrail func() (audit.Trail, error), directory, outputPath string) (audit.ExportResult, error) {
	progress := cli.StartProgress("exporting", -1)
	defer progress.Finish()
	if directory != "" {
		return audit.WritePart(directory, openTrail, progress)
	}
	result := audit.ExportResult{Path: outputPath}
	trail, err := openTrail()
	if err != nil {
		return result, err
	}
	err = writeOutputFile(outputPath, func(output io.Writer) (err error) {
		result.Head, err = trail.WriteExport(io.MultiWriter(output, progress))
		return err
	})
	return result, err
}
