package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/repeated-restore-locks-out-a-rekeyed-operator.md.
func TestRepeatedRestoreAdmitsTheKeyThatOverwroteAReplacementKey(t *testing.T) {
	first, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	founder := ledgertest.Operator.Name
	for _, l := range []*ledgertest.Ledger{first, archive} {
		applyOperatorSteps(t, l, []operatorStep{
			{founder, "initial", "invite", "deputy", "a"}, {"", "deputy", "join", "deputy", "a"},
			{"deputy", "deputy", "replace", founder, "b"}, {"", "second", "join", founder, "b"},
		})
	}
	applyOperatorSteps(t, archive, []operatorStep{{founder, "second", "replace", "deputy", "c"}})
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	applyOperatorSteps(t, first, []operatorStep{{"deputy", "deputy", "replace", founder, "d"}})
	join := ledger.Join{
		Name: founder, TokenDigest: ledgertest.MakeDigest("d"),
		KeyDigest: ledgertest.MakeDigest("third"), PreviousKeyDigest: ledgertest.MakeDigest("second"),
	}
	ledgertest.MustExecute(first, anonymousPeer, join)
	replaceRestore(first, archive)

	err := ledger.GetMember(archive, founder).CheckKey(join.KeyDigest)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
