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

	"github.com/stretchr/testify/require"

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
		c.publishBatches(c.Storage[0], 6)
	}
	blocked, connected := c.startNewNode(), c.startNewNode()
	blocked.Stop()
	c.blockConnections(blocked.Name, c.Storage[0])
	blocked.Restart()
	change := protocol.StorageChange{Add: []protocol.Node{blocked.Node, connected.Node}}
	c.startChange(change)

	c.waitForMigration()
}
