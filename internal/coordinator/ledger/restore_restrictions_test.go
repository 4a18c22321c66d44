package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

var anonymousPeer = protocol.Peer{Role: protocol.RoleAnonymous}

// replaceRestore makes archive replace the restored state, as the replay of an archive does.
func replaceRestore(restored, archive *ledgertest.Ledger) (repeated []protocol.LostDecision, exemptName string) {
	superseded := ledger.DescribeSupersededRestore(restored)
	archive.TimeMs = restored.TimeMs + 1000
	ledger.BeginRestore(archive, archive.TimeMs, "an archive")
	ledger.SupersedeRestore(archive, superseded)
	repeated, exemptName = ledger.RepeatRestrictions(archive, archive.TimeMs, superseded, ledgertest.Operator.Name)
	ledger.RepeatCancellations(archive, archive.TimeMs, superseded)
	ledger.RepeatRenewals(archive, archive.TimeMs, superseded)
	return repeated, exemptName
}

func executeSuspension(l *ledgertest.Ledger, actor protocol.Peer, name string, isSuspended bool) {
	ledgertest.MustExecute(l, actor, ledger.SetSuspension{Name: name, IsSuspended: isSuspended, Reason: "test"})
}

func inviteMember(l *ledgertest.Ledger, peer protocol.Peer) ledger.Join {
	tokenDigest := ledgertest.MakeDigest(peer.Name)
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.Invite{Peer: peer, TokenDigest: tokenDigest})
	return ledger.Join{Name: peer.Name, TokenDigest: tokenDigest, KeyDigest: ledgertest.MakeDigest("key")}
}

func TestThirdRestoreRepeatsTheRestrictionsOfBothEarlierOnes(t *testing.T) {
	first, second := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	third := ledgertest.NewLedger(7, false)
	names := listSiteNames(0, 4)
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	executeSuspension(first, ledgertest.Operator, names[0], true)
	executeSuspension(first, ledgertest.Operator, names[1], true)
	ledgertest.MustExecute(first, ledgertest.Operator, ledger.RecoverRevocation(names[2]))
	repeated, _ := replaceRestore(first, second)
	require.Equal(t, []protocol.LostDecision{
		{Name: names[0]}, {Name: names[1]}, {Name: names[2], IsRevocation: true}, {Name: names[2]},
	}, repeated)

	executeSuspension(second, ledgertest.Operator, names[1], false)
	executeSuspension(second, ledgertest.Operator, names[3], true)
	replaceRestore(second, third)
	for index, expected := range []bool{true, false, true, true} {
		require.Equal(t, expected, ledger.GetMember(third, names[index]).IsSuspended, names[index])
		require.Equal(t, index == 2, ledger.HasUnassignedKey(third, names[index]), names[index])
	}
}

func TestRepeatedSuspensionLeavesPendingReleasesToResume(t *testing.T) {
	for _, version := range []protocol.ClusterVersion{protocol.ClusterVersion3, protocol.ClusterVersion4} {
		first := ledgertest.NewLedgerAtVersion(version, 7, false)
		second := ledgertest.NewLedgerAtVersion(version, 7, false)
		second.CalibrateTable()
		sequence := registerSiteRelease(second, 6, "pending")
		ledger.BeginRestore(first, first.TimeMs, "a backup")
		executeSuspension(first, ledgertest.Operator, ledgertest.GetSiteName(6), true)
		replaceRestore(first, second)
		require.True(t, ledger.GetMember(second, ledgertest.GetSiteName(6)).IsSuspended)
		require.Equal(t, protocol.StatePending, ledger.GetRelease(second, sequence).State)
	}
}

func TestRepeatedRestoreReopensNoInvitationOfARestrictedMember(t *testing.T) {
	first, second := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	var joins []ledger.Join
	for _, name := range []string{"suspended", "lost"} {
		peer := protocol.Peer{Name: name, Role: protocol.RoleReader}
		inviteMember(second, peer)
		joins = append(joins, inviteMember(first, peer))
	}
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	ledgertest.MustExecute(first, anonymousPeer, joins[0])
	executeSuspension(first, ledgertest.Operator, "suspended", true)
	ledgertest.MustExecute(first, ledgertest.Operator, ledger.RecoverRevocation("lost"))
	replaceRestore(first, second)
	for _, join := range joins {
		requireNoChange(t, second, protocol.CodeForbidden, anonymousPeer, join)
	}
}

func TestRepeatedRestoreKeepsTheFounderIfItLosesTheOnlyActiveOperator(t *testing.T) {
	first, second := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	successor := protocol.Peer{Name: "successor", Role: protocol.RoleOperator}
	vice := protocol.Peer{Name: "vice", Role: protocol.RoleOperator}
	for _, l := range []*ledgertest.Ledger{first, second} {
		ledgertest.MustExecute(l, anonymousPeer, inviteMember(l, vice))
	}
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	ledgertest.MustExecute(first, anonymousPeer, inviteMember(first, successor))
	executeSuspension(first, successor, vice.Name, true)
	executeSuspension(first, successor, ledgertest.Operator.Name, true)
	repeated, exemptName := replaceRestore(first, second)
	require.Equal(t, []protocol.LostDecision{{Name: vice.Name}}, repeated)
	require.Equal(t, ledgertest.Operator.Name, exemptName)
	decision := protocol.LostDecision{Name: exemptName, Revision: ledger.GetRevision(first)}
	require.False(t, ledger.NeedsRecovery(second, decision))
}

func TestRestoreRefusesRevocationsBelowClusterVersion4(t *testing.T) {
	l := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion3, 7, false)
	inviteMember(l, protocol.Peer{Name: "deputy", Role: protocol.RoleOperator})
	ledger.BeginRestore(l, l.TimeMs, "a backup")
	requireNoChange(t, l, protocol.CodeNotReady, ledgertest.Operator, ledger.CancelInvitation("deputy"))
	site := ledger.GetMember(l, ledgertest.GetSiteName(0)).Peer
	requireNoChange(t, l, protocol.CodeNotReady, ledgertest.Operator, ledger.ReplaceKey{Peer: site})
}

func TestThirdRestoreRepeatsACancellationOrSuspendsItsMember(t *testing.T) {
	for _, isRedeemed := range []bool{false, true} {
		first, second := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
		third := ledgertest.NewLedger(7, false)
		deputy := protocol.Peer{Name: "deputy", Role: protocol.RoleOperator}
		join := inviteMember(third, deputy)
		if isRedeemed {
			ledgertest.MustExecute(third, anonymousPeer, join)
		}
		ledger.BeginRestore(first, first.TimeMs, "a backup")
		inviteMember(first, deputy)
		ledgertest.MustExecute(first, ledgertest.Operator, ledger.CancelInvitation(deputy.Name))
		replaceRestore(first, second)
		replaceRestore(second, third)
		require.Error(t, join.CheckInvitation(third, third.TimeMs))
		require.Equal(t, isRedeemed, ledger.GetMember(third, deputy.Name).IsSuspended)
	}
}

func TestRepeatedRestoreKeepsTheReplacementOfAnUnassignedKey(t *testing.T) {
	for _, isRedeemed := range []bool{false, true} {
		first, second := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
		peer := protocol.Peer{Name: "rekeyed", Role: protocol.RoleReader}
		oldToken, newToken := ledgertest.MakeDigest("old token"), ledgertest.MakeDigest("new token")
		for _, l := range []*ledgertest.Ledger{first, second} {
			ledgertest.MustExecute(l, anonymousPeer, inviteMember(l, peer))
			ledgertest.MustExecute(l, ledgertest.Operator, ledger.ReplaceKey{Peer: peer, TokenDigest: oldToken})
		}
		join := ledger.Join{Name: peer.Name, TokenDigest: oldToken, KeyDigest: ledgertest.MakeDigest("second key")}
		if isRedeemed {
			ledgertest.MustExecute(second, anonymousPeer, join)
		}
		ledger.BeginRestore(first, first.TimeMs, "a backup")
		for range 2 { // A client repeats a request whose reply is lost.
			ledgertest.MustExecute(first, ledgertest.Operator, ledger.ReplaceKey{Peer: peer, TokenDigest: newToken})
		}
		replaceRestore(first, second)
		require.True(t, ledger.HasUnassignedKey(second, peer.Name))
		requireNoChange(t, second, protocol.CodeForbidden, anonymousPeer, join)
	}
}

func TestThirdRestoreAdmitsOnlyTheNewKeyOfALostSuspendedMember(t *testing.T) {
	first, second := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	third := ledgertest.NewLedger(7, false)
	peer := protocol.Peer{Name: "deputy", Role: protocol.RoleOperator}
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	ledgertest.MustExecute(first, anonymousPeer, inviteMember(first, peer))
	executeSuspension(first, ledgertest.Operator, peer.Name, true)
	replaceRestore(first, second)
	replaceRestore(second, third)
	join := inviteMember(third, peer)
	join.KeyDigest = ledgertest.MakeDigest("second key")
	ledgertest.MustExecute(third, anonymousPeer, join)
	require.Equal(t, join.KeyDigest, ledger.GetMember(third, peer.Name).KeyDigest)
}

func TestCancelledRenewalSuspendsOnlyAMemberThatRedeemedAnotherInvitation(t *testing.T) {
	for _, isRedeemed := range []bool{false, true} {
		first, second := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
		third := ledgertest.NewLedger(7, false)
		peer := protocol.Peer{Name: "renewed", Role: protocol.RoleReader}
		var join ledger.Join
		for _, l := range []*ledgertest.Ledger{first, second, third} {
			join = inviteMember(l, peer)
			ledgertest.MustExecute(l, anonymousPeer, join)
		}
		join.TokenDigest = ledgertest.MakeDigest("renewal")
		renewal := ledger.Invite{Peer: peer, TokenDigest: join.TokenDigest, IsRenewal: true}
		if isRedeemed {
			ledgertest.MustExecute(third, ledgertest.Operator, renewal)
			ledgertest.MustExecute(third, anonymousPeer, join)
		}
		ledger.BeginRestore(first, first.TimeMs, "a backup")
		ledgertest.MustExecute(first, ledgertest.Operator, renewal)
		ledgertest.MustExecute(first, ledgertest.Operator, ledger.CancelInvitation(peer.Name))
		repeated, _ := replaceRestore(first, second)
		require.Empty(t, repeated)
		replaceRestore(second, third)
		require.Equal(t, isRedeemed, ledger.GetMember(third, peer.Name).IsSuspended)
	}
}

func TestLastOperatorKeepsItsNewestKeyInEachRepeatedRestore(t *testing.T) {
	for _, state := range []string{"invited", "joined", "suspended"} {
		first, second := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
		third := ledgertest.NewLedger(7, false)
		founder, deputy := ledgertest.Operator, protocol.Peer{Name: "deputy", Role: protocol.RoleOperator}
		join := ledger.Join{Name: founder.Name, TokenDigest: ledgertest.MakeDigest("token")}
		ledger.BeginRestore(first, first.TimeMs, "a backup")
		ledgertest.MustExecute(first, anonymousPeer, inviteMember(first, deputy))
		ledgertest.MustExecute(first, deputy, ledger.ReplaceKey{Peer: founder, TokenDigest: join.TokenDigest})
		if state != "invited" {
			join.KeyDigest = ledgertest.MakeDigest("second key")
			ledgertest.MustExecute(first, anonymousPeer, join)
		}
		if state == "suspended" {
			executeSuspension(first, deputy, founder.Name, true)
		}
		_, exemptName := replaceRestore(first, second)
		require.Equal(t, state != "joined", exemptName == founder.Name, state)
		replaceRestore(second, third)
		for _, l := range []*ledgertest.Ledger{second, third} {
			member := ledger.GetMember(l, founder.Name)
			require.Equal(t, join.KeyDigest, member.KeyDigest, state)
			require.False(t, member.IsSuspended, state)
		}
	}
}

func TestLastOperatorGetsNoKeyOfAReaderWithItsName(t *testing.T) {
	first, second := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	deputy := protocol.Peer{Name: "deputy", Role: protocol.RoleOperator}
	reader := protocol.Peer{Name: deputy.Name, Role: protocol.RoleReader}
	ledgertest.MustExecute(second, anonymousPeer, inviteMember(second, deputy))
	executeSuspension(second, deputy, ledgertest.Operator.Name, true)
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	join := inviteMember(first, reader)
	ledgertest.MustExecute(first, anonymousPeer, join)
	join.TokenDigest, join.KeyDigest = ledgertest.MakeDigest("token"), ledgertest.MakeDigest("second key")
	ledgertest.MustExecute(first, ledgertest.Operator, ledger.ReplaceKey{Peer: reader, TokenDigest: join.TokenDigest})
	ledgertest.MustExecute(first, anonymousPeer, join)
	replaceRestore(first, second)
	require.Zero(t, ledger.GetMember(second, deputy.Name).KeyDigest)
}
