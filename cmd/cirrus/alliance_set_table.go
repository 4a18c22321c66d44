package main

import (
	"strings"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAllianceSetTableCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-table",
		Short: "Change the members or the colluder count of a table",
		Long: "Change the members or the colluder count of a table. Only members charge, publish, calibrate, score\n" +
			"and vote in it. A removed member's pending releases are rejected, and the view is fitted again without\n" +
			"it. Its accepted batches stay in the published view until they are recalled.",
		Example: "  cirrus alliance set-table --profile operator --table labs --add st-marys --colluders 1",
	}
	var request protocol.TableMembershipRequest
	flags := command.Flags()
	flags.StringVar(&request.Table, "table", "", "name of the table")
	addMemberSetFlags(command, &request.Members, &request.ColluderCount)
	flags.StringSliceVar(&request.AddedMembers, "add", nil, "sites to add to the member list")
	flags.StringSliceVar(&request.RemovedMembers, "remove", nil, "sites to remove from the member list")
	flags.BoolVar(&request.IsOpen, "all-sites", false, "drop the member list, and follow the alliance's colluder count")
	cli.RequireFlags(command, "table")
	command.MarkFlagsOneRequired("members", "colluders", "add", "remove", "all-sites")
	for _, name := range []string{"add", "remove"} {
		command.MarkFlagsMutuallyExclusive("all-sites", "members", name)
	}
	command.MarkFlagsMutuallyExclusive("all-sites", "colluders")
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		if err := validateMemberSetFlags(command, request.Members, request.ColluderCount); err != nil {
			return err
		}
		membership, err := rpc.CallLeader(command.Context(), operator, protocol.SetTableMembership, request)
		if err != nil {
			return err
		}
		return cli.PrintReport(command, membership, func(text *cli.Text) {
			formatMembership(text, request.Table, membership)
		})
	})
	return command
}

func addMemberSetFlags(command *cobra.Command, members *[]string, colluderCount *int) {
	command.Flags().StringSliceVar(members, "members", nil, "the table's sites, at least six, separated by commas")
	command.Flags().IntVar(colluderCount, "colluders", 0,
		"members that may collude; a count below the alliance's, which a new list gets, is shown to readers")
}

// validateMemberSetFlags refuses the values that a request cannot tell from an omitted flag. An empty
// shell variable would otherwise create a table for all sites.
func validateMemberSetFlags(command *cobra.Command, members []string, colluderCount int) error {
	if command.Flags().Changed("members") && len(members) == 0 {
		return cli.NewUsageError("--members is empty; expected site names, separated by commas")
	}
	if command.Flags().Changed("colluders") && colluderCount < 1 {
		return cli.NewUsageError("--colluders is %d; expected at least 1", colluderCount)
	}
	return nil
}

func formatMembership(text *cli.Text, table string, membership protocol.TableMembership) {
	if membership.IsOpen() {
		text.AddLine("Table %s takes all sites, at the alliance's colluder count of %d.",
			table, membership.ColluderCount)
		return
	}
	text.AddLine("Table %s has a colluder count of %d, and %d members: %s.",
		table, membership.ColluderCount, len(membership.Members), strings.Join(membership.Members, ", "))
	if claim := membership.DescribeClaim(); claim != "" {
		text.AddLine("Its card says: %s.", claim)
	}
	if minCount := protocol.GetMinPublisherCount(membership.ColluderCount); len(membership.Members) < minCount {
		text.AddLine("WARNING: it can have no consensus view, which needs %d publishers at this count.", minCount)
	}
}
