package storage_test

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestDeltaSharingReadsAPinnedVersionBeforeResume(t *testing.T) {
	pool := startUnresumedCluster(t).openPool()
	require.Equal(t, http.StatusOK, callGateway(pool, publishedQueryPath, `{"version": 1}`).Code)

	// A client sends this request before it queries a pinned version.
	response := callGateway(pool, "/shares/cirrus/schemas/published/tables/labs/metadata", "")
	require.Equal(t, http.StatusOK, response.Code, response.Body.String())
}

func TestCacheServesNoPageOfAnEarlierPoolID(t *testing.T) {
	c := startCluster(t, 1)
	c.JoinMember("cache", protocol.RoleCache)
	cacheAddress, _ := c.startCache(1 << 20)
	cacheClient := rpc.NewCacheClient(c.Reader.Identity)
	defer cacheClient.Close()
	getLeaves := func(caller *rpc.Client, address string) []string {
		leaves, err := rpc.RetryTransient(t.Context(), func(ctx context.Context) ([]string, error) {
			page, err := rpc.Call(ctx, caller, address, protocol.GetPage, protocol.PageRequest{Version: 1})
			return page.Leaves, err
		})
		require.NoError(t, err)
		return leaves
	}
	backup := new(bytes.Buffer)
	require.NoError(t, coordinator.DownloadBackup(t.Context(), c.OperatorClient, backup))
	c.publishBatches(c.Storage[0], 1)
	lostLeaves := getLeaves(cacheClient, cacheAddress)

	c.StopCoordinator(0)
	c.Storage[0].Stop()
	directory := c.GetProfileDirectory(c.Coordinators[0].Name)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, pki.DataDirectory)))
	require.NoError(t, coordinator.RestoreLedger(t.Context(), directory, backup))
	c.RestartCoordinator(0)
	coordinatortest.Call(t, c.OperatorClient, protocol.Resume, protocol.ResumeRequest{AllowsNewPoolID: true})
	expected := getLeaves(c.Reader, c.Coordinators[0].Address)
	require.NotEqual(t, lostLeaves, expected)
	require.NoError(t, os.RemoveAll(c.Storage[0].DataDirectory))
	c.Storage[0].Restart()

	// The cache must refresh its directory to admit this member.
	laterClient := rpc.NewCacheClient(c.JoinMember("later", protocol.RoleReader).Identity)
	defer laterClient.Close()
	actual := getLeaves(laterClient, cacheAddress)
	require.Equal(t, expected, actual)
}
