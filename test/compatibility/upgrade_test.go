package compatibility

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

func TestStoredAllianceGetsTheLatestClusterVersionAndChecks(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, _ storedContent) {
		a.startNodes(storageNames[:2])
		operator := a.openClient(pki.OperatorName)
		status := coordinatortest.Call(t, operator, protocol.GetStatus, protocol.Empty{})
		if status.ClusterVersion < protocol.LatestClusterVersion {
			require.Subset(t, status.OutdatedNodes, storageNames[2:])
			require.NotContains(t, status.OutdatedNodes, coordinatorName)
		}
		a.startStorageNodes(storageNames[2:])
		a.waitUntil(func(t *assert.CollectT) {
			directory, err := operator.GetDirectory(a.ctx, 0)
			require.NoError(t, err)
			require.Equal(t, protocol.LatestClusterVersion, directory.ClusterVersion)
			for _, table := range directory.Tables {
				parsed := schema.MustParse(table.Schema)
				require.Equal(t, screen.ListReferenceChecks(parsed), table.ReferenceChecks)
				require.Equal(t, screen.ListInspectionChecks(parsed), table.InspectionChecks)
			}
		})
	})
}
