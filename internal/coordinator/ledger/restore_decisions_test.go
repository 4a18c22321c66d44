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
