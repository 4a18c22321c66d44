package main

import (
	"context"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAllianceAddTableCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add-table",
		Short:   "Register a public table schema, for all sites or for listed members",
		Example: "  cirrus alliance add-table --profile operator --schema labs.yaml",
	}
	schemaPath := command.Flags().String("schema", "", "schema file, YAML or JSON")
	var memberSet protocol.MemberSet
	addMemberSetFlags(command, &memberSet.Members, &memberSet.ColluderCount)
	cli.RequireFlags(command, "schema")
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		if err := validateMemberSetFlags(command, memberSet.Members, memberSet.ColluderCount); err != nil {
			return err
		}
		if memberSet.IsOpen() && memberSet.ColluderCount != 0 {
			return cli.NewUsageError("--colluders needs --members; a table of all sites has the alliance's count")
		}
		tableSchema, err := kind.LoadSchema(*schemaPath)
		if err != nil {
			return err
		}
		request := protocol.AddTableRequest{Schema: tableSchema.Document(), MemberSet: memberSet}
		membership, err := addTable(command.Context(), operator, tableSchema.Name, request)
		if err != nil {
			return err
		}
		return cli.PrintReport(command, membership, func(text *cli.Text) {
			text.AddLine("Table %s is registered.", tableSchema.Name)
			formatMembership(text, tableSchema.Name, membership)
		})
	})
	return command
}

func addTable(
	ctx context.Context, operator *rpc.Client, name string, request protocol.AddTableRequest,
) (membership protocol.TableMembership, _ error) {
	if _, err := rpc.CallLeader(ctx, operator, protocol.AddTable, request); err != nil {
		return membership, err
	}
	directory, err := operator.GetDirectory(ctx, 0)
	if err != nil {
		return membership, err
	}
	table, err := directory.FindTable(name)
	if err != nil {
		return membership, err
	}
	return directory.GetMembership(table), nil
}
