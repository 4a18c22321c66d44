package state

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
)

func newCost(microEpsilon int64) budget.Budget {
	return budget.Budget{MicroEpsilon: microEpsilon, PicoDelta: 1}
}

const tenth = 100_000

// createSite returns a site with a cap of epsilon 0.3.
func createSite(t *testing.T) *Site {
	site, err := Create(filepath.Join(t.TempDir(), "site"), budget.Budget{MicroEpsilon: 3 * tenth, PicoDelta: 100})
	require.NoError(t, err)
	return site
}

func newFit(microEpsilon int64) Fit {
	return Fit{
		Kind:       protocol.ArtifactGenerator,
		Cost:       newCost(microEpsilon),
		BuildModel: func() ([]byte, error) { return []byte("model"), nil },
	}
}

func createArtifact(t *testing.T, site *Site) ArtifactInfo {
	artifacts, err := site.CreateArtifacts(simulator.LabSchema(), newFit(tenth))
	require.NoError(t, err)
	return artifacts[0]
}

func tryFits(site *Site, fits ...Fit) error {
	_, err := site.CreateArtifacts(simulator.ScanSchema(), fits...)
	return err
}

func requireSpent(t *testing.T, site *Site, expected int64) {
	t.Helper()
	reopened, err := Open(site.Directory())
	require.NoError(t, err)
	status, err := reopened.GetBudget()
	require.NoError(t, err)
	require.Equal(t, expected, status.Spent.MicroEpsilon)
}

// takeBackup returns a function that restores the site directory to its present content.
func takeBackup(t *testing.T, site *Site) func() {
	backup := t.TempDir()
	require.NoError(t, os.CopyFS(backup, os.DirFS(site.Directory())))
	return func() {
		require.NoError(t, os.RemoveAll(site.Directory()))
		require.NoError(t, os.CopyFS(site.Directory(), os.DirFS(backup)))
	}
}

func TestCapIsExactAndSharedByTables(t *testing.T) {
	site := createSite(t)
	createArtifact(t, site)
	createArtifact(t, site)
	require.ErrorIs(t, tryFits(site, newFit(tenth), newFit(1)), ErrOverBudget)
	require.ErrorIs(t, tryFits(site, Fit{Cost: budget.Budget{MicroEpsilon: 1, PicoDelta: 99}}), ErrOverBudget)
	require.ErrorContains(t, tryFits(site, newFit(-tenth)), "invalid")
	require.NoError(t, tryFits(site, newFit(tenth)))
	require.ErrorIs(t, tryFits(site, newFit(1)), ErrOverBudget)
	requireSpent(t, site, 3*tenth)
	require.NoError(t, site.SetCap(budget.Cap{Budget: GetDefaultCap()}))
	require.NoError(t, tryFits(site, newFit(1)))
}

func TestChargePrecedesFitAndIsNeverRefunded(t *testing.T) {
	site := createSite(t)
	require.ErrorContains(
		t,
		tryFits(
			site,
			Fit{Kind: protocol.ArtifactGenerator, Cost: newCost(3 * tenth), BuildModel: func() ([]byte, error) {
				requireSpent(t, site, 3*tenth)
				return nil, errors.New("interrupted")
			}},
		),
		"not refunded",
	)
	require.ErrorIs(t, tryFits(site, newFit(3*tenth)), ErrOverBudget)
	artifacts, err := site.ListArtifacts()
	require.NoError(t, err)
	require.Empty(t, artifacts)
}

func TestConcurrentFitsCannotOverspend(t *testing.T) {
	directory := createSite(t).Directory()
	var successCount atomic.Int32
	var group sync.WaitGroup
	for range 16 {
		site, err := Open(directory)
		require.NoError(t, err)
		group.Go(func() {
			if tryFits(site, newFit(tenth)) == nil {
				successCount.Add(1)
			}
		})
	}
	group.Wait()
	require.EqualValues(t, 3, successCount.Load())
}

func TestMissingOrCorruptLedgerIsNotAFullBudget(t *testing.T) {
	site := createSite(t)
	content, err := os.ReadFile(site.getPath(ledgerFile))
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(site.getPath(ledgerFile), content, 0o600))
	require.ErrorContains(t, tryFits(site, newFit(1)), "corrupt")

	require.NoError(t, os.Remove(site.getPath(ledgerFile)))
	require.ErrorIs(t, tryFits(site, newFit(1)), ErrLedgerMissing)
	require.ErrorIs(t, site.MergeCharges(nil), ErrLedgerMissing)
	require.ErrorIs(t, site.SetMirror(filepath.Join(t.TempDir(), "mirror")), ErrLedgerMissing)
	_, err = Create(site.Directory(), GetDefaultCap())
	require.ErrorIs(t, err, fs.ErrExist)
}

func TestMergeRestoresChargesAfterRollback(t *testing.T) {
	site := createSite(t)
	kept := createArtifact(t, site)
	restore := takeBackup(t, site)
	forgotten := createArtifact(t, site)
	restore()
	requireSpent(t, site, tenth)
	require.NotEqual(t, forgotten.ID, createArtifact(t, site).ID, "the same model must not reuse an old charge")
	for range 2 {
		require.NoError(
			t,
			site.MergeCharges(
				[]Charge{{ArtifactID: kept.ID, Cost: newCost(1)}, {ArtifactID: forgotten.ID, Cost: forgotten.Cost}},
			),
		)
		requireSpent(t, site, 3*tenth)
	}
	require.Error(t, site.MergeCharges([]Charge{{ArtifactID: generateSecret(), Cost: newCost(-tenth)}}))
}

func TestMirrorSurvivesRollbackAndLoss(t *testing.T) {
	site := createSite(t)
	mirrorPath := filepath.Join(t.TempDir(), "mirror")
	restoreUnmirrored := takeBackup(t, site)
	require.ErrorContains(t, site.SetMirror(site.getPath("mirror")), "another disk")
	require.NoError(t, site.SetMirror(mirrorPath))
	require.ErrorContains(t, createSite(t).SetMirror(mirrorPath), "another site")
	restore := takeBackup(t, site)
	createArtifact(t, site)
	restore()
	requireSpent(t, site, tenth)

	restoreUnmirrored()
	require.NoError(t, os.Remove(site.getPath(ledgerFile)))
	require.NoError(t, site.SetMirror(mirrorPath))
	requireSpent(t, site, tenth)

	require.NoError(t, os.WriteFile(site.getPath(ledgerFile), []byte("corrupt"), 0o600))
	requireSpent(t, site, tenth)

	require.NoError(t, os.Remove(mirrorPath))
	require.ErrorContains(t, tryFits(site, newFit(1)), "mount its disk")
	require.NoError(t, site.SetMirror(mirrorPath))
	requireSpent(t, site, tenth)
}

func TestArtifactsRestoreAnOldLedgerFile(t *testing.T) {
	site := createSite(t)
	createArtifact(t, site)
	require.NoError(t, site.writeCharges(site.getPath(ledgerFile), nil))
	requireSpent(t, site, tenth)
}

func TestArtifactIDCommitsToModel(t *testing.T) {
	site := createSite(t)
	expected := []ArtifactInfo{createArtifact(t, site), createArtifact(t, site), createArtifact(t, site)}
	listed, err := site.ListArtifacts()
	require.NoError(t, err)
	require.Equal(t, expected, listed)
	artifact, err := site.LoadArtifact(listed[2].ID)
	require.NoError(t, err)
	require.Equal(t, "model", string(artifact.Model))
	require.Equal(t, 3, artifact.Sequence)
	require.NotZero(t, artifact.SamplingSecret)

	require.NoError(
		t,
		os.WriteFile(site.getPath(artifactDirectory, artifact.ID.String()+modelSuffix), []byte("other"), 0o600),
	)
	_, err = site.LoadArtifact(artifact.ID)
	require.ErrorContains(t, err, "corrupt")
}

func TestSchemasAndKeysPersist(t *testing.T) {
	site := createSite(t)
	require.NoError(t, site.SaveSchema(simulator.LabSchema()))
	reopened, err := Open(site.Directory())
	require.NoError(t, err)
	require.Equal(t, site, reopened)
	loaded, err := reopened.LoadSchema("labs")
	require.NoError(t, err)
	require.Equal(t, simulator.LabSchema().Digest(), loaded.Digest())
	_, err = reopened.LoadSchema("../schemas/labs")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestNoArtifactIsVisibleWhileAnotherFitRuns(t *testing.T) {
	site, err := Create(t.TempDir(), GetDefaultCap())
	require.NoError(t, err)
	failingFit := Fit{Kind: protocol.ArtifactReference, Cost: newFit(tenth).Cost, BuildModel: func() ([]byte, error) {
		visible, err := site.ListArtifacts()
		require.NoError(t, err)
		require.Empty(t, visible)
		return nil, os.ErrInvalid
	}}
	artifacts, err := site.CreateArtifacts(simulator.LabSchema(), newFit(tenth), failingFit)
	require.ErrorIs(t, err, os.ErrInvalid)
	require.Len(t, artifacts, 1)
}

func TestExchangeCannotChangeWhatASiteTrainsOn(t *testing.T) {
	parseSchema := func(rowBound int, values string) *schema.Schema {
		return schema.MustParse(fmt.Sprintf(`{name: visits, kind: table, patient_id: id, max_rows_per_patient: %d,
			label: y, columns: [{name: x, type: category, values: [%s]}, {name: y, type: category, values: [n, y]}]}`,
			rowBound, values))
	}
	site, first, second := createSite(t), parseSchema(1, "a"), parseSchema(1, "a, b")
	requireApproved := func(expected *schema.Schema) {
		approved, err := site.LoadApprovedSchema("visits")
		require.NoError(t, err)
		require.Equal(t, expected.Digest(), approved.Digest())
	}
	require.NoError(t, site.CacheRevision(first, protocol.FirstRevision))
	require.ErrorContains(t, site.CacheRevision(parseSchema(9, "a, b"), 2), "max_rows_per_patient changes")
	require.NoError(t, site.CacheRevision(second, 2))
	require.ErrorContains(t, site.CacheRevision(parseSchema(1, "a, secret"), 2), "another schema")
	requireApproved(first)
	require.NoError(t, site.ApproveRevision(second))
	require.NoError(t, site.CacheRevision(parseSchema(1, "a, b, c"), 3))
	requireApproved(second)
	requireSpent(t, site, 0)

	artifacts, err := site.CreateArtifacts(second, newFit(1))
	require.NoError(t, err)
	require.Equal(t, 2, artifacts[0].Revision.GetNumber())

	require.NoError(t, os.Remove(site.getRevisionPath("visits", 2)))
	require.NoError(t, site.CacheRevision(parseSchema(1, "a, secret"), 2))
	_, err = site.LoadApprovedSchema("visits")
	require.ErrorContains(t, err, "not the schema that this site approved")
}

func TestMembershipIsCachedForEachTable(t *testing.T) {
	site := createSite(t)
	require.NoError(t, site.SaveSchema(simulator.LabSchema()))
	for _, isMember := range []bool{true, false, false, true} {
		require.NoError(t, site.SaveMembership("labs", isMember))
		require.Equal(t, isMember, site.CheckMembership("labs") == nil)
		require.NoError(t, site.CheckMembership("scans"))
	}
}

func TestTrainingLockCoversOneTable(t *testing.T) {
	site := createSite(t)
	require.NoError(t, site.SaveSchema(simulator.LabSchema()))
	isLocked := func(table string) bool {
		lock := site.NewLock(schemaDirectory, table+".lock")
		isAcquired, err := lock.TryLock()
		require.NoError(t, errors.Join(err, lock.Unlock()))
		return !isAcquired
	}
	unlock, err := site.LockTraining("labs")
	require.NoError(t, err)
	require.True(t, isLocked("labs"))
	require.False(t, isLocked("scans"))
	unlock()
	unlock()
	require.False(t, isLocked("labs"))
}

func TestSetCapWithoutTheMirrorOnlyLowersLimits(t *testing.T) {
	site, mirrorPath := createMirroredSite(t)
	require.NoError(t, site.SetCap(budget.Cap{Budget: budget.Budget{MicroEpsilon: 2000, PicoDelta: 2000}}))
	require.NoError(t, os.RemoveAll(filepath.Dir(mirrorPath)))

	setError := site.SetCap(budget.Cap{Budget: budget.Budget{MicroEpsilon: 9000, PicoDelta: 1000}})
	require.NoError(t, site.SetMirror(filepath.Join(t.TempDir(), "mirror")))
	status, err := site.GetBudget()
	require.NoError(t, err)
	expected := budget.Budget{MicroEpsilon: 2000, PicoDelta: 1000}
	require.Equal(t, expected, status.Cap.Budget)
	require.ErrorContains(t, setError, expected.String())
}

func TestAnnouncementIsAtTheNextConfiguredTimeOfDay(t *testing.T) {
	site := createSite(t)
	id := createArtifact(t, site).ID
	stored := time.Date(2027, 1, 31, 6, 0, 0, 0, time.Local)
	require.NoError(t, os.Chtimes(site.getPath(artifactDirectory, id.String()+headerSuffix), stored, stored))
	for timeOfDay, expected := range map[string]time.Time{
		"": {}, "06:01": stored.Add(time.Minute), "06:00": stored.AddDate(0, 0, 1),
	} {
		require.NoError(t, site.SetAnnounceAt(timeOfDay))
		announcement, err := site.GetAnnouncementTime(id)
		require.NoError(t, err)
		require.Equal(t, expected, announcement, timeOfDay)
	}
}
