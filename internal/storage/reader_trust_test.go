package storage_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// openPoolWithDirectory returns a client that keeps an edited directory, whatever the nodes send.
func (c *testCluster) openPoolWithDirectory(edit func(*protocol.Directory)) *client.Client {
	directory := c.GetDirectory().SelectReaderFields()
	directory.Revision = math.MaxUint32
	edit(&directory)
	state, err := json.Marshal(map[string]any{"format_version": 1, "directory": directory})
	require.NoError(c.t, err)
	name := filepath.Base(c.Reader.Identity.PoolVerifier.Name()) + ".state.json"
	require.NoError(c.t, os.WriteFile(filepath.Join(c.GetProfileDirectory("reader"), name), state, 0o600))
	return c.openPool()
}

// openPoolThroughNode returns a client whose only storage node edits each response of the first one.
func (c *testCluster) openPoolThroughNode(edit editFunc) *client.Client {
	address := c.startProxy(c.OpenClient(c.Storage[0].Name), edit)
	return c.openPoolWithDirectory(func(directory *protocol.Directory) {
		directory.StorageNodes = []protocol.Node{{Name: c.Storage[0].Name, Address: address}}
	})
}

func (c *testCluster) recallFirstSite() {
	request := protocol.RecallRequest{RequestID: "recall", Site: c.Sites[0].Name, Reason: "backdoor"}
	coordinatortest.Call(c.t, c.OperatorClient, protocol.Recall, request)
}

func openPinnedView(
	ctx context.Context,
	pool *client.Client,
	number int64,
	kind client.ViewKind,
) (*client.View, error) {
	version, err := pool.OpenVersion(ctx, number)
	if err != nil {
		return nil, err
	}
	return version.OpenView(ctx, testSchema.Name, kind)
}

func TestCacheCannotChooseTheModelTheBatchesOrTheRecalls(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], minPublisherCount)
	earlier, _ := c.openView(c.openPool(), client.Selection{})
	c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[minPublisherCount]))
	expected, _ := c.openView(c.openPool(), client.Selection{})
	require.NotEqual(t, earlier.Model.Index, expected.Model.Index)
	c.recallFirstSite()

	var calls sync.Map
	pool := c.openPoolThroughCache(func(requestPath string, body []byte) []byte {
		if !strings.Contains(requestPath, "/files/") {
			calls.Store(path.Base(requestPath), true)
		}
		var description protocol.BatchDescription
		if !strings.Contains(requestPath, "describe-batches") || codec.Unmarshal(body, &description) != nil {
			return body
		}
		return codec.Marshal(protocol.BatchDescription{
			LogIndex: protocol.LogIndex{ModelIndex: earlier.Model.Index}, BatchCount: 1, RowCount: 2000,
		})
	})
	view, err := openPinnedView(t.Context(), pool, expected.Version.Number, client.ViewConsensus)
	require.NoError(t, err)
	assert.Equal(t, expected.Model.Index, view.Model.Index)
	assert.Equal(t, expected.BatchCount, view.BatchCount)
	require.Len(t, view.ListWarnings(), 2)

	latest, batches := c.openView(pool, client.Selection{})
	_, err = latest.ReadBatch(t.Context(), batches[0], nil)
	require.NoError(t, err)
	_, err = latest.Version.BuildCard(t.Context(), testSchema.Name)
	require.NoError(t, err)
	for name := range calls.Range {
		require.Contains(t, []string{"get-checkpoint", "get-page", "get-entries"}, name, "its answer has no proof")
	}
}

func TestReaderDetectsAForgedVersionOrLocationFromANode(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], 1)
	_, batches := c.openView(c.openPool(), client.Selection{Kind: client.ViewPublished})
	encodeLocation := func(rowCount int) []byte {
		return codec.Marshal(protocol.BatchLocation{Index: batches[0].Index, RowCount: int64(rowCount)})
	}
	var forgesVersion atomic.Bool
	pool := c.openPoolThroughNode(func(path string, body []byte) []byte {
		if forgesVersion.Load() && strings.Contains(path, "get-latest") {
			return bytes.ReplaceAll(body, []byte("cirrus-"), []byte("forged-"))
		}
		return bytes.ReplaceAll(body, encodeLocation(batches[0].RowCount), encodeLocation(1000))
	})
	view, err := openPinnedView(t.Context(), pool, batches[0].Index+1, client.ViewPublished)
	require.NoError(t, err)
	_, err = view.GetBatches(t.Context(), []int64{0})
	require.ErrorIs(t, err, client.ErrVerification)
	forgesVersion.Store(true)
	_, err = pool.GetLatest(t.Context())
	require.ErrorIs(t, err, client.ErrVerification)
}

func TestNodeThatIsCutOffHidesNoRecall(t *testing.T) {
	c := startCluster(t, 3)
	number := c.publishBatches(c.Storage[0], 2).Version
	stale := c.Storage[2]
	request := protocol.DescriptionRequest{
		BatchSelection: protocol.BatchSelection{Version: number, Table: testSchema.Name},
	}
	describeBatches := func() error {
		_, err := rpc.Call(t.Context(), c.Reader, stale.Address, protocol.DescribeBatches, request)
		return err
	}
	c.WaitUntil(func(t *assert.CollectT) { require.NoError(t, describeBatches()) })
	// Each connection that the node opens goes to a proxy that never answers.
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, proxy.Close()) }()
	stale.Stop()
	profile, err := profilestore.Load(c.GetProfileDirectory(stale.Name))
	require.NoError(t, err)
	profile.Proxy = "http://" + proxy.Addr().String()
	require.NoError(t, profilestore.Save(c.GetProfileDirectory(stale.Name), profile))
	stale.Restart()

	// Each client prefers a random node, and has already verified the version.
	var versions []*client.Version
	for range 16 {
		version, err := c.openPool().OpenVersion(t.Context(), number)
		require.NoError(t, err)
		versions = append(versions, version)
	}
	c.recallFirstSite()
	c.WaitUntil(func(t *assert.CollectT) { require.NoError(t, describeBatches()) })
	request.MinLogSize = number + 1
	requireCode(t, protocol.CodeUnavailable, describeBatches())
	for _, version := range versions {
		var view *client.View
		// A client that has waited this long for the leader logs that it may miss a recall.
		c.WaitUntil(func(attempt *assert.CollectT) {
			start := time.Now()
			view, err = version.OpenView(t.Context(), testSchema.Name, client.ViewPublished)
			assert.NoError(t, err)
			require.Less(attempt, time.Since(start), 2*time.Second)
		})
		require.Len(t, view.ListWarnings(), 1)
	}
}

func TestUnsignedLaterRecallWarnsAndBlocksNoPinnedVersion(t *testing.T) {
	c := startCluster(t, 1)
	number := c.publishBatches(c.Storage[0], 2).Version
	c.recallFirstSite()
	pool := c.openPoolThroughNode(func(_ string, body []byte) []byte {
		var response protocol.CheckpointResponse
		if codec.Unmarshal(body, &response) == nil {
			isPinned := response.Prefix != nil && response.Prefix.Version <= number
			if tree, err := poollog.ParseCheckpoint(response.Note); err == nil && tree.N > number && !isPinned {
				return nil
			}
		}
		return body
	})
	c.WaitUntil(func(collect *assert.CollectT) {
		view, err := openPinnedView(t.Context(), pool, number, client.ViewPublished)
		require.NoError(collect, err)
		require.Equal(collect, []string{`1 of these batches are recalled: ["` + c.Sites[0].Name + `: backdoor"]`},
			view.ListWarnings())
	})
}

func TestReaderIsToldThatAFailingFitLeavesAnOutdatedModel(t *testing.T) {
	c := startClusterWithSites(t, 1, 10)
	c.publishBatches(c.Storage[0], 9)
	c.waitForModel(9)
	c.Storage[0].Options.FitMemoryLimit = 1 << 20
	c.Storage[0].Restart()
	c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[9]))
	version, pendingTables, err := c.openPool().WaitForLatest(t.Context(), []string{testSchema.Name})
	require.NoError(t, err)
	require.True(t, slices.Contains(pendingTables, testSchema.Name))
	_, err = version.OpenView(t.Context(), testSchema.Name, client.ViewConsensus)
	require.NoError(t, err)
}

var errWithheld error = protocol.NewError(protocol.CodeUnavailable, "the proxy withholds the response")

// editFunc returns the body of the response to path. The storage node's is nil if it refused.
type editFunc func(path string, body []byte) []byte

// openPoolThroughCache returns a client whose cache edits each response of the first storage node.
func (c *testCluster) openPoolThroughCache(edit editFunc) *client.Client {
	c.setReaderCache(c.startProxy(c.JoinMember("cache", protocol.RoleCache), edit))
	return c.openPool()
}

func (c *testCluster) setReaderCache(address string) {
	profile := c.Reader.Identity.Profile
	profile.Cache = address
	require.NoError(c.t, profilestore.Save(c.GetProfileDirectory("reader"), profile))
}

// startProxy returns the address of a server with the identity of member, which edits the first node's responses.
func (c *testCluster) startProxy(member *rpc.Client, edit editFunc) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	forward := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// edit needs the plain body: whether a string survives compression depends on the model's noise.
		request.Header.Del("Accept-Encoding")
		var body []byte
		response, err := member.Send(
			request.Context(),
			request.Method,
			c.Storage[0].Address,
			request.URL.Path,
			request.Header,
			request.Body,
		)
		if err == nil {
			body, _ = io.ReadAll(response.Body)
			_ = response.Body.Close()
		}
		body = edit(request.URL.Path, body)
		if body == nil {
			rpc.WriteError(writer, cmp.Or(err, errWithheld))
			return
		}
		writer.Header().Set(protocol.DigestHeader, digest.Sum(body).String())
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(body))
	})
	c.StartServer(func(ctx context.Context, listener net.Listener) error {
		return rpc.Serve(ctx, listener, member.Identity.NewServerTLSConfig(), forward)
	}, listener)
	return listener.Addr().String()
}

// forgery replaces original with forged in the responses to each path that contains path.
type forgery struct{ path, original, forged string }

func (f forgery) matchesResponse(path string, body []byte) bool {
	return strings.Contains(path, f.path) && bytes.Contains(body, []byte(f.original))
}

func (f forgery) editResponse(path string, body []byte) []byte {
	if !f.matchesResponse(path, body) {
		return body
	}
	return bytes.ReplaceAll(body, []byte(f.original), []byte(f.forged))
}

func readSecondBatch(ctx context.Context, pool *client.Client, versionNumber int64) ([]byte, error) {
	view, err := openPinnedView(ctx, pool, versionNumber, client.ViewConsensus)
	if err != nil {
		return nil, err
	}
	var listed []client.Batch
	for batch, err := range view.ListBatches(ctx) {
		if err != nil {
			return nil, err
		}
		listed = append(listed, batch)
	}
	return view.ReadBatch(ctx, listed[1], nil)
}

// forgedRead is the result of readSecondBatch, and the number of responses that matched the forgery at each server.
type forgedRead struct {
	content                               []byte
	err                                   error
	cacheResponseCount, nodeResponseCount int64
}

// readThroughForgingCache uses a new client, which has not demoted the cache. With isCacheStalled, the cache
// delays its forged responses until the read has ended.
func (c *testCluster) readThroughForgingCache(
	cache *rpc.Client, versionNumber int64, f forgery, isCacheStalled bool,
) forgedRead {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	var cacheResponseCount, nodeResponseCount atomic.Int64
	c.setReaderCache(c.startProxy(cache, func(path string, body []byte) []byte {
		if f.matchesResponse(path, body) {
			cacheResponseCount.Add(1)
			if isCacheStalled {
				<-ctx.Done()
			}
		}
		return f.editResponse(path, body)
	}))
	pool := c.openPoolThroughNode(func(path string, body []byte) []byte {
		if f.matchesResponse(path, body) {
			nodeResponseCount.Add(1)
		}
		return body
	})
	content, err := readSecondBatch(ctx, pool, versionNumber)
	return forgedRead{content, err, cacheResponseCount.Load(), nodeResponseCount.Load()}
}

func TestReaderDetectsWhatItsCacheForges(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], minPublisherCount)
	view, batches := c.openView(c.openPool(), client.Selection{})
	number := view.Version.Number
	expected, err := view.ReadBatch(t.Context(), batches[1], nil)
	require.NoError(t, err)
	cache := c.JoinMember("cache", protocol.RoleCache)

	// A reader leaves a cache that is silent for a second, as any can be on a starved machine. A read may
	// therefore succeed, but only with the right rows, and only if the storage node gave the true response.
	requireBypass := func(f forgery, read forgedRead) {
		require.NoError(t, read.err, f.path)
		require.Equal(t, expected, read.content, f.path)
		require.Positive(t, read.nodeResponseCount, f.path)
	}
	readUntil := func(f forgery, isFinal func(forgedRead) bool) forgedRead {
		deadline := time.Now().Add(waitTimeout)
		for {
			read := c.readThroughForgingCache(cache, number, f, false)
			if isFinal(read) || time.Now().After(deadline) {
				return read
			}
			requireBypass(f, read)
		}
	}
	for _, f := range []forgery{
		{"get-checkpoint", "cirrus-", "forged-"},
		{"get-entries", view.Model.FileDigest.String(), batches[0].FileDigest.String()},
		{"get-page", batches[1].FileDigest.String(), batches[0].FileDigest.String()},
	} {
		read := readUntil(f, func(read forgedRead) bool { return read.err != nil })
		require.ErrorIs(t, read.err, client.ErrVerification, f.path)
		require.Positive(t, read.cacheResponseCount, f.path)
		requireBypass(f, c.readThroughForgingCache(cache, number, f, true))
	}

	// A forged model fails its digest, so the reader takes the storage node's.
	forgedModel := forgery{"/files/", "table consensus", "table c0nsensus"}
	read := readUntil(forgedModel, func(read forgedRead) bool { return read.cacheResponseCount == 1 })
	requireBypass(forgedModel, read)
	require.EqualValues(t, 1, read.cacheResponseCount)

	// These calls bypass the cache, so a node forges them.
	_, err = c.openPoolThroughNode(forgery{"get-latest", "cirrus-", "forged-"}.editResponse).GetLatest(t.Context())
	require.ErrorIs(t, err, client.ErrVerification)
	encodeLocation := func(rowCount int64) string {
		return string(codec.Marshal(protocol.BatchLocation{Index: batches[0].Index, RowCount: rowCount}))
	}
	forgedLocation := forgery{"locate-batches", encodeLocation(int64(batches[0].RowCount)), encodeLocation(1000)}
	_, err = readSecondBatch(t.Context(), c.openPoolThroughNode(forgedLocation.editResponse), number)
	require.ErrorIs(t, err, client.ErrVerification)
}

func TestExchangeRendersAModelOfALaterRelease(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], minPublisherCount)
	pool := c.openPool()
	known, batches := c.openView(pool, client.Selection{})
	expected, err := known.ReadBatch(t.Context(), batches[0], nil)
	require.NoError(t, err)

	content, err := pool.ReadFile(t.Context(), known.Model, nil)
	require.NoError(t, err)
	var record codec.Record[cbor.RawMessage]
	require.NoError(t, codec.Unmarshal(content, &record))
	record.Version += 100
	c.registerModelFile(known.Model, filecache.NewFile(codec.Marshal(record)))

	// The proxy stands in for a node that knows the format.
	pool = c.openPoolThroughNode(func(path string, body []byte) []byte {
		if strings.Contains(path, "/views/") {
			return expected
		}
		return body
	})
	version, err := pool.OpenVersion(t.Context(), known.Model.Index+2)
	require.NoError(t, err)
	unknown, err := version.OpenView(t.Context(), testSchema.Name, client.ViewConsensus)
	require.NoError(t, err)
	require.NotEqual(t, known.Model.FileDigest, unknown.Model.FileDigest)
	actual, err := unknown.ReadBatch(t.Context(), batches[0], nil)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
