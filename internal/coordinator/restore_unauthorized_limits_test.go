package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/recovery/repeated-restore-repeats-an-unauthorized-cap.md.
func TestRepeatedRestoreRaisesNoCapForASuspendedOperator(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	deputy := e.JoinMember("deputy", protocol.RoleOperator)
	e.JoinMember("general", protocol.RoleSite)
	e.restoreWithoutNewestArchive(stopFunctions, func() {
		suspension := protocol.Suspension{Name: "deputy", IsSuspended: true, Reason: "test"}
		coordinatortest.Call(t, e.OperatorClient, protocol.SetSuspension, suspension)
	})
	raised := protocol.Limits{Site: "general", Cap: ledgertest.SiteCap.Add(ledgertest.SiteCap)}
	coordinatortest.Call(t, deputy, protocol.SetLimits, raised)
	e.repeatRestore(nil)
	e.resumeUnderSamePoolID()

	limits := coordinatortest.Call(t, e.OperatorClient, protocol.SetLimits, protocol.Limits{Site: raised.Site})
	require.Equal(t, ledgertest.SiteCap, limits.Cap)
}
