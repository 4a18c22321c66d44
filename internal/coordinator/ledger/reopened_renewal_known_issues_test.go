package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/repeated-restore-reopens-a-renewal.md.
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
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}
