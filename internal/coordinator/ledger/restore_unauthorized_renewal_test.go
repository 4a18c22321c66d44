package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/keys/repeated-restore-keeps-an-unauthorized-renewal.md.
func TestRepeatedRestoreRefusesAnUnauthorizedRenewalOfAnAuditor(t *testing.T) {
	first, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	auditor := protocol.Peer{Name: "inspector", Role: protocol.RoleAuditor}
	deputy := protocol.Peer{Name: "deputy", Role: protocol.RoleOperator}
	for _, l := range []*ledgertest.Ledger{first, archive} {
		ledgertest.MustExecute(l, anonymousPeer, inviteMember(l, auditor))
		ledgertest.MustExecute(l, anonymousPeer, inviteMember(l, deputy))
	}
	executeSuspension(archive, ledgertest.Operator, deputy.Name, true)
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	join := ledger.Join{
		Name: auditor.Name, TokenDigest: ledgertest.MakeDigest("a"), KeyDigest: ledgertest.MakeDigest("unauthorized"),
	}
	ledgertest.MustExecute(first, deputy, ledger.Invite{Peer: auditor, TokenDigest: join.TokenDigest, IsRenewal: true})
	ledgertest.MustExecute(first, anonymousPeer, join)
	replaceRestore(first, archive)

	err := ledger.GetMember(archive, auditor.Name).CheckKey(join.KeyDigest)
	require.Error(t, err)
}
