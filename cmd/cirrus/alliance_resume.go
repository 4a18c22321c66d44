package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func newAllianceResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "resume",
		Short:   "Check that the exchange is writable after a recovery; this changes nothing",
		Example: "  cirrus alliance resume --profile operator --checkpoint reader/POOL_ID.state.json",
	}
	statePaths := addCheckpointFlag(command)
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		checkpoints, err := loadCheckpoints(*statePaths)
		if err != nil {
			return err
		}
		request := protocol.VerifyPoolRequest{Checkpoints: checkpoints}
		report, err := rpc.CallLeader(command.Context(), operator, protocol.VerifyPool, request)
		if err != nil {
			return err
		}
		return cli.PrintReport(command, report, func(text *cli.Text) { formatPoolReport(text, report) })
	})
	return command
}

func addCheckpointFlag(command *cobra.Command) (statePaths *[]string) {
	return command.Flags().StringArray("checkpoint", nil,
		"a reader's POOL_ID.state.json, whose version the pool must contain; repeatable")
}

func loadCheckpoints(statePaths []string) (checkpoints []string, err error) {
	for _, path := range statePaths {
		document, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var state struct{ Checkpoint string }
		if json.Unmarshal(document, &state) != nil || state.Checkpoint == "" {
			return nil, fmt.Errorf(
				"%s holds no checkpoint; use the file POOL_ID.state.json in a reader's profile directory",
				path,
			)
		}
		checkpoints = append(checkpoints, state.Checkpoint)
	}
	return checkpoints, nil
}

func formatPoolReport(text *cli.Text, report protocol.PoolReport) {
	text.AddLine("The exchange is writable, at version %d.", report.Version)
	if len(report.RevokedMembers) > 0 {
		text.AddLine(
			"These members must redeem an invitation from 'cirrus alliance invite --all': %v",
			report.RevokedMembers,
		)
	}
	if len(report.UnconfirmedSites) > 0 {
		text.AddLine(
			"These sites can publish once 'cirrus site run' has re-sent their charges: %v",
			report.UnconfirmedSites,
		)
	}
}
