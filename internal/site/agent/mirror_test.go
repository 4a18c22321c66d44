package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
)

func TestOnlyChargedArtifactsLoadWithoutTheMirror(t *testing.T) {
	for _, kind := range []protocol.ArtifactKind{protocol.ArtifactGenerator, protocol.ArtifactReference} {
		registry := joinRegistry(t)
		mirrorDirectory := t.TempDir()
		require.NoError(t, registry.site.SetMirror(filepath.Join(mirrorDirectory, "mirror")))
		charged := createEmptyArtifact(t, registry.site, kind, smallCost)
		require.NoError(t, registry.reconcileLedgers(t.Context(), charged))
		uncharged := createEmptyArtifact(t, registry.site, kind, smallCost)
		require.NoError(t, os.RemoveAll(mirrorDirectory))

		// A restarted site has an empty cache.
		cache := newModelCache(t.Context(), registry, kind, func(*schema.Schema, []byte) (int, error) { return 0, nil })
		_, err := cache.getModel(charged.Table, charged.ID)
		require.NoError(t, err)
		_, err = cache.getModel(uncharged.Table, uncharged.ID)
		require.ErrorContains(t, err, "budget mirror")
		require.False(t, protocol.IsTransient(err))
		require.Contains(t, generatorRefusals, protocol.GetCode(err), "a repeat must return its first outcome")
	}
}
