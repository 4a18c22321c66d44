package preload_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/load/preload"
	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/slowtest"
)

// listCheckpoints waits until every coordinator has version, and returns their checkpoints.
func listCheckpoints(t testing.TB, cluster *coordinatortest.Cluster, version int64) (notes []string) {
	for _, node := range cluster.Coordinators {
		response, err := rpc.RetryTransient(
			t.Context(),
			func(ctx context.Context) (protocol.CheckpointResponse, error) {
				return rpc.Call(
					ctx,
					cluster.OperatorClient,
					node.Address,
					protocol.GetCheckpoint,
					protocol.CheckpointRequest{Version: version},
				)
			},
		)
		require.NoError(t, err)
		notes = append(notes, response.Note)
	}
	return notes
}

func preloadCluster(t testing.TB, cluster *coordinatortest.Cluster, options preload.Options, directories ...string) {
	listCheckpoints(t, cluster, 0)
	cluster.StopAll()
	for _, node := range cluster.Coordinators {
		directories = append(directories, cluster.GetProfileDirectory(node.Name))
	}
	require.NoError(t, preload.AddReleases(t.Context(), directories, options))
	for index := range cluster.Coordinators {
		cluster.RestartCoordinator(index)
	}
	for _, node := range cluster.Storage {
		node.Restart()
	}
}

func TestSignedHistoryIsReplicatedAndPassesTheAudit(t *testing.T) {
	const releaseCount = 300
	cluster := coordinatortest.Start(t, 3, 3)
	preloadCluster(t, cluster, preload.Options{ReleaseCount: releaseCount, IsSigned: true})
	notes := listCheckpoints(t, cluster, releaseCount)
	require.Equal(t, []string{notes[0], notes[0], notes[0]}, notes)
	require.Zero(t, cluster.GetDirectory().ColluderCount)
	require.Empty(
		t,
		coordinatortest.Call(
			t,
			cluster.NewRegistrar().Client,
			protocol.GetCatalogChanges,
			protocol.CatalogRequest{},
		).Layouts,
	)
	requireAudit(t, cluster, releaseCount)
}

func requireAudit(t *testing.T, cluster *coordinatortest.Cluster, releaseCount int) *rpc.Client {
	auditor := cluster.JoinMember("auditor", protocol.RoleAuditor)
	export := new(bytes.Buffer)
	_, err := audit.Export(t.Context(), auditor, export)
	require.NoError(t, err)
	report, err := audit.Verify(export, auditor.Identity.PoolVerifier, nil)
	require.NoError(t, err)
	require.EqualValues(t, releaseCount, report.Version)
	return auditor
}

func listStorageDirectories(cluster *coordinatortest.Cluster) (directories []string) {
	for _, node := range cluster.StorageNodes {
		directories = append(directories, cluster.GetProfileDirectory(node.Name))
	}
	return directories
}

// The history spans two chunks, and the storage nodes index and serve it like one that they copied.
func TestSealedHistoryPassesTheAuditAndIsInTheCatalogs(t *testing.T) {
	slowtest.SkipIfShort(t)
	const releaseCount = 4200
	cluster := coordinatortest.Start(t, 1, 3)
	directories := listStorageDirectories(cluster)
	preloadCluster(t, cluster, preload.Options{ReleaseCount: releaseCount, IsSigned: true}, directories...)
	for _, node := range cluster.Storage {
		node.Mode = coordinatortest.FullStorage
		node.Restart()
	}
	auditor := requireAudit(t, cluster, releaseCount)
	verifier := auditor.Identity.PoolVerifier
	expected, err := poollog.OpenCheckpoint(listCheckpoints(t, cluster, releaseCount/2)[0], verifier)
	require.NoError(t, err)
	for _, node := range cluster.StorageNodes {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			status, err := rpc.Call(t.Context(), auditor, node.Address, protocol.GetStorageStatus, protocol.Empty{})
			require.NoError(collector, err)
			require.True(collector, status.IsFullyRedundant && status.Version == releaseCount)
			require.Greater(collector, status.FileCount, int64(releaseCount))
		}, time.Minute, 50*time.Millisecond)
		request := protocol.CheckpointRequest{Version: releaseCount / 2}
		response, err := rpc.Call(t.Context(), auditor, node.Address, protocol.GetCheckpoint, request)
		require.NoError(t, err)
		actual, err := poollog.OpenVersion(response.Note, response.Prefix, verifier)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func BenchmarkAddReleases(b *testing.B) {
	cluster := coordinatortest.Start(b, 1, 5)
	preloadCluster(b, cluster, preload.Options{ReleaseCount: b.N + 1}, listStorageDirectories(cluster)...)
}
