package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

func TestTrainReportsArtifactsThatItSavedWithoutTheMirror(t *testing.T) {
	site, flags, _, _ := prepareFit(t, formatPatients(1000, "50,a"))
	mirrorPath := filepath.Join(t.TempDir(), "mirror")
	require.NoError(t, site.SetMirror(mirrorPath))
	options, err := flags.planFit(site, trainingSchema)
	require.NoError(t, err)
	data, input, err := flags.readInput(trainingSchema)
	require.NoError(t, err)

	// The mirror resolves through the local ledger, which the charge replaces by a regular file.
	// From then on, the path of the mirror's lock is a directory, and every update fails.
	ledgerPath := filepath.Join(flags.directory, "budget.ledger")
	require.NoError(t, os.Rename(mirrorPath, mirrorPath+".target"))
	require.NoError(t, os.Remove(ledgerPath))
	require.NoError(t, os.Symlink(mirrorPath+".target", ledgerPath))
	require.NoError(t, os.Symlink(ledgerPath, mirrorPath))
	require.NoError(t, os.Mkdir(ledgerPath+".lock", 0o700))

	_, fitError := fitArtifacts(site, data, input, options)
	artifacts, err := site.ListArtifacts()
	require.NoError(t, err)
	require.Len(t, artifacts, 2)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		if fitError != nil {
			require.ErrorContains(t, fitError, "the artifacts are saved")
		}
	})
}
