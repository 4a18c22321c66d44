package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRotationAfterARemovalReplacesTheKeysOfAnUnfinishedRotation(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	exposed := decodeOutput[keyReport](t, a.runAsOperator(t, "rotate-keys", "--json"), 0)
	a.runAsOperator(t, "remove-node", "--name", "coordinator-3")
	killProcess(t, a.directory, "coordinator-3")

	refusal := a.runAs("operator", "alliance", "rotate-keys").requireExitStatus(t, 1)
	require.Contains(t, refusal.stderr, "run 'cirrus alliance retire-keys', then 'rotate-keys' and 'retire-keys' again")
	require.True(t, decodeOutput[keyReport](t, a.runAsOperator(t, "keys", "--json"), 0).IsRotating)

	a.runAsOperator(t, "retire-keys", "--force")
	a.runAsOperator(t, "rotate-keys")
	// A repeat succeeds, because the removal precedes this rotation.
	a.runAsOperator(t, "rotate-keys")
	current := decodeOutput[keyReport](t, a.runAsOperator(t, "retire-keys", "--force", "--json"), 0)
	require.Equal(t, exposed.Generation+1, current.Generation)
}

func TestRepeatedRotationIsRefusedAfterAStorageNodeLeft(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	a.runAsOperator(t, "rotate-keys")
	a.runAsOperator(t, "remove-node", "--name", "storage-3")
	refusal := a.runAs("operator", "alliance", "rotate-keys").requireExitStatus(t, 1)
	require.Contains(t, refusal.stderr, "no key was replaced")
}
