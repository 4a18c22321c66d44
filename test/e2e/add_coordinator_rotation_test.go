package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/transport/pki"
)

// See journal/bugs/keys/coordinator-added-during-rotation.md.
func TestCoordinatorAddedDuringARotationHasTheNewKeys(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "1")}
	outputDirectory := t.TempDir()
	// add-node reads this file after it has loaded the operator's keys, and before it calls add-coordinator.
	pipePath := filepath.Join(outputDirectory, "profile.json")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	results := make(chan commandResult, 1)
	go func() {
		results <- a.runAs("operator", "alliance", "add-node", "--role", "coordinator", "--name", "coordinator-4",
			"--address", "127.0.0.1:1", "--output", outputDirectory)
	}()
	pipe, err := os.OpenFile(pipePath, os.O_WRONLY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = pipe.Close() })
	a.runAsOperator(t, "rotate-keys")
	require.NoError(t, os.Remove(pipePath))
	require.NoError(t, pipe.Close())
	require.Regexp(t, "coordinator-4 is added, .*before a key rotation", (<-results).requireExitStatus(t, 1).stderr)

	// The error's advice gives the listed coordinator a profile with the new keys.
	outputDirectory = t.TempDir()
	a.runAsOperator(t, "add-node", "--role", "coordinator", "--name", "coordinator-4",
		"--address", "127.0.0.1:1", "--output", outputDirectory)
	identity, err := pki.LoadIdentity(outputDirectory)
	require.NoError(t, err)
	require.Equal(t, 2, identity.GetSecretsGeneration())
}
