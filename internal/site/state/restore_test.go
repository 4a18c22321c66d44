package state

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/budget"
)

func createMirroredSite(t *testing.T) (site *Site, mirrorPath string) {
	site, mirrorPath = createSite(t), filepath.Join(t.TempDir(), "mirror")
	require.NoError(t, site.SetMirror(mirrorPath))
	return site, mirrorPath
}

func createNamedSite(t *testing.T, poolID, name string) *Site {
	site := createSite(t)
	profile := fmt.Appendf(nil, `{"name":%q,"pool_key":"%s+hash+key"}`, name, poolID)
	require.NoError(t, os.WriteFile(site.getPath("profile.json"), profile, 0o600))
	return site
}

func newExchangeCharge(artifact ArtifactInfo) Charge {
	return Charge{ArtifactID: artifact.ID, Kind: artifact.Kind, Table: artifact.Table, Cost: artifact.Cost}
}

func TestRestoreOfTheSettingsOrTheMirrorDoesNotRaiseTheCap(t *testing.T) {
	site, mirrorPath := createMirroredSite(t)
	requireSpent(t, site, 0)
	restore := takeBackup(t, site)
	oldMirror, err := os.ReadFile(mirrorPath)
	require.NoError(t, err)
	require.NoError(t, site.SetCap(budget.Cap{Budget: newCost(tenth)}))
	restore()
	require.ErrorIs(t, tryFits(site, newFit(2*tenth)), ErrOverBudget)
	require.NoError(t, os.WriteFile(mirrorPath, oldMirror, 0o600))
	require.ErrorIs(t, tryFits(site, newFit(2*tenth)), ErrOverBudget)
	require.NoError(t, site.SetCap(budget.Cap{Budget: newCost(2 * tenth)}))
	require.NoError(t, tryFits(site, newFit(2*tenth)))
}

func TestCopiesThatShareAMirrorCannotOverspend(t *testing.T) {
	original, _ := createMirroredSite(t)
	copies := make([]*Site, 16)
	for index := range copies {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(original.Directory())))
		var err error
		copies[index], err = Open(directory)
		require.NoError(t, err)
	}
	var successCount atomic.Int32
	var fits sync.WaitGroup
	for _, site := range copies {
		fits.Go(func() {
			if tryFits(site, newFit(tenth)) == nil {
				successCount.Add(1)
			}
		})
	}
	fits.Wait()
	require.EqualValues(t, 3, successCount.Load())
	requireSpent(t, original, 3*tenth)
}

func TestMirrorIsWrittenThroughASymbolicLink(t *testing.T) {
	site, mirrorPath := createMirroredSite(t)
	linkPath := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(mirrorPath, linkPath))
	restore := takeBackup(t, site)
	require.NoError(t, site.SetMirror(linkPath))
	createArtifact(t, site)
	// Release 0.5.0 stored the path of the link.
	require.NoError(t, site.updateSettings(func(configured *settings) error {
		configured.MirrorPath = linkPath
		return nil
	}))
	createArtifact(t, site)
	restore()
	requireSpent(t, site, 2*tenth)

	directoryLink := filepath.Join(t.TempDir(), "directory")
	require.NoError(t, os.Symlink(site.Directory(), directoryLink))
	require.ErrorContains(t, site.SetMirror(filepath.Join(directoryLink, "mirror")), "another disk")
	require.NoError(t, os.Remove(mirrorPath))
	require.Error(t, site.SetMirror(linkPath), "the link's disk may not be mounted")
}

func TestSiteWithANewKeyUsesItsOwnMirror(t *testing.T) {
	lost, mirrorPath := createNamedSite(t, "pool", "a"), filepath.Join(t.TempDir(), "mirror")
	require.NoError(t, lost.SetMirror(mirrorPath))
	createArtifact(t, lost)
	require.ErrorContains(t, createNamedSite(t, "pool", "b").SetMirror(mirrorPath), "another site")
	require.ErrorContains(t, createNamedSite(t, "other", "a").SetMirror(mirrorPath), "another site")
	site := createNamedSite(t, "pool", "a")
	require.NoError(t, site.SetMirror(mirrorPath))
	requireSpent(t, site, tenth)
}

func TestCommonArtifactIdentifiesAMirrorWithoutAName(t *testing.T) {
	lost, mirrorPath := createMirroredSite(t)
	used := createArtifact(t, lost)
	createArtifact(t, lost)
	site := createSite(t)
	require.NoError(t, site.MergeCharges([]Charge{newExchangeCharge(used)}))
	require.NoError(t, site.SetMirror(mirrorPath))
	requireSpent(t, site, 2*tenth)
}

func TestRetrainedArtifactIsNewestAfterARestoreOfTheLedger(t *testing.T) {
	site := createSite(t)
	for range 2 {
		require.Error(t, tryFits(site, Fit{Cost: newCost(1), BuildModel: func() ([]byte, error) {
			return nil, errors.New("interrupted")
		}}))
	}
	replaced := createArtifact(t, site)
	require.NoError(t, site.writeCharges(site.getPath(ledgerFile), nil))
	retrained := createArtifact(t, site)
	listed, err := site.ListArtifacts()
	require.NoError(t, err)
	require.Equal(t, []ArtifactInfo{replaced, retrained}, listed)
}

func TestBackupDuringAFitChargesItOnce(t *testing.T) {
	site := createSite(t)
	var restore func()
	fit := newFit(tenth)
	fit.BuildModel = func() ([]byte, error) {
		restore = takeBackup(t, site)
		return []byte("model"), nil
	}
	artifacts, err := site.CreateArtifacts(simulator.LabSchema(), fit)
	require.NoError(t, err)
	later := createArtifact(t, site)
	restore()
	require.NoError(t, site.MergeCharges([]Charge{newExchangeCharge(later)}))
	requireSpent(t, site, 2*tenth)
	require.NoError(t, site.MergeCharges([]Charge{newExchangeCharge(artifacts[0])}))
	requireSpent(t, site, 2*tenth)
}

// This is a limit, which docs/design/privacy.md states.
func TestRollbackWithoutAMirrorRestoresTheBackupsChargesAndCap(t *testing.T) {
	site := createSite(t)
	original, err := site.GetBudget()
	require.NoError(t, err)
	restore := takeBackup(t, site)
	require.NoError(t, site.SetCap(budget.Cap{Budget: newCost(tenth)}))
	createArtifact(t, site)
	restore()
	// The exchange was rolled back too, so its account is empty.
	require.NoError(t, site.MergeCharges(nil))
	status, err := site.GetBudget()
	require.NoError(t, err)
	require.Zero(t, status.Spent)
	require.Equal(t, original.Cap, status.Cap)
}

func TestMirrorKeepsTheRuleAndTheInputChecksAcrossARollback(t *testing.T) {
	site := createSite(t)
	require.NoError(t, site.SetMirror(filepath.Join(t.TempDir(), "mirror")))
	require.NoError(t, site.SetCap(budget.Cap{Accounting: budget.AccountingRenyi}))
	restore := takeBackup(t, site)
	require.NoError(t, site.SetCap(budget.Cap{Accounting: budget.AccountingSum}))
	accept := func(BudgetStatus) error { return nil }
	require.NoError(t, site.RecordInputCheck(70, accept))
	paid, err := site.GetBudget()
	require.NoError(t, err)
	require.NoError(t, site.RecordInputCheck(70, accept))
	require.NoError(t, site.MarkInputChecksPaid(paid.InputChecks))
	require.ErrorIs(t, site.RecordInputCheck(11, func(BudgetStatus) error { return ErrOverBudget }), ErrOverBudget)
	restore()
	status, err := site.GetBudget()
	require.NoError(t, err)
	require.Equal(t, budget.AccountingSum, status.Cap.GetAccounting())
	require.Equal(t, map[int]int{70: 1}, status.InputChecks.CountUnpaid())
}
