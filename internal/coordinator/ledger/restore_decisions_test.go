package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestSuspensionDuringARestoreLeavesPendingReleasesToResume(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	l.CalibrateTable()
	sequence := registerSiteRelease(l, 6, "pending")
	ledger.BeginRestore(l, l.TimeMs, "a backup")
	suspension := ledger.SetSuspension{Name: ledgertest.GetSiteName(6), IsSuspended: true, Reason: "test"}
	ledgertest.MustExecute(l, ledgertest.Operator, suspension)
	require.Equal(t, protocol.StatePending, ledger.GetRelease(l, sequence).State)
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.Resume{})
	require.Equal(t, protocol.StateRejected, ledger.GetRelease(l, sequence).State)
}

func TestNonMemberCannotChargeAfterItHasConfirmedItsCharges(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	setMembership(l, ledger.SetTableMembership{Members: listSiteNames(0, 6)})
	outsider := protocol.Peer{Name: ledgertest.GetSiteName(6), Role: protocol.RoleSite}
	ledger.BeginRestore(l, l.TimeMs, "a backup")
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.Resume{})
	ledgertest.MustExecute(l, outsider, ledger.ConfirmCharges{RestoreID: ledger.GetDirectory(l).RestoreID})
	charge := ledgertest.NewCharge(outsider.Name, ledgertest.TableName, protocol.ArtifactGenerator)
	charge.ArtifactID[0]++
	requireNoChange(t, l, protocol.CodeForbidden, outsider, ledger.ChargeArtifact(charge))
}

// These need no record, because a restore acknowledges none of them, not even a repeat.
func TestRestoreRefusesARepeatOfARecallOrARevocation(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	site := protocol.Peer{Name: ledgertest.GetSiteName(6), Role: protocol.RoleSite}
	recall := ledger.Recall{RequestID: "recall", Site: site.Name, Reason: "test"}
	revocation := ledger.ReplaceKey{Peer: site, TokenDigest: ledgertest.MakeDigest("token")}
	ledgertest.MustExecute(l, ledgertest.Operator, recall)
	ledgertest.MustExecute(l, ledgertest.Operator, revocation)
	ledger.BeginRestore(l, l.TimeMs, "a backup")
	requireNoChange(t, l, protocol.CodeNotReady, ledgertest.Operator, recall)
	requireNoChange(t, l, protocol.CodeNotReady, ledgertest.Operator, revocation)
}

func TestRequestsOfARestoreAreRecordedOnlyFromClusterVersion4(t *testing.T) {
	for _, version := range []protocol.ClusterVersion{protocol.ClusterVersion3, protocol.ClusterVersion4} {
		l := ledgertest.NewLedgerAtVersion(version, 7, false)
		site := ledgertest.GetSiteName(6)
		suspension := ledger.SetSuspension{Name: site, IsSuspended: true, Reason: "test"}
		ledgertest.MustExecute(l, ledgertest.Operator, suspension)
		ledger.BeginRestore(l, l.TimeMs, "a backup")
		before := dumpStore(l)
		ledgertest.MustExecute(l, ledgertest.Operator, suspension)
		ledgertest.MustExecute(l, ledgertest.Operator, ledger.SetLimits{Site: site})
		ledgertest.MustExecute(l, ledgertest.Operator, ledger.ChangeStorageNodes{Remove: []string{"absent"}})
		superseded := ledger.DescribeSupersededRestore(l)
		require.Equal(t, version == protocol.ClusterVersion3, superseded.MayLackRequests)
		if superseded.MayLackRequests {
			require.Equal(t, before, dumpStore(l))
		} else {
			require.Equal(t, []string{site}, superseded.SuspendedNames)
		}
	}
}

func TestLimitsRequestIsRepeatedOnlyOnAStateThatLacksIt(t *testing.T) {
	site := ledgertest.GetSiteName(6)
	setQuota := func(l *ledgertest.Ledger, quotaBytes int64) int64 {
		command := ledger.SetLimits{Site: site, QuotaBytes: quotaBytes}
		return ledgertest.MustExecute(l, ledgertest.Operator, command).QuotaBytes
	}
	resumed := ledgertest.NewLedger(7, false)
	ledger.BeginRestore(resumed, resumed.TimeMs, "a backup")
	setQuota(resumed, 1)
	requests := ledger.ListLimitsRequests(resumed)
	ledgertest.MustExecute(resumed, ledgertest.Operator, ledger.Resume{})
	setQuota(resumed, 2)
	restoredLater := ledgertest.NewLedger(7, false)
	ledger.BeginRestore(restoredLater, resumed.TimeMs+1, "a backup")
	setQuota(restoredLater, 3)

	// Each archive replaces the one before it. The first lacks the site.
	archives := []*ledgertest.Ledger{ledgertest.NewLedger(6, false), ledgertest.NewLedger(7, false), resumed}
	for index, archive := range archives {
		timeMs := resumed.TimeMs + int64(index) + 1
		require.Equal(t, index == 0, len(ledger.RepeatLimitsRequests(archive, timeMs, requests)) > 0)
		ledger.BeginRestore(archive, timeMs, "an archive")
		requests = ledger.ListLimitsRequests(archive)
	}
	require.Empty(t, ledger.RepeatLimitsRequests(restoredLater, resumed.TimeMs+2, requests))
	require.EqualValues(t, 1, setQuota(archives[1], 0))
	require.EqualValues(t, 2, setQuota(resumed, 0))
	require.EqualValues(t, 3, setQuota(restoredLater, 0))
}
