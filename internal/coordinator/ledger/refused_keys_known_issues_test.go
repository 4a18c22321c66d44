package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

var deputyOperator = protocol.Peer{Name: "deputy", Role: protocol.RoleOperator}

// joinWithKey makes peer redeem an invitation of issuer, which is a renewal if peer is a member.
func joinWithKey(l *ledgertest.Ledger, issuer, peer protocol.Peer, key string) {
	tokenDigest := ledgertest.MakeDigest(issuer.Name + peer.Name + key)
	isRenewal := ledger.GetMember(l, peer.Name).Name != ""
	ledgertest.MustExecute(l, issuer, ledger.Invite{Peer: peer, TokenDigest: tokenDigest, IsRenewal: isRenewal})
	join := ledger.Join{Name: peer.Name, TokenDigest: tokenDigest, KeyDigest: ledgertest.MakeDigest(key)}
	ledgertest.MustExecute(l, anonymousPeer, join)
}

// See journal/bugs/recovery/repeated-restore-accepts-an-unauthorized-certificate.md.
func TestRepeatedRestoreRefusesAnUnauthorizedKeyOfAnInactiveFounder(t *testing.T) {
	founder := ledgertest.Operator.Name
	// The suspension is the only command at cluster version 4 before the restore.
	checkUnauthorizedKey := func(suspendingOperator string) error {
		newLedger := func() *ledgertest.Ledger {
			l := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion3, 7, false)
			joinWithKey(l, ledgertest.Operator, deputyOperator, "deputy")
			joinWithKey(l, ledgertest.Operator, protocol.Peer{Name: "third", Role: protocol.RoleOperator}, "third")
			upgradeToClusterVersion4(l)
			return l
		}
		first, archive := newLedger(), newLedger()
		applyOperatorSteps(t, archive, []operatorStep{
			{suspendingOperator, suspendingOperator, "suspend", "deputy", ""},
		})
		ledger.BeginRestore(first, first.TimeMs, "a backup")
		applyOperatorSteps(t, first, []operatorStep{
			{"deputy", "deputy", "renew", founder, "b"}, {"", "unauthorized", "join", founder, "b"},
		})
		replaceRestore(first, archive)
		member := ledger.GetMember(archive, founder)
		require.NoError(t, member.CheckKey(ledgertest.MakeDigest(founder)))
		return member.CheckKey(ledgertest.MakeDigest("unauthorized"))
	}
	require.Error(t, checkUnauthorizedKey(founder))
	err := checkUnauthorizedKey("third")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}

// See journal/bugs/recovery/repeated-restore-refuses-an-earlier-valid-key.md.
func TestRepeatedRestoreKeepsAKeyRenewedBeforeClusterVersion4(t *testing.T) {
	reader := protocol.Peer{Name: "analyst", Role: protocol.RoleReader}
	olderKeyDigest := ledgertest.MakeDigest("older")
	checkOlderKey := func(renewalVersion protocol.ClusterVersion) error {
		newLedger := func() *ledgertest.Ledger {
			l := ledgertest.NewLedgerAtVersion(renewalVersion, 7, false)
			joinWithKey(l, ledgertest.Operator, deputyOperator, "deputy")
			joinWithKey(l, ledgertest.Operator, reader, "older")
			joinWithKey(l, ledgertest.Operator, reader, "newer")
			if renewalVersion < protocol.ClusterVersion4 {
				upgradeToClusterVersion4(l)
			}
			return l
		}
		first, archive := newLedger(), newLedger()
		require.NoError(t, ledger.GetMember(archive, reader.Name).CheckKey(olderKeyDigest))
		executeSuspension(archive, ledgertest.Operator, deputyOperator.Name, true)
		ledger.BeginRestore(first, first.TimeMs, "a backup")
		joinWithKey(first, deputyOperator, reader, "older")
		replaceRestore(first, archive)
		return ledger.GetMember(archive, reader.Name).CheckKey(olderKeyDigest)
	}
	require.NoError(t, checkOlderKey(protocol.ClusterVersion4))
	err := checkOlderKey(protocol.ClusterVersion3)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
