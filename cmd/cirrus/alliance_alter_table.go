package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAllianceAlterTableCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "alter-table",
		Short: "Add columns, category values, outcomes or constraints to a table",
		Long: "Register a table's whole new schema as its next revision. Any change but an addition is refused,\n" +
			"and a repeat changes nothing. Each site keeps its revision until it trains with --accept-revision.",
		Example: "  cirrus alliance alter-table --profile operator --schema labs.yaml",
	}
	schemaPath := command.Flags().String("schema", "", "the whole new schema file, YAML or JSON")
	cli.RequireFlags(command, "schema")
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		tableSchema, err := kind.LoadSchema(*schemaPath)
		if err != nil {
			return err
		}
		request := protocol.AlterTableRequest{Schema: tableSchema.Document()}
		alteration, err := rpc.CallLeader(command.Context(), operator, protocol.AlterTable, request)
		if err != nil {
			return err
		}
		return cli.PrintReport(command, alteration, func(text *cli.Text) {
			text.AddLine("The schema is revision %d of table %s.", alteration.Revision, alteration.Table)
			if alteration.Revision > 1 {
				text.AddLine("A site moves to it with 'cirrus site train --accept-revision %d'; "+
					"'cirrus alliance status' shows how many have.", alteration.Revision)
			}
		})
	})
	return command
}
