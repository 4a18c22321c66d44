package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/repeated-remove-node-fails.md.
func TestRepeatOfAFinishedRemoveNodeSucceeds(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	a.waitUntilHealthy(t)
	a.runAsOperator(t, "remove-node", "--name", "storage-3")

	result := a.runAs("operator", "alliance", "remove-node", "--name", "storage-3")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, result.exitStatus, result.stderr) })
}
