package state

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestFitIsKeptIfTheLedgerCannotBeUpdatedAfterItsCharge(t *testing.T) {
	site := createSite(t)
	ledgerPath := site.getPath(ledgerFile)
	fit := newFit(tenth)
	fit.BuildModel = func() ([]byte, error) { return []byte("model"), os.Rename(ledgerPath, ledgerPath+".saved") }
	require.NoError(t, tryFits(site, fit))
	artifacts, err := site.ListArtifacts()
	require.NoError(t, err)
	require.Len(t, artifacts, 1)

	require.NoError(t, os.Rename(ledgerPath+".saved", ledgerPath))
	status, err := site.GetBudget()
	require.NoError(t, err)
	require.Len(t, status.Charges, 1)
	require.Equal(t, artifacts[0].ID, status.Charges[0].ArtifactID)
}

func TestFailedReferenceSaysThatTheGeneratorIsSaved(t *testing.T) {
	reference := Fit{protocol.ArtifactReference, newCost(tenth), func() ([]byte, error) {
		return nil, errors.New("interrupted")
	}}
	err := tryFits(createSite(t), newFit(tenth), reference)
	require.ErrorContains(t, err, "is saved")
	require.ErrorContains(t, err, "--fit reference")
}
