package agent

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
)

func TestCorruptHeaderActivatesNoReplacedArtifact(t *testing.T) {
	for corruptIndex, name := range []string{"replaced", "newest"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				site, err := state.Create(t.TempDir(), state.GetDefaultCap())
				require.NoError(t, err)
				artifacts := []state.ArtifactInfo{
					createEmptyArtifact(t, site, protocol.ArtifactReference, smallCost),
					createEmptyArtifact(t, site, protocol.ArtifactReference, smallCost),
				}
				require.NoError(t, site.SaveReceipts([]protocol.Charge{newCharge(artifacts[0])}))
				path := filepath.Join(site.Directory(), "artifacts", artifacts[corruptIndex].ID.String()+".header")
				require.NoError(t, os.WriteFile(path, []byte{0}, 0o600))
				intact := artifacts[1-corruptIndex]
				registry := &chargeRegistry{site: site}
				references := newModelCache(t.Context(), registry, protocol.ArtifactReference, kind.LoadReference)
				references.models.Add(intact.ID, &chargedModel[screen.Reference]{ArtifactInfo: intact})

				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				go (&session{site: site, validator: &validator{references: references}}).maintainArtifacts(ctx)
				synctest.Wait()
				_, err = references.getModel("labs", references.getActiveID("labs"))
				if name == "replaced" {
					require.NoError(t, err)
					require.Equal(t, intact.ID, references.getActiveID("labs"))
				} else {
					require.ErrorContains(t, err, path)
					require.Equal(t, digest.Digest{}, references.getActiveID("labs"))
				}
			})
		})
	}
}
