package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
)

func TestSimulateKeepsAnEditedSchema(t *testing.T) {
	directory := t.TempDir()
	editedPath, err := writeSimulatedSchema(simulator.LabSchema(), directory)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(editedPath, []byte("edited"), 0o600))
	path, err := writeSimulatedSchema(simulator.LabSchema(), directory)
	require.NoError(t, err)
	require.Equal(t, "labs.simulated.schema.yaml", filepath.Base(path))
	content, err := os.ReadFile(editedPath)
	require.NoError(t, err)
	require.Equal(t, "edited", string(content))
}
