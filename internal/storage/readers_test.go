package storage_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/reader/bridge"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func (c *testCluster) openPool() *client.Client {
	pool, err := client.Open(c.GetProfileDirectory("reader"))
	require.NoError(c.t, err)
	c.t.Cleanup(pool.Close)
	return pool
}

func (c *testCluster) openView(pool *client.Client, selection client.Selection) (*client.View, []client.Batch) {
	version, err := pool.GetLatestWithModel(c.t.Context(), testSchema.Name)
	require.NoError(c.t, err)
	selection.Table = testSchema.Name
	view, err := version.OpenSelection(c.t.Context(), selection)
	require.NoError(c.t, err)
	var batches []client.Batch
	for batch, err := range view.ListBatches(c.t.Context()) {
		require.NoError(c.t, err)
		batches = append(batches, batch)
	}
	require.Len(c.t, batches, int(view.BatchCount))
	return view, batches
}

func TestReaderCacheAndNodeRenderAlikeAndTheReaderNeedsOnlyTheModel(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], minPublisherCount)
	c.JoinMember("cache", protocol.RoleCache)
	cacheAddress, _ := c.startCache(1 << 20)
	cacheClient := rpc.NewCacheClient(c.Reader.Identity)
	defer cacheClient.Close()
	pool := c.openPool()
	view, batches := c.openView(pool, client.Selection{})
	drawn, _ := c.openView(pool, client.Selection{DrawnRowCount: 45_000})

	getPath := func(batch client.Batch) string {
		return rpc.ExpandPath(protocol.ViewRoute, view.Model.FileDigest, batch.FileDigest)
	}
	var expected [][]byte
	for _, batch := range batches {
		fromNode, err := downloadPath(t.Context(), c.Reader, c.Storage[0].Address, getPath(batch), "")
		require.NoError(t, err)
		fromCache, err := downloadPath(t.Context(), cacheClient, cacheAddress, getPath(batch), "")
		require.NoError(t, err)
		require.Equal(t, fromNode, fromCache)
		expected = append(expected, fromNode)
	}
	_, err := view.ReadBatch(t.Context(), batches[0], nil)
	require.NoError(t, err)

	c.Storage[0].Stop()
	var buffer []byte
	for index, batch := range batches {
		buffer, err = view.ReadBatch(t.Context(), batch, buffer)
		require.NoError(t, err)
		require.Equal(t, expected[index], buffer)
	}
	var rowCounts []int
	var previousAges []byte
	for batch, err := range drawn.ListBatches(t.Context()) {
		require.NoError(t, err)
		rows, err := drawn.ReadRows(t.Context(), batch)
		require.NoError(t, err)
		require.NotEqual(t, previousAges, rows.Columns[0])
		previousAges = rows.Columns[0]
		rowCounts = append(rowCounts, rows.RowCount)
	}
	require.Equal(t, []int{20_000, 20_000, 5000}, rowCounts)
}

func TestLatestIncludesEveryAcceptedBatchAtEveryNode(t *testing.T) {
	c := startCluster(t, 3)
	pool := c.openPool()
	for index := range 12 {
		release := c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[0]))
		response, err := rpc.RetryTransient(
			t.Context(),
			func(ctx context.Context) (protocol.CheckpointResponse, error) {
				return rpc.Call(ctx, c.Reader, c.Storage[index%3].Address, protocol.GetLatest, protocol.LatestRequest{})
			},
		)
		require.NoError(t, err)
		tree, err := poollog.OpenCheckpoint(response.Note, c.Reader.Identity.PoolVerifier)
		require.NoError(t, err)
		require.Equal(t, release.Version, tree.N)
	}
	latest, err := pool.GetLatest(t.Context())
	require.NoError(t, err)

	// A node that reaches no leader cannot know that its copy is the latest.
	c.StopCoordinator(0)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err = pool.GetLatest(ctx)
	require.ErrorIs(t, err, client.ErrUnavailable)
	pinned, err := pool.OpenVersion(t.Context(), latest.Number)
	require.NoError(t, err)
	card, err := pinned.BuildCard(t.Context(), testSchema.Name)
	require.NoError(t, err)
	require.Equal(t, 12, card.BatchCount)
}

func TestListingSkipsLongGapsAndErrorsHaveNames(t *testing.T) {
	c := startCluster(t, 1)
	first := c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[1]))
	for range protocol.PageSize + 2 {
		c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[0]))
	}
	last := c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[1]))
	recall := protocol.RecallRequest{RequestID: "recall", Site: c.Sites[0].Name, Reason: "test"}
	coordinatortest.Call(t, c.OperatorClient, protocol.Recall, recall)
	pool := c.openPool()
	view, batches := c.openView(pool, client.Selection{Kind: client.ViewPublished})
	require.Equal(t, []int64{first.Version - 1, last.Version - 1}, []int64{batches[0].Index, batches[1].Index})
	require.Empty(t, view.ListWarnings())
	all, _ := c.openView(pool, client.Selection{Kind: client.ViewPublished, IncludesRecalled: true})
	require.EqualValues(t, protocol.PageSize+4, all.BatchCount)
	require.Len(t, all.ListWarnings(), 1)

	for _, test := range []struct {
		selection client.Selection
		expected  error
	}{
		{client.Selection{Table: "vitals"}, client.ErrNotFound},
		{client.Selection{Table: testSchema.Name}, client.ErrNotReady},
		{client.Selection{Table: testSchema.Name, Kind: "raw"}, client.ErrInvalid},
		{
			client.Selection{Table: testSchema.Name, Kind: client.ViewPublished, Sites: []string{recall.Site}},
			client.ErrNotFound,
		},
	} {
		_, err := view.Version.OpenSelection(t.Context(), test.selection)
		require.ErrorIs(t, err, test.expected)
		require.NotErrorIs(t, err, client.ErrUnavailable)
		require.True(t, errors.As(err, new(*client.Error)))
	}
	coordinatortest.Call(
		t,
		c.OperatorClient,
		protocol.SetSuspension,
		protocol.Suspension{Name: "reader", IsSuspended: true, Reason: "test"},
	)
	_, err := pool.GetLatest(t.Context())
	require.ErrorIs(t, err, client.ErrForbidden)
}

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
	require.NoError(
		t,
		os.WriteFile(filepath.Join(profileDirectory, profilestore.DataDirectory, "directory"), saved, 0o600),
	)
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, proxy.Close()) }()
	profile, err := profilestore.Load(profileDirectory)
	require.NoError(t, err)
	profile.Proxy = "http://" + proxy.Addr().String()
	require.NoError(t, profilestore.Save(profileDirectory, profile))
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
