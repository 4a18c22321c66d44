package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/outdated-node-revokes-the-last-operator.md.
func TestSecondRestoreRepeatsNoDecisionThatTheFirstUndid(t *testing.T) {
	for name, testCase := range map[string]struct {
		restriction, readmission operatorStep
		isRevocation             bool
	}{
		"revocation": {newDeputyCommand("replace", "b"), newDeputyJoin("new", "b"), true},
		"suspension": {newDeputyCommand("suspend", ""), newDeputyCommand("lift", ""), false},
	} {
		t.Run(name, func(t *testing.T) {
			l := ledgertest.NewLedger(7, false)
			applyOperatorSteps(t, l, []operatorStep{
				newDeputyCommand("invite", "a"), newDeputyJoin("first", "a"), testCase.restriction,
			})
			ledger.BeginRestore(l, l.TimeMs, "a backup")
			// A storage node reports this if its next directory is one of the second restore.
			decision := protocol.LostDecision{
				Name: "deputy", IsRevocation: testCase.isRevocation, Revision: ledger.GetRevision(l),
			}
			applyOperatorSteps(t, l, []operatorStep{testCase.readmission})
			ledger.BeginRestore(l, l.TimeMs+1000, "an archive of the first restore")

			knownissue.ExpectFailure(t, func(t require.TestingT) {
				require.False(t, ledger.NeedsRecovery(l, decision))
			})
		})
	}
}
