//go:build unix

package pki

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// See journal/bugs/keys/stalled-disk-ignores-retirement.md.
func TestStalledDiskDoesNotDelayARetirement(t *testing.T) {
	_, loadMember := createTestAlliance(t)
	operator, node := loadMember(OperatorName), loadMember("storage-1")
	generation, err := operator.CreateGeneration()
	require.NoError(t, err)
	for _, identity := range []*Identity{operator, node} {
		require.NoError(t, identity.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
	}
	retirement, err := operator.CreateRetirement()
	require.NoError(t, err)
	pipePath := filepath.Join(node.Directory, profilestore.AuthorityFile)
	require.NoError(t, os.Remove(pipePath))
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))

	appendError := make(chan error, 1)
	go func() { appendError <- node.AppendKeyChanges([]protocol.KeyChange{retirement}) }()
	// OpenFile returns once the save has opened AuthorityFile. The save then blocks until Close.
	pipe, err := os.OpenFile(pipePath, os.O_WRONLY, 0)
	require.NoError(t, err)
	trustsPreviousGeneration := node.GetKeyHistory().IsRotating()
	require.NoError(t, pipe.Close())
	require.NoError(t, <-appendError)
	require.False(t, node.GetKeyHistory().IsRotating())

	require.False(t, trustsPreviousGeneration)
}

func TestStalledSaveOfAnIntroductionNeitherDelaysNorRevertsARetirement(t *testing.T) {
	_, loadMember := createTestAlliance(t)
	operator, node := loadMember(OperatorName), loadMember("coordinator-1")
	generation, err := operator.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, node.StoreSecrets(generation))
	require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
	retirement, err := operator.CreateRetirement()
	require.NoError(t, err)
	changes := []protocol.KeyChange{generation.Introduction, retirement}

	appendError := make(chan error, 1)
	var nextTrustPeriod context.Context
	require.NoError(t, node.updateCredentials(func(next *credentials) (err error) {
		// This update holds updateMutex until the retirement has taken effect.
		go func() { appendError <- node.AppendKeyChanges(changes) }()
		<-next.trustPeriod.Done()
		nextTrustPeriod = node.GetTrustPeriod()
		require.Empty(t, node.current.Load().secrets)
		next.trustStore, err = next.appendChanges(changes[:1])
		return err
	}))
	require.Len(t, node.GetKeyHistory(), len(changes))
	require.NoError(t, <-appendError)

	require.Same(t, nextTrustPeriod, node.GetTrustPeriod())
	require.NoError(t, nextTrustPeriod.Err())
	require.NoError(t, node.CheckSecrets())
	require.False(t, node.HasRetiredCertificate())
	require.Len(t, loadMember("coordinator-1").GetKeyHistory(), len(changes))
}

// See journal/bugs/keys/profile-load-undoes-confirmation.md.
func TestConcurrentWriterKeepsALongerKeyHistory(t *testing.T) {
	_, loadMember := createTestAlliance(t)
	operator, paused, other := loadMember(OperatorName), loadMember("storage-1"), loadMember("storage-1")
	generation, err := operator.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, operator.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
	retirement, err := operator.CreateRetirement()
	require.NoError(t, err)
	changes := []protocol.KeyChange{generation.Introduction, retirement}
	historyPath := filepath.Join(paused.Directory, profilestore.KeyHistoryFile)
	require.NoError(t, syscall.Mkfifo(historyPath, 0o600))

	appendError := make(chan error, 1)
	go func() { appendError <- paused.AppendKeyChanges(changes[:1]) }()
	// OpenFile returns once the save has opened KeyHistoryFile to compare it. The save then blocks until Close.
	pipe, err := os.OpenFile(historyPath, os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, os.Remove(historyPath))
	require.NoError(t, other.AppendKeyChanges(changes))
	require.Len(t, loadMember("storage-1").GetKeyHistory(), len(changes))
	require.NoError(t, pipe.Close())
	require.NoError(t, <-appendError)

	history := loadMember("storage-1").GetKeyHistory()
	require.False(t, history.IsRotating(), "the saved history lacks the retirement")
}

func TestKeyHistoryIsSavedOnceAnotherWriterHasFinished(t *testing.T) {
	_, loadMember := createTestAlliance(t)
	operator := loadMember(OperatorName)
	generation, err := operator.CreateGeneration()
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		member := loadMember("storage-1")
		require.NoError(t, profilestore.WithLock(member.Directory, func() error {
			require.NoError(t, member.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
			require.Len(t, member.GetKeyHistory(), 1)
			require.Empty(t, loadMember("storage-1").GetKeyHistory())
			return nil
		}))
		require.NoError(t, member.RetryFailedSave())
		require.Len(t, loadMember("storage-1").GetKeyHistory(), 1)
	})
}
