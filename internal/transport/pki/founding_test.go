package pki

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/internal/protocol"
)

// createTestAlliance returns a function that loads the named member of a new alliance.
func createTestAlliance(t *testing.T) (directory string, loadMember func(name string) *Identity) {
	directory = t.TempDir()
	_, err := CreateAlliance(directory, []string{"coordinator.invalid:1"}, []string{"storage.invalid:1"})
	require.NoError(t, err)
	return directory, func(name string) *Identity {
		identity, err := LoadIdentity(filepath.Join(directory, name))
		require.NoError(t, err)
		return identity
	}
}

func TestStorageNodeOfANewAllianceHoldsNoSigningKey(t *testing.T) {
	directory, loadMember := createTestAlliance(t)
	issuer, err := LoadIssuer(filepath.Join(directory, OperatorName))
	require.NoError(t, err)
	added := loadMember("storage-1").Profile
	added.Name = "storage-2"
	require.NoError(t, issuer.CreateProfile(filepath.Join(directory, added.Name), added))
	coordinatorKey := loadMember("coordinator-1").GetExchangeKey()

	for _, name := range []string{"storage-1", "storage-2"} {
		node := loadMember(name)
		require.False(t, node.GetExchangeKey().CanSign())
		files, err := os.ReadDir(node.Directory)
		require.NoError(t, err)
		for _, file := range files {
			content, err := os.ReadFile(filepath.Join(node.Directory, file.Name()))
			require.NoError(t, err)
			require.False(t, bytes.Contains(content, []byte("PRIVATE+KEY")), file.Name())
		}
		ticket := coordinatorKey.IssueTicket("site", "file", time.Now().Add(time.Hour))
		require.NoError(t, node.GetExchangeKey().VerifyTicket("site", "file", ticket))

		// The node relays checkpoints, so it must verify them after a restore has changed the pool ID too.
		for _, newPoolID := range []string{"", "renamed"} {
			signers, err := coordinatorKey.ListSigners(newPoolID)
			require.NoError(t, err)
			signed, err := note.Sign(&note.Note{Text: "checkpoint\n"}, signers...)
			require.NoError(t, err)
			_, err = note.Open(signed, node.PoolVerifier.WithPoolID(newPoolID))
			require.NoError(t, err)
		}
	}
}

// Without the operator's profile, its owner holds only what the thief of a coordinator does.
func TestCoordinatorsProfileCannotChangeTheKeysAfterARotation(t *testing.T) {
	_, loadMember := createTestAlliance(t)
	operator, coordinator := loadMember(OperatorName), loadMember("coordinator-1")
	generation, err := operator.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, coordinator.StoreSecrets(generation))
	require.NoError(t, coordinator.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
	require.NoError(t, os.RemoveAll(operator.Directory))

	_, err = coordinator.CreateRetirement()
	require.ErrorContains(t, err, "only the founding operator's current profile can rotate keys")
}

func TestGetPoolKeyUsesTheOldestTrustedGeneration(t *testing.T) {
	_, loadMember := createTestAlliance(t)
	operator := loadMember(OperatorName)
	getPoolKey := func() string {
		poolKey, err := operator.GetExchangeKey().GetPoolKey("renamed")
		require.NoError(t, err)
		return poolKey
	}
	firstKey := getPoolKey()
	generation, err := operator.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
	secondKey := FormatPoolKey("renamed", generation.Introduction)
	require.Equal(t, firstKey, getPoolKey())

	retirement, err := operator.CreateRetirement()
	require.NoError(t, err)
	require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{retirement}))
	require.Equal(t, secondKey, getPoolKey())
}
