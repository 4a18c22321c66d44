package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatOfAFinishedRemovalOfACoordinatorSucceeds(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	a.runAsOperator(t, "remove-node", "--name", "coordinator-3")

	result := a.runAs("operator", "alliance", "remove-node", "--name", "coordinator-3")
	require.Zero(t, result.exitStatus, result.stderr)
}
