package storage_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/reader/bridge"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// A node follows the log and the directory separately, so either can be the older one.
func TestNodeRefusesADirectoryThatLacksATableOfTheVersion(t *testing.T) {
	c := startCluster(t, 1)
	node := c.Storage[0]
	number := c.publishBatches(node, 1).Version
	getDirectory := func(minVersion int64) (protocol.Directory, error) {
		request := protocol.ReaderDirectoryRequest{MinVersion: minVersion}
		return rpc.Call(t.Context(), c.Reader, node.Address, protocol.GetReaderDirectory, request)
	}
	directory, err := getDirectory(number)
	require.NoError(t, err)
	require.Len(t, directory.Tables, 1)
	node.Stop()

	// The node restarts with a saved directory without the table, and reaches no other node.
	profileDirectory := c.GetProfileDirectory(node.Name)
	outdated := c.GetDirectory()
	outdated.Tables = nil
	saved := codec.Format{Name: "cirrus saved directory", Version: 1}.Marshal(
		map[string]any{"Directory": outdated, "Digest": digest.Sum(codec.Marshal(outdated))})
	require.NoError(t, os.WriteFile(filepath.Join(profileDirectory, pki.DataDirectory, "directory"), saved, 0o600))
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, proxy.Close()) }()
	profile, err := pki.LoadProfile(profileDirectory)
	require.NoError(t, err)
	profile.Proxy = "http://" + proxy.Addr().String()
	require.NoError(t, pki.SaveProfile(profileDirectory, profile))
	node.Restart()

	c.WaitUntil(func(t *assert.CollectT) {
		directory, err := getDirectory(0)
		require.NoError(t, err)
		require.Empty(t, directory.Tables)
	})
	_, err = getDirectory(number)
	requireCode(t, protocol.CodeUnavailable, err)
}

func TestLatestVersionInPythonHasATableThatWasAddedWhileItOpened(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], 1)
	// The reader learns of the table only after it has pinned the version.
	var directory atomic.Pointer[protocol.Directory]
	var isPinned atomic.Bool
	address := c.startProxy(c.OpenClient(c.Storage[0].Name), func(path string, body []byte) []byte {
		if path == protocol.GetLatest.Path {
			isPinned.Store(true)
		}
		if path != protocol.GetReaderDirectory.Path {
			return body
		}
		edited := *directory.Load()
		if !isPinned.Load() {
			edited.Revision--
			edited.Tables = nil
		}
		return codec.Marshal(edited)
	})
	c.openPoolWithDirectory(func(saved *protocol.Directory) {
		saved.StorageNodes = []protocol.Node{{Name: c.Storage[0].Name, Address: address}}
		directory.Store(new(*saved))
		saved.Revision--
		saved.Tables = nil
	})

	output, input := io.Pipe()
	var server sync.WaitGroup
	server.Go(func() { assert.NoError(t, bridge.Serve(t.Context(), input)) })
	t.Cleanup(server.Wait)
	var greeting map[string]any
	require.NoError(t, json.NewDecoder(output).Decode(&greeting))
	connection, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", greeting["port"]))
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	_, err = fmt.Fprintf(connection, `%s{"call": "open_version", "is_latest": true, "session": {"profile": %q}}`+"\n",
		greeting["client_secret"], c.GetProfileDirectory("reader"))
	require.NoError(t, err)
	const headerSize = 16
	_, err = io.CopyN(io.Discard, connection, int64(len(greeting["server_secret"].(string))+headerSize))
	require.NoError(t, err)
	var response struct {
		Result struct{ Schemas map[string]any }
		Error  *protocol.Error
	}
	require.NoError(t, json.NewDecoder(connection).Decode(&response))
	require.Nil(t, response.Error)
	require.Contains(t, response.Result.Schemas, testSchema.Name)
}
