package state

import (
	"errors"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

func corruptHeader(t *testing.T, site *Site, id digest.Digest) {
	require.NoError(t, os.WriteFile(site.getPath(artifactDirectory, id.String()+headerSuffix), []byte{0}, 0o600))
}

func requireListedIDs(t *testing.T, site *Site, expected ...digest.Digest) []ArtifactInfo {
	t.Helper()
	artifacts, err := site.ListArtifacts()
	require.NoError(t, err)
	var ids []digest.Digest
	for _, artifact := range artifacts {
		ids = append(ids, artifact.ID)
	}
	require.Equal(t, expected, ids)
	return artifacts
}

func TestCorruptHeaderLeavesOtherArtifactsListed(t *testing.T) {
	site := createSite(t)
	intact, corrupt := createArtifact(t, site), createArtifact(t, site)
	corruptHeader(t, site, corrupt.ID)
	artifacts := requireListedIDs(t, site, intact.ID, corrupt.ID)
	require.Contains(t, artifacts, intact)
	require.Equal(t, newExchangeCharge(corrupt), newExchangeCharge(artifacts[1]))
	_, err := site.LoadArtifact(corrupt.ID)
	require.ErrorIs(t, err, errChecksum)
	require.ErrorIs(t, err, ErrArtifactCorrupt)

	requireListedIDs(t, site, intact.ID, corrupt.ID, createArtifact(t, site).ID)
	requireSpent(t, site, 3*tenth)
}

func TestCorruptHeaderIsDescribedByTheMirrorAfterARollback(t *testing.T) {
	site, _ := createMirroredSite(t)
	replaced := createArtifact(t, site)
	oldLedger, err := os.ReadFile(site.getPath(ledgerFile))
	require.NoError(t, err)
	corrupt := createArtifact(t, site)
	corruptHeader(t, site, corrupt.ID)
	require.NoError(t, os.WriteFile(site.getPath(ledgerFile), oldLedger, 0o600))
	requireListedIDs(t, site, replaced.ID, corrupt.ID)
	requireSpent(t, site, 2*tenth)
}

func TestCorruptHeaderIsMatchedToAChargeWithoutAnArtifactID(t *testing.T) {
	site, mirrorPath := createMirroredSite(t)
	fit := newFit(tenth)
	fit.BuildModel = func() ([]byte, error) { return []byte("model"), os.Rename(mirrorPath, mirrorPath+".saved") }
	require.NoError(t, tryFits(site, fit))
	artifacts, err := site.ListArtifacts()
	require.NoError(t, err)
	corruptHeader(t, site, artifacts[0].ID)
	requireListedIDs(t, site, artifacts[0].ID)
	require.NoError(t, os.Rename(mirrorPath+".saved", mirrorPath))
	requireSpent(t, site, tenth)
}

func TestCorruptHeaderStaysNewestInARenumberedLedger(t *testing.T) {
	site := createSite(t)
	require.NoError(t, site.SetCap(budget.Cap{Budget: GetDefaultCap()}))
	for range 2 {
		_, err := site.chargeFits("labs", protocol.FirstRevision, []Fit{newFit(tenth)})
		require.NoError(t, err)
	}
	replaced, corrupt := createArtifact(t, site), createArtifact(t, site)
	status, err := site.GetBudget()
	require.NoError(t, err)
	// Release 0.5.0 numbered the charges of headers again after a rollback that lost interrupted fits.
	charges := status.Charges[2:]
	charges[0].Sequence, charges[1].Sequence = 1, 2
	require.NoError(t, site.writeCharges(site.getPath(ledgerFile), charges))
	corruptHeader(t, site, corrupt.ID)
	requireListedIDs(t, site, replaced.ID, corrupt.ID)
	requireListedIDs(t, site, replaced.ID, corrupt.ID, createArtifact(t, site).ID)
}

func TestCorruptHeaderThatIsTheOnlyRecordOfAFitStopsTheSite(t *testing.T) {
	site := createSite(t)
	corrupt := createArtifact(t, site)
	corruptHeader(t, site, corrupt.ID)
	// The exchange's record of a charge does not say when it was fitted.
	for _, charges := range [][]Charge{nil, {newExchangeCharge(corrupt)}} {
		require.NoError(t, site.writeCharges(site.getPath(ledgerFile), charges))
		artifacts, err := site.ListArtifacts()
		require.ErrorIs(t, err, errChecksum)
		require.Empty(t, artifacts)
		require.ErrorIs(t, tryFits(site, newFit(tenth)), errChecksum)
	}
}

func TestDeletedHeaderStillReplacesEarlierArtifacts(t *testing.T) {
	site := createSite(t)
	replaced, newest := createArtifact(t, site), createArtifact(t, site)
	path := site.getPath(artifactDirectory, newest.ID.String()+headerSuffix)
	require.NoError(t, os.Remove(path))
	artifacts := requireListedIDs(t, site, replaced.ID, newest.ID)
	require.ErrorContains(t, artifacts[1].HeaderError, path)
	_, err := site.LoadArtifact(newest.ID)
	require.ErrorIs(t, err, ErrArtifactCorrupt)
	require.ErrorContains(t, err, path)

	requireListedIDs(t, site, replaced.ID, newest.ID, createArtifact(t, site).ID)
	requireSpent(t, site, 3*tenth)
}

func TestFitAfterABackupReplacesNothingInIt(t *testing.T) {
	site, _ := createMirroredSite(t)
	stored := createArtifact(t, site)
	rollBack := takeBackup(t, site)
	createArtifact(t, site)
	rollBack()
	requireSpent(t, site, 2*tenth)
	requireListedIDs(t, site, stored.ID)
}

func TestFitThatStoredOnlyItsModelReplacesNothing(t *testing.T) {
	site := createSite(t)
	stored := createArtifact(t, site)
	charges, err := site.chargeFits("labs", protocol.FirstRevision, []Fit{newFit(tenth)})
	require.NoError(t, err)
	interrupted := header{Charge: charges[0]}
	interrupted.IDSuffix = site.newIDSuffix(interrupted)
	path := site.getPath(artifactDirectory, interrupted.computeID().String()+modelSuffix)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	requireSpent(t, site, 2*tenth)
	requireListedIDs(t, site, stored.ID)
}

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
	reference := Fit{Kind: protocol.ArtifactReference, Cost: newCost(tenth), BuildModel: func() ([]byte, error) {
		return nil, errors.New("interrupted")
	}}
	err := tryFits(createSite(t), newFit(tenth), reference)
	require.ErrorContains(t, err, "is saved")
	require.ErrorContains(t, err, "--fit reference")
}

func TestSystemdUnitHidesTheReports(t *testing.T) {
	unit, err := os.ReadFile("../../../deploy/cirrus@site.service.d/command.conf")
	require.NoError(t, err)
	require.Subset(t, strings.Split(string(unit), "\n"), []string{
		"StateDirectory=cirrus/site-reports " + path.Join("cirrus/site", reportDirectory),
		"InaccessiblePaths=/var/lib/cirrus/site-reports " + path.Join("/var/lib/cirrus/site", reportDirectory),
	})
}

func TestNoFlippedBitInventsAReceipt(t *testing.T) {
	site := createSite(t)
	artifact := createArtifact(t, site)
	expected := []protocol.Charge{
		{ArtifactID: artifact.ID, Kind: artifact.Kind, Table: artifact.Table, Cost: artifact.Cost},
	}
	require.NoError(t, site.SaveReceipts(expected))
	path := site.getPath(receiptsFile)
	current, err := os.ReadFile(path)
	require.NoError(t, err)

	for _, content := range [][]byte{current, uncheckedReceiptsFormat.Marshal(expected)} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		receipts, err := site.LoadReceipts()
		require.NoError(t, err)
		require.Equal(t, expected, receipts)
		for bitIndex := range 8 * len(content) {
			corrupt := slices.Clone(content)
			corrupt[bitIndex/8] ^= 1 << (bitIndex % 8)
			require.NoError(t, os.WriteFile(path, corrupt, 0o600))
			_, err := site.LoadReceipts()
			require.ErrorIs(t, err, ErrReceiptsCorrupt, "bit %d", bitIndex)
		}
	}
}
