package storage_test

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// blockConnections makes the named member's connections to targets fail at once, from its next start on.
func (c *testCluster) blockConnections(name string, targets ...*testNode) {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if slices.ContainsFunc(targets, func(target *testNode) bool { return target.Address == request.Host }) {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		server, err := net.Dial("tcp", request.Host)
		if err != nil {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		defer func() { _ = server.Close() }()
		client, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		defer func() { _ = client.Close() }()
		_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		go func() {
			_, _ = io.Copy(server, client)
			_ = server.Close()
		}()
		_, _ = io.Copy(client, server)
	}))
	c.t.Cleanup(proxy.Close)
	directory := c.GetProfileDirectory(name)
	profile, err := pki.LoadProfile(directory)
	require.NoError(c.t, err)
	profile.Proxy = proxy.URL
	document, err := json.Marshal(profile)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(filepath.Join(directory, "profile.json"), document, 0o600))
}

func TestMigrationFinishesDespiteOneRefusedLink(t *testing.T) {
	c := startCluster(t, 1)
	// With 39 files, each of three nodes is responsible for some.
	for range 6 {
		c.publishBatches(c.nodes[0], 6)
	}
	blocked, connected := c.startNewNode(), c.startNewNode()
	blocked.stop()
	c.blockConnections(blocked.Name, c.nodes[0])
	c.restartNode(blocked)
	change := protocol.StorageChange{Add: []protocol.Node{blocked.Node, connected.Node}}
	coordinatortest.Call(t, c.OperatorClient, protocol.ChangeStorageNodes, change)

	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
}

// startBlockedNode starts a new node that cannot connect to target.
func (c *testCluster) startBlockedNode(target *testNode) *testNode {
	node := c.startNewNode()
	node.stop()
	c.blockConnections(node.Name, target)
	c.restartNode(node)
	return node
}

// startReplacement adds the nodes of added, and begins the removal of leaving.
func (c *testCluster) startReplacement(leaving *testNode, added ...protocol.Node) {
	change := protocol.StorageChange{Add: added, Remove: []string{leaving.Name}}
	coordinatortest.Call(c.t, c.OperatorClient, protocol.ChangeStorageNodes, change)
}

// requireNoLostBatches observes node during several checks of lost files.
func (c *testCluster) requireNoLostBatches(node *testNode) {
	for range 100 {
		require.Empty(c.t, c.getStatus(c.t, node).LostBatches)
		time.Sleep(waitInterval)
	}
}

func TestLeavingNodeThatAnotherNodeReachesLosesNoFile(t *testing.T) {
	c := startCluster(t, 1)
	leaving := c.nodes[0]
	for range 6 {
		c.publishBatches(leaving, 6)
	}
	blocked := c.startBlockedNode(leaving)
	connected := c.startBlockedNode(leaving)
	leaving.stop()
	c.blockConnections(leaving.Name, blocked, connected)
	c.restartNode(leaving)
	c.startReplacement(leaving, blocked.Node, connected.Node)
	c.waitUntil(func(t *assert.CollectT) { require.NotEmpty(t, c.getStatus(t, blocked).LostBatches) })

	// With a full disk, connected reaches the leaving node but migrates no file.
	connected.stop()
	c.blockConnections(connected.Name)
	connected.diskCapacity = 1
	c.restartNode(connected)
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.getStatus(t, blocked).LostBatches) })
	c.requireNoLostBatches(blocked)
	require.NotEmpty(t, c.GetDirectory().NextStorageNodes)

	connected.diskCapacity = 0
	c.restartNode(connected)
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
	leaving.stop()
	c.requireAllFiles(blocked)
}

func TestLeavingNodeThatSendsHeartbeatsIsSilentOnlyAfterItStops(t *testing.T) {
	c := startCluster(t, 1)
	leaving := c.nodes[0]
	c.publishBatches(leaving, 1)
	blocked := c.startBlockedNode(leaving)
	c.startReplacement(leaving, blocked.Node)
	c.requireNoLostBatches(blocked)

	leaving.stop()
	c.waitUntil(func(t *assert.CollectT) { require.Len(t, c.getStatus(t, blocked).LostBatches, 1) })
	c.recallSite(c.sites[0])
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.GetDirectory().NextStorageNodes) })
}
