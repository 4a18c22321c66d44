package coordinator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/test/knownissue"
)

func TestAddedCoordinatorRestoresFromAnArchive(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	e.waitForArchive()
	stopReplacement := e.replaceFounder("replacement")
	stopReplacement()
	directory := e.GetProfileDirectory("replacement")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, pki.DataDirectory)))

	err := coordinator.RestoreLedger(t.Context(), directory, nil)
	if err != nil {
		require.ErrorContains(t, err, "no storage node supplied one")
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
