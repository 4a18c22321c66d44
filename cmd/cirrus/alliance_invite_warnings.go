package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// printGrowthWarnings names the tables that the invited sites would close. The invitation is already
// written, so a failure is only a warning too.
func printGrowthWarnings(command *cobra.Command, operator *rpc.Client) {
	list, err := rpc.CallLeader(command.Context(), operator, protocol.ListMembers, protocol.Empty{})
	var status protocol.Status
	if err == nil {
		status, err = rpc.CallLeader(command.Context(), operator, protocol.GetStatus, protocol.Empty{})
	}
	if err != nil {
		command.PrintErrln("WARNING: the effect of the new site on the tables is unknown:", err)
		return
	}
	invitedCount := 0
	for _, invitation := range list.Invitations {
		if invitation.Role == protocol.RoleSite && !invitation.IsRenewal {
			invitedCount++
		}
	}
	for _, warning := range health.ListGrowthWarnings(&status, invitedCount) {
		command.PrintErrf("WARNING: %s.\n", warning)
	}
}
