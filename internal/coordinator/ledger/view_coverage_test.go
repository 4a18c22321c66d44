package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
)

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
