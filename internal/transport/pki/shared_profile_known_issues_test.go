//go:build unix

package pki

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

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
	historyPath := filepath.Join(paused.Directory, keyHistoryFile)
	require.NoError(t, syscall.Mkfifo(historyPath, 0o600))

	appendError := make(chan error, 1)
	go func() { appendError <- paused.AppendKeyChanges(changes[:1]) }()
	// OpenFile returns once the save has opened keyHistoryFile to compare it. The save then blocks until Close.
	pipe, err := os.OpenFile(historyPath, os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, os.Remove(historyPath))
	require.NoError(t, other.AppendKeyChanges(changes))
	require.Len(t, loadMember("storage-1").GetKeyHistory(), len(changes))
	require.NoError(t, pipe.Close())
	require.NoError(t, <-appendError)

	history := loadMember("storage-1").GetKeyHistory()
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.False(t, history.IsRotating(), "the saved history lacks the retirement")
	})
}
