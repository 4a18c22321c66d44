package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/recovery/repeated-restore-refuses-an-earlier-valid-key.md.
func TestRepeatedRestoreKeepsAKeyThatWasValidBeforeItsRenewal(t *testing.T) {
	reader := protocol.Peer{Name: "analyst", Role: protocol.RoleReader}
	joinReader := func(l *ledgertest.Ledger, issuer protocol.Peer, token, key string, isRenewal bool) {
		tokenDigest := ledgertest.MakeDigest(token)
		ledgertest.MustExecute(l, issuer, ledger.Invite{Peer: reader, TokenDigest: tokenDigest, IsRenewal: isRenewal})
		join := ledger.Join{Name: reader.Name, TokenDigest: tokenDigest, KeyDigest: ledgertest.MakeDigest(key)}
		ledgertest.MustExecute(l, anonymousPeer, join)
	}
	first, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	for _, l := range []*ledgertest.Ledger{first, archive} {
		applyOperatorSteps(t, l, []operatorStep{
			{ledgertest.Operator.Name, "founder", "invite", "deputy", "a"}, {"", "deputy", "join", "deputy", "a"},
		})
		joinReader(l, ledgertest.Operator, "b", "older", false)
		joinReader(l, ledgertest.Operator, "c", "newer", true)
		joinReader(l, ledgertest.Operator, "e", "newest", true)
	}
	checkOlderKey := func() error {
		return ledger.GetMember(archive, reader.Name).CheckKey(ledgertest.MakeDigest("older"))
	}
	require.NoError(t, checkOlderKey())
	executeSuspension(archive, ledgertest.Operator, "deputy", true)
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	joinReader(first, protocol.Peer{Name: "deputy", Role: protocol.RoleOperator}, "d", "older", true)
	joinReader(first, protocol.Peer{Name: "deputy", Role: protocol.RoleOperator}, "f", "unauthorized", true)
	replaceRestore(first, archive)

	require.NoError(t, checkOlderKey())
	require.Error(t, ledger.GetMember(archive, reader.Name).CheckKey(ledgertest.MakeDigest("unauthorized")))
	require.Equal(t, []string{reader.Name}, ledger.GetSupersededRestore(archive).ListRefusedJoins(archive))
}
