package storage_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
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
