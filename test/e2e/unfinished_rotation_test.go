package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

func TestRotationAfterARemovalReplacesTheKeysOfAnUnfinishedRotation(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	exposed := decodeOutput[keyReport](t, a.runAsOperator(t, "rotate-keys", "--json"), 0)
	a.runAsOperator(t, "remove-node", "--name", "coordinator-3")
	killProcess(t, a.directory, "coordinator-3")

	a.runAsOperator(t, "rotate-keys")
	current := decodeOutput[keyReport](t, a.runAsOperator(t, "retire-keys", "--force", "--json"), 0)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Greater(t, current.Generation, exposed.Generation)
	})
}
