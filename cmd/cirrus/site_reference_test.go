package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestOverlappingFirstTrainingsPayForOneReference(t *testing.T) {
	site, flags, _, _ := prepareFit(t, formatPatients(1000, "50,a"))
	flags.epsilon = 2
	flags.acceptsIssues = true
	var trainings errgroup.Group
	for range 2 {
		command := new(cobra.Command)
		command.SetContext(t.Context())
		command.SetOut(t.Output())
		trainings.Go(func() error { return flags.trainSite(command) })
	}
	require.NoError(t, trainings.Wait())
	requireSpentEpsilon(t, site, 6)
}

func TestTrainReplacesACorruptReference(t *testing.T) {
	site, flags, command, _ := prepareFit(t, formatPatients(1000, "50,a"))
	flags.acceptsIssues = true
	require.NoError(t, flags.trainSite(command))
	artifacts, err := site.ListArtifacts()
	require.NoError(t, err)
	referenceID := artifacts[1].ID
	require.NoError(
		t,
		os.WriteFile(filepath.Join(site.Directory(), "artifacts", referenceID.String()+".model"), nil, 0o600),
	)
	options, err := flags.planFit(site, trainingSchema)
	require.NoError(t, err)
	require.NotZero(t, options.ReferenceCost)
	_, err = site.LoadArtifact(referenceID)
	require.ErrorContains(t, err, "--fit reference")
}

func TestTrainReplacesOnlyAReferenceWhoseHeaderIsCorrupt(t *testing.T) {
	site, flags, command, _ := prepareFit(t, formatPatients(1000, "50,a"))
	flags.acceptsIssues = true
	require.NoError(t, flags.trainSite(command))
	artifacts, err := site.ListArtifacts()
	require.NoError(t, err)
	for index, isReference := range []bool{false, true} {
		path := filepath.Join(site.Directory(), "artifacts", artifacts[index].ID.String()+".header")
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		options, err := flags.planFit(site, trainingSchema)
		require.NoError(t, err)
		require.Equal(t, isReference, options.ReferenceCost.MicroEpsilon > 0)
	}
}
