package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/recovery/outdated-node-revokes-the-last-operator.md.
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
				RestoreID: ledger.GetDirectory(l).RestoreID,
			}
			applyOperatorSteps(t, l, []operatorStep{testCase.readmission})
			ledger.BeginRestore(l, l.TimeMs+1000, "an archive of the first restore")

			require.False(t, ledger.NeedsRecovery(l, decision))
			ledger.BeginRestore(l, l.TimeMs-1000, "an archive of the second restore")
			require.False(t, ledger.NeedsRecovery(l, decision))
		})
	}
}

// The revisions of the first restore overlap those of the lost decisions, as they do if its clock is behind.
func TestSecondRestoreRecoversDecisionsThatTheFirstLacks(t *testing.T) {
	for _, clockOffsetMs := range []int64{-3_600_000, 3_600_000} {
		for _, isRevocation := range []bool{false, true} {
			l := ledgertest.NewLedger(7, false)
			applyOperatorSteps(t, l, []operatorStep{newDeputyCommand("invite", "a"), newDeputyJoin("first", "a")})
			firstRestoreID := l.TimeMs
			ledger.BeginRestore(l, firstRestoreID, "a backup")
			revision := ledger.GetRevision(l)
			ledger.BeginRestore(l, firstRestoreID+clockOffsetMs, "a backup of the first restore")
			ledger.RaiseRevision(l, ledger.GetRevision(l)+1000)
			ledger.BeginRestore(l, firstRestoreID+2*clockOffsetMs, "an archive of the second restore")

			for name, decision := range map[string]protocol.LostDecision{
				"resumed ledger, or release 0.5.0":      {Revision: revision},
				"another unresumed restore":             {Revision: revision, RestoreID: firstRestoreID + 1},
				"after the backup of the first restore": {Revision: revision + 1, RestoreID: firstRestoreID},
			} {
				decision.Name, decision.IsRevocation = "deputy", isRevocation
				require.True(t, ledger.NeedsRecovery(l, decision), "%s: %+v", name, decision)
			}
		}
	}
}
