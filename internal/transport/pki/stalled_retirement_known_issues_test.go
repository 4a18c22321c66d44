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

// See journal/stalled-disk-ignores-retirement.md.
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
	pipePath := filepath.Join(node.Directory, authorityFile)
	require.NoError(t, os.Remove(pipePath))
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))

	appendError := make(chan error, 1)
	go func() { appendError <- node.AppendKeyChanges([]protocol.KeyChange{retirement}) }()
	// OpenFile returns once the save has opened authorityFile. The save then blocks until Close.
	pipe, err := os.OpenFile(pipePath, os.O_WRONLY, 0)
	require.NoError(t, err)
	trustsPreviousGeneration := node.GetKeyHistory().IsRotating()
	require.NoError(t, pipe.Close())
	require.NoError(t, <-appendError)
	require.False(t, node.GetKeyHistory().IsRotating())

	knownissue.ExpectFailure(t, func(t require.TestingT) { require.False(t, trustsPreviousGeneration) })
}
