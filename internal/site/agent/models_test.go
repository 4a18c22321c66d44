package agent

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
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

func TestSessionActivatesTheUsedArtifactWithoutTheMirror(t *testing.T) {
	registry := joinRegistry(t)
	mirrorDirectory, unmountedDirectory := t.TempDir(), filepath.Join(t.TempDir(), "unmounted")
	require.NoError(t, registry.site.SetMirror(filepath.Join(mirrorDirectory, "mirror")))
	used := createEmptyArtifact(t, registry.site, protocol.ArtifactReference, smallCost)
	require.NoError(t, registry.reconcileLedgers(t.Context(), used))
	superseded := createEmptyArtifact(t, registry.site, protocol.ArtifactReference, smallCost)
	newest := createEmptyArtifact(t, registry.site, protocol.ArtifactReference, smallCost)
	require.NoError(t, os.Rename(mirrorDirectory, unmountedDirectory))

	references := newModelCache(t.Context(), registry, protocol.ArtifactReference,
		func(*schema.Schema, []byte) (empty screen.Reference, _ error) { return empty, nil })
	restarted := &session{site: registry.site, validator: &validator{references: references}}
	restarted.tasks.Go(func() { restarted.maintainArtifacts(t.Context()) })
	t.Cleanup(restarted.tasks.Wait)
	require.Eventually(t, func() bool { return references.getActiveID(used.Table) == used.ID },
		time.Minute, 10*time.Millisecond)

	require.NoError(t, os.Rename(unmountedDirectory, mirrorDirectory))
	require.Eventually(t, func() bool { return references.getActiveID(used.Table) == newest.ID },
		time.Minute, 10*time.Millisecond)
	receipts, err := registry.site.LoadReceipts()
	require.NoError(t, err)
	require.NotContains(t, receipts, newCharge(superseded))
}

func TestUnreadableReferenceIsOverBudgetOnlyIfACapPreventsItsFirstUse(t *testing.T) {
	for name, test := range map[string]struct {
		cost     budget.Budget
		isUsed   bool
		expected protocol.Code
	}{
		"under the caps":      {smallCost, false, protocol.CodeNotFound},
		"over the cap":        {ledgertest.SiteCap.Add(smallCost), false, protocol.CodeOverBudget},
		"used, up to the cap": {ledgertest.SiteCap, true, protocol.CodeNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			registry := joinRegistry(t)
			artifact := createEmptyArtifact(t, registry.site, protocol.ArtifactReference, test.cost)
			require.NoError(t, registry.reconcileLedgers(t.Context()))
			if test.isUsed {
				require.NoError(t, registry.reconcileLedgers(t.Context(), artifact))
			}
			require.NoError(
				t,
				os.Remove(filepath.Join(registry.site.Directory(), "artifacts", artifact.ID.String()+".header")),
			)

			references := newModelCache(t.Context(), registry, protocol.ArtifactReference, kind.LoadReference)
			progress := &activation{artifact: artifact}
			(&session{validator: &validator{references: references}}).advanceActivation(t.Context(), artifact, progress)
			require.Equal(t, test.expected, progress.code)
		})
	}
}
