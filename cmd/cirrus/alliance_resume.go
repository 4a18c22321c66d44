package main

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// resumeQuietPeriod is the wait for other nodes that needs no explanation.
const resumeQuietPeriod = 5 * time.Second

func newAllianceResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "resume",
		Short:   "Bring a restored ledger up to date from the storage nodes, and make it writable",
		Example: "  cirrus alliance resume --profile operator",
	}
	var request protocol.ResumeRequest
	statePaths := command.Flags().StringArray(
		"checkpoint",
		nil,
		"a reader's POOL_ID.state.json, whose version the pool must contain; repeatable",
	)
	command.Flags().BoolVar(
		&request.AllowsNewPoolID,
		"allow-new-pool-id",
		false,
		"continue under a new pool ID if published versions may be lost",
	)
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) (err error) {
		if request.Checkpoints, err = loadCheckpoints(*statePaths); err != nil {
			return err
		}
		request.PoolKey = operator.Identity.PoolKey
		progress := cli.StartProgress("catching up", -1)
		catchUp := protocol.CatchUpRequest{AllowsNewPoolID: request.AllowsNewPoolID}
		logLimit := rate.Sometimes{Interval: time.Minute}
		startTime := time.Now()
		for status := (protocol.CatchUpStatus{HasMore: true}); err == nil && status.HasMore; progress.AddStep() {
			status, err = rpc.CallLeader(command.Context(), operator, protocol.CatchUp, catchUp)
			if status.WaitReason != "" && time.Since(startTime) > resumeQuietPeriod {
				logLimit.Do(func() { slog.Info("waiting", "reason", status.WaitReason) })
			}
		}
		progress.Finish()
		if err != nil {
			return err
		}
		response, err := rpc.CallLeader(command.Context(), operator, protocol.Resume, request)
		if err != nil {
			return err
		}
		return cli.PrintReport(command, response, func(text *cli.Text) { formatResumeResponse(text, response) })
	})
	return command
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

func formatResumeResponse(text *cli.Text, response protocol.ResumeResponse) {
	text.AddLine("The exchange is writable, at version %d.", response.Version)
	for _, change := range response.Changes {
		text.AddLine("The restore %s.", change)
	}
	if len(response.UnconfirmedSites) > 0 {
		text.AddLine(
			"These sites can publish once 'cirrus site run' has re-sent their charges: %v",
			response.UnconfirmedSites,
		)
	}
	switch {
	case len(response.Problems) > 0:
		text.AddLine(
			"The pool has a new ID. Every member but the nodes must set pool_key in its profile.json to:\n  %s",
			response.NewPoolKey,
		)
	case response.NewPoolKey != "":
		// The answer to the call that changed the ID may have been lost.
		text.AddLine("Since an earlier resume, the members' pool_key is:\n  %s", response.NewPoolKey)
	}
	for _, problem := range response.Problems {
		text.AddLine("Reason: %s", problem)
	}
	if len(response.Problems) > 0 {
		text.AddLine("Stop each storage node named above, and delete its data/catalog before it starts again.")
	}
}
