package storage_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/reused-address-blocks-skip.md.
func TestReplacementAtAnAliasOfTheRemovedAddressDoesNotBlockASkip(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.nodes[0], 1)
	c.recallSite(c.sites[0])
	c.waitForFullRedundancy(c.nodes...)
	(&sealedCluster{testCluster: c}).deleteData("", c.nodes...)
	c.waitForFullRedundancy(c.nodes...)

	removed, added := c.nodes[2], c.startNewNode()
	removed.stop()
	host, port, err := net.SplitHostPort(removed.Address)
	require.NoError(t, err)
	// The IPv4-mapped address is an alias, as a host name would be.
	added.Address = net.JoinHostPort("::ffff:"+host, port)
	c.restartNode(added)
	change := protocol.StorageChange{Add: []protocol.Node{added.Node}, Remove: []string{removed.Name}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		isFinished := func() bool { return len(c.GetDirectory().NextStorageNodes) == 0 }
		require.Eventually(t, isFinished, waitTimeout, waitInterval)
	})
}
