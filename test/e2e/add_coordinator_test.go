package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/transport/pki"
)

func TestAddNodeRefusesACoordinatorProfileFromBeforeARotation(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	addCoordinator := func(address, outputName string) commandResult {
		return a.runAs("operator", "alliance", "add-node", "--role", "coordinator", "--name", "coordinator-4",
			"--address", address, "--output", a.getPath(outputName))
	}
	// The refusal leaves the profile behind.
	removed, err := pki.LoadProfile(a.getPath("storage-3"))
	require.NoError(t, err)
	addCoordinator(removed.Address, "unused/first").requireExitStatus(t, 1)
	a.runAsOperator(t, "remove-node", "--name", "storage-3")
	a.runAsOperator(t, "rotate-keys")

	result := addCoordinator(removed.Address, "unused/first").requireExitStatus(t, 1)
	require.Contains(t, result.stderr, "before a key rotation")
	addCoordinator(removed.Address, "unused/second").requireExitStatus(t, 0)
}
