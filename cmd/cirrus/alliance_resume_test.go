package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
)

func TestResumeAnnouncesANewPoolIDOnlyWhenItChangesTheID(t *testing.T) {
	formatResponse := func(response protocol.ResumeResponse) string {
		var output strings.Builder
		command := new(cobra.Command)
		cli.AddJSONFlag(command)
		command.SetOut(&output)
		require.NoError(
			t,
			cli.PrintReport(command, response, func(text *cli.Text) { formatResumeResponse(text, response) }),
		)
		return output.String()
	}
	response := protocol.ResumeResponse{NewPoolKey: "current-key"}
	require.NotContains(t, formatResponse(response), "has a new ID")
	require.Contains(t, formatResponse(response), "current-key", "the answer to the first call may have been lost")
	response.Problems = []string{"a checkpoint is missing"}
	require.Contains(t, formatResponse(response), "has a new ID")
}
