package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatOfAFinishedRemoveNodeSucceeds(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	a.waitUntilHealthy(t)
	a.runAsOperator(t, "remove-node", "--name", "storage-3")

	result := a.runAs("operator", "alliance", "remove-node", "--name", "storage-3")
	require.Zero(t, result.exitStatus, result.stderr)
}
