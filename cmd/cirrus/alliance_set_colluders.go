package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAllianceSetColludersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set-colluders",
		Short:   "Change how many dishonest sites panels and thresholds withstand",
		Example: "  cirrus alliance set-colluders --profile operator --count 8",
	}
	var request protocol.Tolerance
	command.Flags().IntVar(
		&request.ColluderCount,
		"count",
		0,
		"tolerated dishonest sites; at least a tenth of the active sites",
	)
	cli.RequireFlags(command, "count")
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		if _, err := rpc.CallLeader(command.Context(), operator, protocol.SetColluderCount, request); err != nil {
			return err
		}
		directory, err := operator.GetDirectory(command.Context(), 0)
		if err != nil {
			return err
		}
		return cli.PrintReport(command, request, func(text *cli.Text) {
			text.AddLine("New releases tolerate %d colluding sites.", request.ColluderCount)
			for _, table := range directory.Tables {
				if !table.MemberSet.IsOpen() {
					text.AddLine("Table %s keeps its own count of %d; 'cirrus alliance set-table' changes it.",
						table.Name, table.MemberSet.ColluderCount)
				}
			}
		})
	})
	return command
}
