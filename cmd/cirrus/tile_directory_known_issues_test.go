//go:build unix

package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/tiles-beside-a-linked-directory.md.
func TestDefaultTileDirectoryFollowsTheParentOfALinkedDirectory(t *testing.T) {
	linkPath := filepath.Join(t.TempDir(), "current")
	require.NoError(t, os.Symlink(t.TempDir(), linkPath))
	outputPath := linkPath + "/../ledger.backup"
	require.NoError(t, writeOutputFile(outputPath, func(io.Writer) error { return nil }))

	directory, err := getDefaultTileDirectory(outputPath)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.FileExists(t, filepath.Join(filepath.Dir(directory), "ledger.backup"))
	})
}
