package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

func newDeputyCommand(command, token string) operatorStep {
	return operatorStep{ledgertest.Operator.Name, "founder", command, "deputy", token}
}

func newDeputyJoin(key, token string) operatorStep {
	return operatorStep{"", key, "join", "deputy", token}
}

// See journal/bugs/keys/used-invitation-redeemed-before-resume.md.
func TestLostJoinIsComparedWithTheKeyOfASecondRedemption(t *testing.T) {
	type steps = []operatorStep
	invite, renew := newDeputyCommand("invite", "a"), newDeputyCommand("renew", "b")
	joinFirst, joinOther := newDeputyJoin("first", "a"), newDeputyJoin("other", "a")
	suspendFounder := operatorStep{"deputy", "other", "suspend", ledgertest.Operator.Name, ""}
	for name, testCase := range map[string]struct {
		restore       steps
		needsRecovery bool
	}{
		"other key":           {steps{joinOther}, true},
		"other key, renewed":  {steps{joinOther, renew, newDeputyJoin("new", "b")}, true},
		"other key, replaced": {steps{joinOther, newDeputyCommand("replace", "b"), newDeputyJoin("new", "b")}, false},
		"same key":            {steps{joinFirst}, false},
		"same key, renewed":   {steps{joinFirst, renew, newDeputyJoin("new", "b")}, false},
		"key of lost renewal": {steps{newDeputyJoin("renewed", "a")}, false},
		"last operator":       {steps{joinOther, suspendFounder}, false},
	} {
		t.Run(name, func(t *testing.T) {
			lost, restored := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
			applyOperatorSteps(t, lost, steps{invite, joinFirst, renew})
			revision := ledger.GetRevision(lost)
			applyOperatorSteps(t, lost, steps{newDeputyJoin("renewed", "b")})
			lostJoin := protocol.LostDecision{Name: "deputy", IsJoin: true, Revision: ledger.GetRevision(lost)}
			require.Greater(t, lostJoin.Revision, revision)
			for _, member := range ledger.GetDirectory(lost).Members {
				if member.Name == lostJoin.Name {
					lostJoin.JoinedKeyDigests = member.JoinedKeyDigests
				}
			}

			applyOperatorSteps(t, restored, steps{invite})
			ledger.BeginRestore(restored, restored.TimeMs, "a backup")
			applyOperatorSteps(t, restored, testCase.restore)
			require.Equal(t, testCase.needsRecovery, ledger.NeedsRecovery(restored, lostJoin))
		})
	}
}

// See journal/bugs/recovery/resume-revokes-a-replaced-key-again.md.
func TestKeyReplacementRepeatsOnlyARevocationFromBeforeTheRestore(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	revocation := protocol.LostDecision{Name: "deputy", IsRevocation: true, Revision: ledger.GetRevision(l) + 1}
	ledger.BeginRestore(l, l.TimeMs, "a backup")
	applyOperatorSteps(t, l, []operatorStep{newDeputyCommand("invite", "a"), newDeputyJoin("first", "a")})
	require.True(t, ledger.NeedsRecovery(l, revocation))
	applyOperatorSteps(t, l, []operatorStep{newDeputyCommand("replace", "b"), newDeputyJoin("new", "b")})
	require.False(t, ledger.NeedsRecovery(l, revocation))

	revocation.Revision = ledger.GetRevision(l) + 1
	ledger.BeginRestore(l, l.TimeMs+1000, "a backup of the first restore")
	require.True(t, ledger.NeedsRecovery(l, revocation))
}
