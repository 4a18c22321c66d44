package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/keys/repeated-restore-reopens-a-renewal.md.
func TestRepeatedRestoreDoesNotReopenARedeemedRenewal(t *testing.T) {
	first, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	deputy := protocol.Peer{Name: "deputy", Role: protocol.RoleOperator}
	renewal := ledger.Invite{Peer: deputy, TokenDigest: ledgertest.MakeDigest("renewal"), IsRenewal: true}
	for _, l := range []*ledgertest.Ledger{first, archive} {
		ledgertest.MustExecute(l, anonymousPeer, inviteMember(l, deputy))
		ledgertest.MustExecute(l, ledgertest.Operator, renewal)
	}
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	join := ledger.Join{Name: deputy.Name, TokenDigest: renewal.TokenDigest, KeyDigest: ledgertest.MakeDigest("own")}
	ledgertest.MustExecute(first, anonymousPeer, join)
	join.KeyDigest = ledgertest.MakeDigest("other")
	require.Error(t, join.CheckInvitation(first, first.TimeMs))

	replaceRestore(first, archive)
	ledgertest.MustExecute(archive, ledgertest.Operator, ledger.Resume{})
	err := join.CheckInvitation(archive, archive.TimeMs)
	require.Error(t, err)
}

// redeemRenewalDuringRestore writes one renewal invitation to every ledger, and redeems it in a restore of the first.
func redeemRenewalDuringRestore(peer protocol.Peer, ledgers ...*ledgertest.Ledger) ledger.Join {
	renewal := ledger.Invite{Peer: peer, TokenDigest: ledgertest.MakeDigest("renewal"), IsRenewal: true}
	for _, l := range ledgers {
		ledgertest.MustExecute(l, ledgertest.Operator, renewal)
	}
	ledger.BeginRestore(ledgers[0], ledgers[0].TimeMs, "a backup")
	join := ledger.Join{Name: peer.Name, TokenDigest: renewal.TokenDigest, KeyDigest: ledgertest.MakeDigest("own")}
	ledgertest.MustExecute(ledgers[0], anonymousPeer, join)
	return join
}

func TestLastOperatorRepeatsItsRenewalAfterEachRepeatedRestore(t *testing.T) {
	for _, version := range []protocol.ClusterVersion{protocol.ClusterVersion3, protocol.ClusterVersion4} {
		ledgers := []*ledgertest.Ledger{
			ledgertest.NewLedger(7, false),
			ledgertest.NewLedgerAtVersion(version, 7, false),
			ledgertest.NewLedgerAtVersion(version, 7, false),
		}
		join := redeemRenewalDuringRestore(ledgertest.Operator, ledgers...)
		otherJoin := join
		otherJoin.KeyDigest = ledgertest.MakeDigest("other")
		for index, archive := range ledgers[1:] {
			replaceRestore(ledgers[index], archive)
			requireNoChange(t, archive, protocol.CodeForbidden, anonymousPeer, otherJoin)
			require.Equal(t, join.KeyDigest, ledger.GetCertificateKeyDigest(archive, join.Name))
			ledgertest.MustExecute(archive, anonymousPeer, join)
			require.NoError(t, ledger.GetMember(archive, join.Name).CheckKey(join.KeyDigest))
		}
	}
}

func TestRepeatedRestoreKeepsALaterInvitationOpen(t *testing.T) {
	first, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	join := redeemRenewalDuringRestore(ledgertest.Operator, first, archive)
	join.TokenDigest, join.KeyDigest = ledgertest.MakeDigest("later"), ledgertest.MakeDigest("other")
	renewal := ledger.Invite{Peer: ledgertest.Operator, TokenDigest: join.TokenDigest, IsRenewal: true}
	ledgertest.MustExecute(archive, ledgertest.Operator, renewal)
	replaceRestore(first, archive)
	ledgertest.MustExecute(archive, anonymousPeer, join)
}

func TestRepeatedRestoreCancelsTheRedeemedRenewalOfASuspendedMember(t *testing.T) {
	first, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	deputy := protocol.Peer{Name: "deputy", Role: protocol.RoleOperator}
	for _, l := range []*ledgertest.Ledger{first, archive} {
		ledgertest.MustExecute(l, anonymousPeer, inviteMember(l, deputy))
	}
	join := redeemRenewalDuringRestore(deputy, first, archive)
	executeSuspension(archive, ledgertest.Operator, deputy.Name, true)
	replaceRestore(first, archive)
	executeSuspension(archive, ledgertest.Operator, deputy.Name, false)
	require.NotEqual(t, join.KeyDigest, ledger.GetCertificateKeyDigest(archive, deputy.Name))
	join.KeyDigest = ledgertest.MakeDigest("other")
	requireNoChange(t, archive, protocol.CodeForbidden, anonymousPeer, join)
}

func TestRepeatedRestoreCancelsARedeemedKeyReplacement(t *testing.T) {
	first, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	deputy := protocol.Peer{Name: "deputy", Role: protocol.RoleOperator}
	replacement := ledger.ReplaceKey{Peer: deputy, TokenDigest: ledgertest.MakeDigest("replacement")}
	for _, l := range []*ledgertest.Ledger{first, archive} {
		ledgertest.MustExecute(l, anonymousPeer, inviteMember(l, deputy))
		ledgertest.MustExecute(l, ledgertest.Operator, replacement)
	}
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	join := ledger.Join{
		Name:        deputy.Name,
		TokenDigest: replacement.TokenDigest,
		KeyDigest:   ledgertest.MakeDigest("own"),
	}
	ledgertest.MustExecute(first, anonymousPeer, join)
	replaceRestore(first, archive)
	executeSuspension(archive, ledgertest.Operator, deputy.Name, false)
	join.KeyDigest = ledgertest.MakeDigest("other")
	requireNoChange(t, archive, protocol.CodeForbidden, anonymousPeer, join)

	replacement.TokenDigest = ledgertest.MakeDigest("later")
	join.TokenDigest = replacement.TokenDigest
	ledgertest.MustExecute(archive, ledgertest.Operator, replacement)
	ledgertest.MustExecute(archive, anonymousPeer, join)
}
