package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// viewLedger is an alliance of 20 sites, which tolerates two colluders.
type viewLedger struct {
	*ledgertest.Ledger
	t *testing.T
	// batchIndexes holds the entry of each published batch. Site i publishes batch i.
	batchIndexes []int64
}

func newViewLedger(t *testing.T, version protocol.ClusterVersion, publisherCount int) *viewLedger {
	l := &viewLedger{Ledger: ledgertest.NewLedgerAtVersion(version, 20, false), t: t}
	l.CalibrateTable()
	for index := range publisherCount {
		l.publishBatch(index, "first")
	}
	return l
}

func (l *viewLedger) publishBatch(siteIndex int, releaseID string) {
	manifest := ledgertest.NewManifest(ledgertest.GetSiteName(siteIndex), ledgertest.TableName, releaseID)
	release := ledgertest.MustExecute(l.Ledger, ledgertest.StorageNode, l.NewRegisterCommand(manifest))
	require.Equal(l.t, protocol.StateAccepted, l.DecideRelease(release.Sequence, ledgertest.NewStatistics(2, true)))
	l.batchIndexes = append(l.batchIndexes, ledger.GetRelease(l, release.Sequence).Version-1)
}

// planModel returns the registration of a fit that starts now.
func (l *viewLedger) planModel(sourceIndexes []int64) ledger.RegisterModel {
	previous, err := poollog.FindLastModel(l, ledgertest.TableName)
	require.NoError(l.t, err)
	directory := ledger.GetDirectory(l)
	manifest := ledgertest.NewManifest("model", ledgertest.TableName, fmt.Sprint(previous.Index, sourceIndexes))
	return ledger.RegisterModel{
		Table:              ledgertest.TableName,
		SourceIndexes:      sourceIndexes,
		ColluderCount:      directory.ColluderCount,
		PreviousModelIndex: previous.Index,
		Layout: ledgertest.NewRegistration(
			directory,
			protocol.Signed[protocol.Manifest]{Statement: manifest},
		).Layout,
	}
}

// registerModel returns the first version with the model.
func (l *viewLedger) registerModel(sourceIndexes []int64) int64 {
	ledgertest.MustExecute(l.Ledger, ledgertest.StorageNode, l.planModel(sourceIndexes))
	return poollog.GetVersion(l)
}

func (l *viewLedger) getLogIndex(version int64) protocol.LogIndex {
	logIndex, err := poollog.GetLogIndex(l, protocol.LogIndexRequest{Table: ledgertest.TableName, Version: version})
	require.NoError(l.t, err)
	return logIndex
}

func (l *viewLedger) suspendSite(siteIndex int) {
	suspension := ledger.SetSuspension{Name: ledgertest.GetSiteName(siteIndex), IsSuspended: true, Reason: "test"}
	ledgertest.MustExecute(l.Ledger, ledgertest.Operator, suspension)
}

func (l *viewLedger) recallRelease(siteIndex int, releaseID string) {
	recall := ledger.Recall{
		RequestID: "recall",
		Site:      ledgertest.GetSiteName(siteIndex),
		ReleaseID: releaseID,
		Reason:    "test",
	}
	ledgertest.MustExecute(l.Ledger, ledgertest.Operator, recall)
}

// unsafeChanges maps a cause to a change that makes a model of the first 11 publishers unsafe.
var unsafeChanges = map[string]func(*viewLedger){
	"suspended site site-003": func(l *viewLedger) { l.suspendSite(3) },
	"recalled":                func(l *viewLedger) { l.recallRelease(3, "first") },
	"colluder count":          func(l *viewLedger) { l.JoinSite("twenty-first") },
	"covers 11 of 13": func(l *viewLedger) {
		l.publishBatch(11, "first")
		l.publishBatch(12, "first")
	},
}

func TestUnsafeModelIsWithdrawnFromLaterVersionsOnly(t *testing.T) {
	for cause, change := range unsafeChanges {
		t.Run(cause, func(t *testing.T) {
			l := newViewLedger(t, protocol.ClusterVersion2, 11)
			version := l.registerModel(l.batchIndexes)
			change(l)
			require.Equal(t, version-1, l.getLogIndex(version).ModelIndex)
			latest := l.getLogIndex(poollog.GetVersion(l))
			require.EqualValues(t, -1, latest.ModelIndex)
			require.Contains(t, latest.Refusal, cause)
		})
	}
}

func TestFitThatRacesAnUnsafeChangeDoesNotRegister(t *testing.T) {
	for cause, change := range unsafeChanges {
		t.Run(cause, func(t *testing.T) {
			l := newViewLedger(t, protocol.ClusterVersion2, 11)
			registration := l.planModel(l.batchIndexes)
			change(l)
			requireNoChange(t, l.Ledger, protocol.CodeConflict, ledgertest.StorageNode, registration)
		})
	}
}

func TestNoVersionHasTheBatchThatBreaksTheCoverageWithTheModel(t *testing.T) {
	l := newViewLedger(t, protocol.ClusterVersion2, 10)
	l.registerModel(l.batchIndexes)
	l.publishBatch(10, "first")
	require.Empty(t, l.getLogIndex(poollog.GetVersion(l)).Refusal, "10 of 11 publishers")
	registration := l.planModel(l.batchIndexes)
	l.publishBatch(11, "first")
	require.Contains(t, l.getLogIndex(l.batchIndexes[11]+1).Refusal, "covers 10 of 12")

	// The fit that was running meanwhile covers 11 of 12.
	ledgertest.MustExecute(l.Ledger, ledgertest.StorageNode, registration)
	require.Empty(t, l.getLogIndex(poollog.GetVersion(l)).Refusal)
}

func TestHarmlessChangesKeepTheView(t *testing.T) {
	l := newViewLedger(t, protocol.ClusterVersion2, 10)
	version := l.registerModel(l.batchIndexes)
	l.publishBatch(0, "second")
	l.recallRelease(0, "second")
	for siteIndex := 10; siteIndex < 14; siteIndex++ {
		l.publishBatch(siteIndex, "first")
		l.suspendSite(siteIndex)
	}
	require.Equal(t, version-1, l.getLogIndex(poollog.GetVersion(l)).ModelIndex)
}

func TestModelNeedsFivePublishersForEachColluder(t *testing.T) {
	l := newViewLedger(t, protocol.ClusterVersion2, 9)
	requireNoChange(t, l.Ledger, protocol.CodeConflict, ledgertest.StorageNode, l.planModel(l.batchIndexes))
	l.publishBatch(9, "first")
	l.registerModel(l.batchIndexes)
}

func TestUpgradeWithdrawsOnlyUnsafeModels(t *testing.T) {
	tests := map[string]struct {
		publisherCount int
		change         func(*viewLedger)
	}{
		"":                  {11, func(*viewLedger) {}},
		"below the minimum": {5, func(*viewLedger) {}},
		"suspended site":    {11, unsafeChanges["suspended site site-003"]},
		"recalled":          {11, unsafeChanges["recalled"]},
		"rose from 2 to 3":  {11, unsafeChanges["colluder count"]},
	}
	for cause, test := range tests {
		t.Run(cause, func(t *testing.T) {
			l := newViewLedger(t, protocol.ClusterVersion1, test.publisherCount)
			modelIndex := l.registerModel(l.batchIndexes) - 1
			test.change(l)
			version := poollog.GetVersion(l)
			ledgertest.MustExecute(l.Ledger, ledgertest.Coordinator, ledger.RaiseClusterVersion{
				Version: protocol.ClusterVersion2, Coordinators: []string{ledgertest.Coordinator.Name},
			})
			require.Equal(t, modelIndex, l.getLogIndex(version).ModelIndex)
			refusal := l.getLogIndex(poollog.GetVersion(l)).Refusal
			require.Equal(t, cause == "", refusal == "")
			require.Contains(t, refusal, cause)
		})
	}
}

func TestRefusalWithdrawsTheModelOnceAndALaterModelEndsIt(t *testing.T) {
	l := newViewLedger(t, protocol.ClusterVersion5, 11)
	version := l.registerModel(l.batchIndexes)
	refusal := l.planModel(l.batchIndexes)
	refusal.Layout, refusal.Refusal = protocol.Layout{}, "one class remains"
	for range 2 {
		ledgertest.MustExecute(l.Ledger, ledgertest.StorageNode, refusal)
		require.Equal(t, version+1, poollog.GetVersion(l))
	}
	require.Equal(t, version-1, l.getLogIndex(version).ModelIndex)
	require.EqualValues(t, -1, l.getLogIndex(version+1).ModelIndex)
	require.Equal(t, refusal.Refusal, l.getLogIndex(version+1).Refusal)
	version = l.registerModel(l.batchIndexes)
	require.Equal(t, version-1, l.getLogIndex(version).ModelIndex)
}

func TestRefusalFollowsAWithdrawalDuringItsFit(t *testing.T) {
	l := newViewLedger(t, protocol.ClusterVersion5, 11)
	l.registerModel(l.batchIndexes)
	refusal := l.planModel(l.batchIndexes[1:])
	refusal.Layout, refusal.Refusal = protocol.Layout{}, "one class remains"
	l.recallRelease(0, "first")
	ledgertest.MustExecute(l.Ledger, ledgertest.StorageNode, refusal)
	require.Equal(t, refusal.Refusal, l.getLogIndex(poollog.GetVersion(l)).Refusal)
}

// newSuspendedLedger has a model of 10 publishers, and two suspended ones with the releases first and second.
func newSuspendedLedger(t *testing.T, version protocol.ClusterVersion) *viewLedger {
	l := newViewLedger(t, version, 12)
	for siteIndex := 10; siteIndex < 12; siteIndex++ {
		l.publishBatch(siteIndex, "second")
		l.suspendSite(siteIndex)
	}
	l.registerModel(l.batchIndexes[:10])
	return l
}

// recallAndReinstate recalls releaseIDs of both suspended sites. The empty ID selects all batches.
func (l *viewLedger) recallAndReinstate(releaseIDs ...string) {
	for siteIndex := 10; siteIndex < 12; siteIndex++ {
		site := ledgertest.GetSiteName(siteIndex)
		for _, releaseID := range releaseIDs {
			ledgertest.MustExecute(l.Ledger, ledgertest.Operator, ledger.Recall{
				RequestID: site + "-" + releaseID + "-recall", Site: site, ReleaseID: releaseID, Reason: "test",
			})
		}
		ledgertest.MustExecute(l.Ledger, ledgertest.Operator, ledger.SetSuspension{Name: site, Reason: "test"})
	}
}

func TestRecalledSiteIsAPublisherWhileItHasABatch(t *testing.T) {
	for _, test := range []struct {
		releaseIDs      []string
		expectedRefusal string
	}{
		{[]string{"first"}, "covers 10 of 12"},
		{[]string{"second"}, "covers 10 of 12"},
		{[]string{"first", "second"}, ""},
		{[]string{""}, ""},
	} {
		for _, isSealed := range []bool{false, true} {
			t.Run(fmt.Sprintf("%q, sealed %t", test.releaseIDs, isSealed), func(t *testing.T) {
				l := newSuspendedLedger(t, protocol.ClusterVersion4)
				if isSealed {
					seal := ledgertest.Tiles{}.PlanSeal(l, protocol.TileLeaves, len(l.batchIndexes))
					ledgertest.MustExecute(l.Ledger, ledgertest.Coordinator, *seal)
					require.EqualValues(t, len(l.batchIndexes), ledger.GetSealedEnd(l, protocol.TileLeaves))
				}
				l.recallAndReinstate(test.releaseIDs...)
				refusal := l.getLogIndex(poollog.GetVersion(l)).Refusal
				require.Equal(t, test.expectedRefusal == "", refusal == "", refusal)
				require.Contains(t, refusal, test.expectedRefusal)
			})
		}
	}
}

func TestUpgradeCountsThePublishersThatARecallRemoved(t *testing.T) {
	l := newSuspendedLedger(t, protocol.ClusterVersion3)
	l.recallAndReinstate("second")
	require.Empty(t, l.getLogIndex(poollog.GetVersion(l)).Refusal, "an old log must replay to the same state")
	ledgertest.MustExecute(l.Ledger, ledgertest.Coordinator, ledger.RaiseClusterVersion{
		Version: protocol.ClusterVersion4, Coordinators: []string{ledgertest.Coordinator.Name},
	})
	require.Contains(t, l.getLogIndex(poollog.GetVersion(l)).Refusal, "covers 10 of 12")
	requireNoChange(t, l.Ledger, protocol.CodeConflict, ledgertest.StorageNode, l.planModel(l.batchIndexes[:11][1:]))
}

func TestRecallOfASitesOnlyGeneratorReadsNoSealedHistory(t *testing.T) {
	countReads := func(batchCount int) int {
		l := newViewLedger(t, protocol.LatestClusterVersion, 1)
		for index := range batchCount {
			l.publishBatch(0, fmt.Sprint("release-", index))
		}
		seal := ledgertest.Tiles{}.PlanSeal(l, protocol.TileLeaves, len(l.batchIndexes))
		ledgertest.MustExecute(l.Ledger, ledgertest.Coordinator, *seal)
		manifest := ledgertest.NewManifest(ledgertest.GetSiteName(0), ledgertest.TableName, "first")
		store := &countingStore{ReadWriter: l.ReadWriter}
		l.ReadWriter = store
		ledgertest.MustExecute(l.Ledger, ledgertest.Operator,
			ledger.Recall{RequestID: "recall", Reason: "test", Site: manifest.Site, GeneratorID: manifest.GeneratorID})
		return store.readCount
	}
	// Both logs have the same number of complete subtrees, which an append reads.
	require.Equal(t, countReads(255), countReads(2047))
}
