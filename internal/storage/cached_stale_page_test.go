package storage_test

import (
	"bytes"
	"context"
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

func TestCacheKeepsNoPageOfANodeWithAnEarlierPoolID(t *testing.T) {
	c := startCluster(t, 1)
	c.JoinMember("cache", protocol.RoleCache)
	cacheAddress, _ := c.startCache(1 << 20)
	cacheClient := rpc.NewCacheClient(c.Reader.Identity)
	defer cacheClient.Close()
	request := protocol.PageRequest{Version: 1}
	getLeaves := func(caller *rpc.Client, address string) []string {
		leaves, err := rpc.RetryTransient(t.Context(), func(ctx context.Context) ([]string, error) {
			page, err := rpc.Call(ctx, caller, address, protocol.GetPage, request)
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

	// The cache refreshes its directory to admit this member. The call fails, because no storage node runs.
	laterClient := rpc.NewCacheClient(c.JoinMember("later", protocol.RoleReader).Identity)
	defer laterClient.Close()
	_, err := rpc.Call(t.Context(), laterClient, cacheAddress, protocol.GetPage, request)
	require.Error(t, err)

	// The node reaches no leader, and so serves the earlier pool. The cache may pass its page on, or refuse it.
	c.StopCoordinator(0)
	c.Storage[0].Restart()
	require.Equal(t, lostLeaves, getLeaves(c.Reader, c.Storage[0].Address))
	_, _ = rpc.Call(t.Context(), cacheClient, cacheAddress, protocol.GetPage, request)

	c.deleteData("", c.Storage[0])
	c.RestartCoordinator(0)
	require.Equal(t, expected, getLeaves(c.Reader, c.Storage[0].Address))
	actual := getLeaves(cacheClient, cacheAddress)
	require.Equal(t, expected, actual)
}
