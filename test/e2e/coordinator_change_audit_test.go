package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
)

func TestAuditTrailNamesTheOperatorWhoRemovedACoordinator(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	listActions := func() []audit.Action {
		a.runAs("auditor", "audit", "export", "--dir", a.getPath("trail")).requireExitStatus(t, 0)
		result := a.runAs("auditor", "audit", "report", "--json", a.getPath("trail"))
		return decodeOutput[audit.Report](t, result, 0).Actions
	}
	earlier := listActions()
	a.runAsOperator(t, "remove-node", "--name", "coordinator-3")
	added := listActions()[len(earlier):]
	require.NotEmpty(t, added)

	require.True(t, slices.ContainsFunc(added, func(action audit.Action) bool {
		return action.Actor == "operator" && action.TimeMs > earlier[len(earlier)-1].TimeMs
	}), "the new actions are %+v", added)
}
