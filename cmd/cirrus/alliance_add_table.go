package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func init() {
	command := &cobra.Command{
		Use:     "add-table",
		Short:   "Register a public table schema",
		Example: "  cirrus alliance add-table --profile operator --schema labs.yaml",
	}
	schemaPath := command.Flags().String("schema", "", "schema file, YAML or JSON")
	cli.RequireFlags(command, "schema")
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		tableSchema, err := schema.Load(*schemaPath)
		if err != nil {
			return err
		}
		request := protocol.AddTableRequest{Schema: tableSchema.Document()}
		if _, err := rpc.CallLeader(command.Context(), operator, protocol.AddTable, request); err != nil {
			return err
		}
		return cli.PrintLine(command, "Table %s is registered.", tableSchema.Name)
	})
	allianceCommand.AddCommand(command)
}
