package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrainReportsArtifactsThatItSavedWithoutTheMirror(t *testing.T) {
	site, flags, _, _ := prepareFit(t, formatPatients(1000, "50,a"))
	mirrorPath := filepath.Join(t.TempDir(), "mirror")
	require.NoError(t, site.SetMirror(mirrorPath))
	options, err := flags.planFit(site, trainingSchema)
	require.NoError(t, err)
	input, err := flags.readInput(site, trainingSchema, options)
	require.NoError(t, err)

	// The mirror resolves through the local ledger, which the charge replaces by a regular file.
	// From then on, the path of the mirror's lock is a directory, and every update fails.
	ledgerPath := filepath.Join(flags.directory, "budget.ledger")
	require.NoError(t, os.Rename(mirrorPath, mirrorPath+".target"))
	require.NoError(t, os.Remove(ledgerPath))
	require.NoError(t, os.Symlink(mirrorPath+".target", ledgerPath))
	require.NoError(t, os.Symlink(ledgerPath, mirrorPath))
	require.NoError(t, os.Mkdir(ledgerPath+".lock", 0o700))

	result, err := fitArtifacts(site, t.TempDir(), input, options)
	require.NoError(t, err)
	artifacts, err := site.ListArtifacts()
	require.NoError(t, err)
	require.Len(t, artifacts, 2)
	require.Equal(t, artifacts, result.Artifacts)
	document, err := json.Marshal(result)
	require.NoError(t, err)
	require.NotContains(t, string(document), `"spent"`, "an unknown total must not read as 0")
}

func TestTrainSucceedsIfOnlyItsReportsAreNotSaved(t *testing.T) {
	site, flags, command, output := prepareFit(t, formatPatients(1000, "50,a"))
	command.SetErr(output)
	flags.acceptsIssues = true
	require.NoError(t, os.WriteFile(filepath.Join(flags.directory, "private-reports"), nil, 0o600))
	require.NoError(t, flags.trainSite(command))
	requireSpentEpsilon(t, site, 6)
	for _, expected := range []string{"Fitted generator", "Fitted reference", "noise record"} {
		require.Contains(t, output.String(), expected)
	}
}
