package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
)

func executeSiteCommand(command *cobra.Command, site *state.Site, arguments ...string) (string, error) {
	var output strings.Builder
	command.SetOut(&output)
	command.SetArgs(append(arguments, "--dir", site.Directory()))
	err := command.Execute()
	return output.String(), err
}

func TestConcurrentConfigureCommandsKeepBothLimits(t *testing.T) {
	site, err := state.Create(t.TempDir(), state.GetDefaultCap())
	require.NoError(t, err)
	expected, err := budget.New(4, 1e-8)
	require.NoError(t, err)
	for range 20 {
		require.NoError(t, site.SetCap(budget.Cap{Budget: state.GetDefaultCap()}))
		var commands errgroup.Group
		for _, argument := range []string{"--epsilon-cap=4", "--delta-cap=1e-8"} {
			command := newSiteConfigureCommand()
			commands.Go(func() error {
				_, err := executeSiteCommand(command, site, argument)
				return err
			})
		}
		require.NoError(t, commands.Wait())
		localCap, err := site.GetCap()
		require.NoError(t, err)
		require.Equal(t, expected, localCap.Budget)
	}
}

func TestBudgetDoesNotReportALostReceiptAsUnused(t *testing.T) {
	site, err := state.Create(t.TempDir(), state.GetDefaultCap())
	require.NoError(t, err)
	cost := budget.Budget{MicroEpsilon: 1, PicoDelta: 1}
	stored, err := site.CreateArtifacts(trainingSchema, state.Fit{
		Kind: protocol.ArtifactGenerator, Cost: cost, BuildModel: func() ([]byte, error) { return nil, nil },
	})
	require.NoError(t, err)
	missingID := digest.Digest{1}
	require.NoError(t, site.MergeCharges([]state.Charge{{ArtifactID: missingID, Cost: cost}}))
	requireRegistered := func(expected string, id digest.Digest) {
		t.Helper()
		output, err := executeSiteCommand(newSiteBudgetCommand(), site)
		require.NoError(t, err)
		require.Regexp(t, `\s`+expected+`\s+`+id.String(), output)
	}
	requireRegistered("no", stored[0].ID)
	requireRegistered("unknown", missingID)
	require.NoError(t, os.WriteFile(filepath.Join(site.Directory(), "budget.receipts"), nil, 0o600))
	requireRegistered("unknown", stored[0].ID)
}
