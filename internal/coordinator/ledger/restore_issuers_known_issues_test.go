package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/repeated-restore-accepts-an-unauthorized-certificate.md.
func TestRepeatedRestoreRefusesTheCertificateOfAnUnauthorizedKeyReplacement(t *testing.T) {
	first, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	founder := ledgertest.Operator.Name
	for _, l := range []*ledgertest.Ledger{first, archive} {
		applyOperatorSteps(t, l, []operatorStep{
			{founder, "founder", "invite", "deputy", "a"}, {"", "old", "join", "deputy", "a"},
		})
	}
	executeSuspension(archive, ledgertest.Operator, "deputy", true)
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	applyOperatorSteps(t, first, []operatorStep{
		{"deputy", "old", "replace", founder, "b"}, {"", "unauthorized", "join", founder, "b"},
	})
	replaceRestore(first, archive)

	member := ledger.GetMember(archive, founder)
	require.NoError(t, member.CheckKey(ledgertest.MakeDigest("founder")))
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Error(t, member.CheckKey(ledgertest.MakeDigest("unauthorized")))
	})
}
