package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/recovery/resume-revokes-a-replaced-key-again.md.
func TestKeyReplacementRepeatsNoRevocationOfAnotherMember(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	applyOperatorSteps(t, l, []operatorStep{newDeputyCommand("invite", "a"), newDeputyJoin("first", "a")})
	revocation := protocol.LostDecision{
		Name: ledgertest.Operator.Name, IsRevocation: true, Revision: ledger.GetRevision(l) + 1,
	}
	ledger.BeginRestore(l, l.TimeMs, "a backup")
	applyOperatorSteps(t, l, []operatorStep{newDeputyCommand("replace", "b")})
	require.True(t, ledger.NeedsRecovery(l, revocation))
}
