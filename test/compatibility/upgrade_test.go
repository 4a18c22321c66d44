package compatibility

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestStoredAllianceGetsTheLatestClusterVersionAndChecks(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, _ storedContent) {
		a.startNodes(storageNames)
		operator := a.openClient(pki.OperatorName)
		a.waitUntil(func(t *assert.CollectT) {
			directory, err := operator.GetDirectory(a.ctx, 0)
			require.NoError(t, err)
			require.Equal(t, protocol.LatestClusterVersion, directory.ClusterVersion)
			for _, table := range directory.Tables {
				parsed := schema.MustParse(table.Schema)
				require.Equal(t, kind.ListReferenceChecks(parsed), table.ReferenceChecks)
				require.Equal(t, kind.ListInspectionChecks(parsed), table.InspectionChecks)
			}
		})
	})
}

var smallSealPolicy = coordinator.SealPolicy{MinRecordCount: 4, Delay: pollInterval}

// waitForTiles returns once every kind has a tile, and at least minLeafCount leaves are sealed.
func (a *alliance) waitForTiles(operator *rpc.Client, minLeafCount int64) {
	a.waitUntil(func(t *assert.CollectT) {
		descriptors, err := coordinator.ListAllTiles(a.ctx, operator)
		require.NoError(t, err)
		ends := map[protocol.TileKind]int64{}
		for _, descriptor := range descriptors {
			ends[descriptor.Kind] = int64(descriptor.End)
		}
		require.Len(t, ends, len(protocol.TileKinds))
		require.GreaterOrEqual(t, ends[protocol.TileLeaves], minLeafCount)
	})
}

func TestStoredHistoryIsSealedAndStaysReadable(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		a.sealPolicy = smallSealPolicy
		a.startNodes(storageNames)
		a.waitForTiles(a.openClient(pki.OperatorName), expected.Pool.Version-4)
		a.stop()

		// Without catalogs, the pool is readable only if the tiles are.
		for _, path := range a.listPaths("storage-*/data/catalog") {
			require.NoError(t, os.RemoveAll(path))
		}
		a = openAlliance(t, a.directory)
		a.startNodes(storageNames)
		actual := storedContent{Pool: a.readPool(expected.Pool.Version), AuditHead: expected.AuditHead}
		a.readSite(&actual)
		require.Equal(t, expected, actual)
		var export bytes.Buffer
		auditor := a.openClient(localcluster.AuditorName)
		_, err := audit.Export(a.ctx, auditor, &export)
		require.NoError(t, err)
		_, err = audit.Verify(&export, auditor.Identity.PoolVerifier, nil)
		require.NoError(t, err)
	})
}
