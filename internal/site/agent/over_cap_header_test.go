package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
)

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
