package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/keys/join-before-resume-readmits-an-undone-join.md.
func TestJoinBeforeResumeAdmitsNoKeyOfAnUndoneJoin(t *testing.T) {
	first, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	founder := ledgertest.Operator.Name
	for _, l := range []*ledgertest.Ledger{first, archive} {
		applyOperatorSteps(t, l, []operatorStep{{founder, "founder", "invite", "deputy", "a"}})
	}
	applyOperatorSteps(t, archive, []operatorStep{{founder, "founder", "cancel", "deputy", ""}})
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	applyOperatorSteps(t, first, []operatorStep{{"", "unauthorized", "join", "deputy", "a"}})
	replaceRestore(first, archive)
	applyOperatorSteps(t, archive, []operatorStep{
		{founder, "founder", "invite", "deputy", "b"}, {"", "deputy", "join", "deputy", "b"},
	})

	member := ledger.GetMember(archive, "deputy")
	require.NoError(t, member.CheckKey(ledgertest.MakeDigest("deputy")))
	require.Error(t, member.CheckKey(ledgertest.MakeDigest("unauthorized")))
}

func TestRepeatedRestoreTreatsNoFirstJoinAsARevocation(t *testing.T) {
	first, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	ledger.BeginRestore(first, first.TimeMs, "a backup")
	for token, l := range map[string]*ledgertest.Ledger{"a": archive, "b": first} {
		applyOperatorSteps(t, l, []operatorStep{
			{ledgertest.Operator.Name, "founder", "invite", "deputy", token}, {"", "deputy", "join", "deputy", token},
		})
	}
	require.Error(t, ledger.GetMember(first, "deputy").CheckKey(ledgertest.MakeDigest("lost")))
	expected := ledger.GetMember(archive, "deputy")
	replaceRestore(first, archive)

	require.Equal(t, expected, ledger.GetMember(archive, "deputy"))
	for _, isRevocation := range []bool{false, true} {
		decision := protocol.LostDecision{Name: "deputy", IsRevocation: isRevocation}
		decision.Revision = ledger.GetRevision(first)
		require.False(t, ledger.NeedsRecovery(archive, decision))
	}
}
