package client

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// openKeyBranch copies an operator's profile, and rotates and retires the keys in the copy only.
func openKeyBranch(t *testing.T, operatorDirectory string) *Client {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(operatorDirectory)))
	pool := openWithoutState(t, directory)
	require.NoError(t, pool.loadState())
	identity := pool.rpc.Identity
	secrets, err := identity.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, identity.AppendKeyChanges(protocol.KeyHistory{secrets.Introduction}))
	retirement, err := identity.CreateRetirement()
	require.NoError(t, err)
	require.NoError(t, identity.AppendKeyChanges(protocol.KeyHistory{retirement}))
	return pool
}

// verifyOwnCheckpoint has pool verify a version that the current key of its operator profile signs.
func verifyOwnCheckpoint(t *testing.T, pool *Client, number int64) {
	store := kv.NewMemory()
	for range number {
		poollog.AppendEntry(store, &Entry{Kind: EntryBatch})
	}
	request := protocol.CheckpointRequest{Version: number, KnownVersion: pool.getTrustedTree().N}
	response, err := poollog.GetCheckpoint(store, pool.rpc.Identity.GetExchangeKey(), request)
	require.NoError(t, err)
	_, err = pool.verifyCheckpoint(response, pool.getTrustedTree())
	require.NoError(t, err)
}

// replaceKeyHistory gives the profile of forked the key history of another branch, as a renewal does, and its secrets.
func replaceKeyHistory(t *testing.T, forked *Client, operatorDirectory string) {
	directory := openKeyBranch(t, operatorDirectory).rpc.Identity.Directory
	require.NoError(t, os.Rename(forked.getStatePath(), filepath.Join(directory, filepath.Base(forked.getStatePath()))))
	require.NoError(t, os.RemoveAll(forked.rpc.Identity.Directory))
	require.NoError(t, os.Rename(directory, forked.rpc.Identity.Directory))
}

func createOperatorProfile(t *testing.T) string {
	directory := t.TempDir()
	_, err := pki.CreateAlliance(directory, []string{"127.0.0.1:1"}, []string{"127.0.0.1:2"})
	require.NoError(t, err)
	return filepath.Join(directory, pki.OperatorName)
}

func reopenProfile(t *testing.T, pool *Client) *Client {
	reopened := openWithoutState(t, pool.rpc.Identity.Directory)
	require.NoError(t, reopened.loadState())
	return reopened
}

// See journal/bugs/keys/renewal-keeps-a-forked-checkpoint.md.
func TestReplacedKeyHistoryKeepsACheckpointOfACommonKey(t *testing.T) {
	operatorDirectory := createOperatorProfile(t)
	original := openWithoutState(t, operatorDirectory)
	require.NoError(t, original.loadState())
	verifyOwnCheckpoint(t, original, 2)
	original.SaveState()
	forked := openKeyBranch(t, operatorDirectory)
	forked.SaveState()
	replaceKeyHistory(t, forked, operatorDirectory)

	reopenProfile(t, forked).SaveState()
	require.Equal(t, original.getTrustedTree(), reopenProfile(t, forked).getTrustedTree())
}

func TestReplacedKeyHistoryDiscardsOnlyTheStateOfItsBranch(t *testing.T) {
	operatorDirectory := createOperatorProfile(t)
	forked := openKeyBranch(t, operatorDirectory)
	verifyOwnCheckpoint(t, forked, 5)
	forked.installDirectory(protocol.Directory{Revision: 1000})
	forked.SaveState()
	replaceKeyHistory(t, forked, operatorDirectory)
	reopenProfile(t, forked).SaveState()
	forked.SaveState() // This process outlives the renewal.

	renewed := reopenProfile(t, forked)
	require.Zero(t, renewed.getTrustedTree())
	verifyOwnCheckpoint(t, renewed, 3)
	renewed.installDirectory(protocol.Directory{Revision: 7})
	renewed.SaveState()
	require.EqualValues(t, 7, reopenProfile(t, forked).getDirectory().Revision)

	forked.SaveState()
	require.Equal(t, renewed.getTrustedTree(), reopenProfile(t, forked).getTrustedTree())
}

// See journal/bugs/keys/renewal-keeps-a-forked-checkpoint-of-release-5.md.
func TestReplacedKeyHistoryDiscardsAStateWithoutAKeyHistory(t *testing.T) {
	operatorDirectory := createOperatorProfile(t)
	forked := openKeyBranch(t, operatorDirectory)
	directory := forked.rpc.Identity.Directory
	saveRelease5State := func(signer *Client) {
		verifyOwnCheckpoint(t, signer, 5)
		document, err := json.Marshal(savedState{
			FormatVersion: stateFormatVersion,
			Checkpoint:    signer.saved.Checkpoint,
			Directory:     protocol.Directory{Revision: 1000},
		})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(forked.getStatePath(), document, 0o600))
	}
	saveRelease5State(forked)
	operator := openKeyBranch(t, operatorDirectory).rpc.Identity
	invitation := pki.Invitation{Profile: operator.Profile, IsRenewal: true, KeyHistory: operator.GetKeyHistory()}
	for range 2 { // A repeated join keeps the record of the replaced history.
		_, err := pki.PrepareIdentity(directory, invitation)
		require.NoError(t, err)
	}
	secretPaths, err := filepath.Glob(filepath.Join(operator.Directory, "secrets-*.json"))
	require.NoError(t, err)
	for _, path := range append(secretPaths, filepath.Join(operator.Directory, "certificate.pem")) {
		require.NoError(t, os.Rename(path, filepath.Join(directory, filepath.Base(path))))
	}

	renewed := reopenProfile(t, forked)
	require.Zero(t, renewed.getTrustedTree())
	require.Zero(t, renewed.getDirectory().Revision)
	verifyOwnCheckpoint(t, renewed, 3)
	renewed.SaveState()
	require.EqualValues(t, 3, reopenProfile(t, forked).getTrustedTree().N)

	saveRelease5State(renewed)
	require.EqualValues(t, 5, reopenProfile(t, forked).getTrustedTree().N)
	require.EqualValues(t, 1000, reopenProfile(t, forked).getDirectory().Revision)

	saveRelease5State(openKeyBranch(t, operatorDirectory))
	require.Error(t, openWithoutState(t, directory).loadState(), "no join replaced the checkpoint's key")
}
