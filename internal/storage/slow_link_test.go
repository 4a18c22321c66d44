package storage_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/load/netfault"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/pki"
)

func TestRepairFinishesOnALinkThatIsTooSlowForTheShardTimeout(t *testing.T) {
	c := startCluster(t, 3)
	c.RowCount = 100_000
	for range 3 {
		c.publishBatches(c.Storage[0], 4)
	}
	c.waitForFullRedundancy(c.Storage...)
	slow := c.Storage[2]
	storedBytes := c.getStatus(t, slow).StoredBytes

	// All shards together take 1.2 times the timeout.
	network := netfault.NewNetwork()
	t.Cleanup(network.Close)
	for _, member := range slices.Concat(c.Coordinators, c.StorageNodes) {
		network.AddDestination(member.Address, netfault.NewHost(netfault.Link{}))
	}
	link := netfault.Link{MbitS: float64(storedBytes) * 8e-6 / (1.2 * filestore.ShardTimeout.Seconds())}
	directory := c.GetProfileDirectory(slow.Name)
	profile, err := pki.LoadProfile(directory)
	require.NoError(t, err)
	profile.Proxy, err = network.StartProxy(netfault.NewHost(link))
	require.NoError(t, err)
	slow.Stop()
	require.NoError(t, pki.SaveProfile(directory, profile))
	require.NoError(t, os.RemoveAll(slow.DataDirectory))
	slow.Restart()

	c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, storedBytes, c.getStatus(t, slow).StoredBytes) })
	c.Storage[0].Stop()
	c.Storage[1].Stop()
	c.requireAllFiles(slow)
}
