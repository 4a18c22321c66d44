package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/slowtest"
)

// startStorageNode runs a node with a new profile, and changes no membership.
func (c *cluster) startStorageNode(name, address string) *coordinatortest.StorageNode {
	listener := c.OpenListener(address)
	node := protocol.Node{Name: name, Address: listener.Addr().String()}
	issuer, err := pki.LoadIssuer(c.GetProfileDirectory(c.Operator))
	require.NoError(c.t, err)
	profile := c.OpenClient(c.Storage[len(c.Storage)-1].Name).Identity.Profile
	profile.Name, profile.Address = node.Name, node.Address
	require.NoError(c.t, issuer.CreateProfile(c.GetProfileDirectory(name), profile))
	return c.AddStorageNode(node, listener)
}

// replaceStorageNode replaces the last of c.Storage by a new node, and stops it.
func (c *cluster) replaceStorageNode(name, address string) {
	removed := c.Storage[len(c.Storage)-1]
	added := c.startStorageNode(name, address).Node
	coordinatortest.Call(c.t, c.OperatorClient, protocol.ChangeStorageNodes,
		protocol.StorageChange{Add: []protocol.Node{added}, Remove: []string{removed.Name}})
	c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, []protocol.Node{added}, c.GetDirectory().StorageNodes) })
	removed.Stop()
}

func TestEmptyCoordinatorFindsAnArchiveAtAReusedAddress(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	config := coordinatortest.Config{CoordinatorCount: 1, StorageCount: 1, StorageMode: coordinatortest.FullStorage}
	c := &cluster{Cluster: coordinatortest.StartWithConfig(t, config), t: t}
	c.replaceStorageNode("second", coordinatortest.DrawAddress())
	c.replaceStorageNode("third", c.StorageNodes[0].Address)
	c.commitCommand()
	c.StopCoordinator(0)
	c.EraseDisk(c.Coordinators[0].Name)
	c.RestartCoordinator(0)
	c.waitForReport(c.Coordinators[0], func(report protocol.LogReport) bool { return report.IsRecovered })
	c.requireService()
}

func TestStorageNodeCannotTakeTheNameOfARemovedCoordinator(t *testing.T) {
	c := startCluster(t)
	node := protocol.Node{Name: "east-1", Address: coordinatortest.DrawAddress()}
	coordinatortest.Call(t, c.OperatorClient, protocol.AddCoordinator, node)
	coordinatortest.Call(t, c.OperatorClient, protocol.RemoveCoordinator, node)
	change := protocol.StorageChange{Add: []protocol.Node{node}}
	_, err := rpc.CallLeader(t.Context(), c.OperatorClient, protocol.ChangeStorageNodes, change)
	require.ErrorContains(t, err, "east-1 was removed from the coordinators")
	require.Equal(t, c.StorageNodes, c.GetDirectory().GetTargetNodes())
}
