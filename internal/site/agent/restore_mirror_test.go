package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

func TestChargesAreConfirmedAfterARestoreWithoutTheMirror(t *testing.T) {
	registry := joinRegistry(t)
	mirrorDirectory := t.TempDir()
	require.NoError(t, registry.site.SetMirror(filepath.Join(mirrorDirectory, "mirror")))
	used := createEmptyArtifact(t, registry.site, protocol.ArtifactGenerator, smallCost)
	require.NoError(t, registry.reconcileLedgers(t.Context(), used))
	account, err := registry.exchange.GetAccount(t.Context())
	require.NoError(t, err)
	account.RestoreID = 1
	_, err = registry.synchronizeCharges(t.Context(), account)
	require.NoError(t, err)

	require.NoError(t, os.RemoveAll(mirrorDirectory))
	_, err = registry.synchronizeCharges(t.Context(), account)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
