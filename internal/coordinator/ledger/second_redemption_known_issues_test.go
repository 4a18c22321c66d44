package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/keys/used-invitation-redeemed-before-resume.md. A storage node that saw the join only below cluster
// version 4 reports no JoinedKeyDigests.
func TestSecondRedemptionBeforeResumeDoesNotHideALostJoin(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	applyOperatorSteps(t, l, []operatorStep{{ledgertest.Operator.Name, "founder", "invite", "deputy", "a"}})
	lostJoin := protocol.LostDecision{Name: "deputy", IsJoin: true, Revision: ledger.GetRevision(l) + 1}
	ledger.BeginRestore(l, l.TimeMs, "a backup")
	require.True(t, ledger.NeedsRecovery(l, lostJoin))

	applyOperatorSteps(t, l, []operatorStep{{"", "other", "join", "deputy", "a"}})
	needsRecovery := ledger.NeedsRecovery(l, lostJoin)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, needsRecovery) })
}
