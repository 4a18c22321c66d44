package storage_test

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filecache"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

var errWithheld error = protocol.NewError(protocol.CodeUnavailable, "the proxy withholds the response")

// editFunc returns the body of the response to path. The storage node's is nil if it refused.
type editFunc func(path string, body []byte) []byte

// openPoolThroughCache returns a client whose cache edits each response of the first storage node.
func (c *testCluster) openPoolThroughCache(edit editFunc) *client.Client {
	c.setReaderCache(c.startProxy(c.JoinMember("cache", protocol.RoleCache), edit))
	return c.openPool()
}

func (c *testCluster) setReaderCache(address string) {
	profile := c.reader.Identity.Profile
	profile.Cache = address
	require.NoError(c.t, pki.SaveProfile(c.GetProfileDirectory("reader"), profile))
}

// startProxy returns the address of a server with the identity of member, which edits the first node's responses.
func (c *testCluster) startProxy(member *rpc.Client, edit editFunc) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	forward := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body []byte
		response, err := member.Send(
			request.Context(),
			request.Method,
			c.nodes[0].Address,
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
	c.startServer(func(ctx context.Context, listener net.Listener) error {
		return rpc.Serve(ctx, listener, member.Identity.NewServerTLSConfig(), forward)
	}, listener)
	return listener.Addr().String()
}

func TestReaderDetectsWhatItsCacheForges(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.nodes[0], minPublisherCount)
	view, batches := c.openView(c.openPool(), client.Selection{})
	expected, err := view.ReadBatch(t.Context(), batches[1], nil)
	require.NoError(t, err)

	type forgery struct{ path, original, forged string }
	var current atomic.Pointer[forgery]
	var forgedCount atomic.Int64
	current.Store(&forgery{path: "none"})
	pool := c.openPoolThroughCache(func(path string, body []byte) []byte {
		if f := current.Load(); strings.Contains(path, f.path) && bytes.Contains(body, []byte(f.original)) {
			forgedCount.Add(1)
			return bytes.ReplaceAll(body, []byte(f.original), []byte(f.forged))
		}
		return body
	})
	readSecondBatch := func() ([]byte, error) {
		version, err := pool.OpenVersion(t.Context(), view.Version.Number)
		if err != nil {
			return nil, err
		}
		view, err := version.OpenView(t.Context(), testSchema.Name, client.ViewConsensus)
		if err != nil {
			return nil, err
		}
		var listed []client.Batch
		for batch, err := range view.ListBatches(t.Context()) {
			if err != nil {
				return nil, err
			}
			listed = append(listed, batch)
		}
		return view.ReadBatch(t.Context(), listed[1], nil)
	}
	for _, f := range []forgery{
		{"get-checkpoint", "cirrus-", "forged-"},
		{"get-entries", view.Model.FileDigest.String(), batches[0].FileDigest.String()},
		{"get-page", batches[1].FileDigest.String(), batches[0].FileDigest.String()},
	} {
		current.Store(&f)
		_, err := readSecondBatch()
		require.ErrorIs(t, err, client.ErrVerification, f.path)
	}

	// A forged model fails its digest, so the reader takes the storage node's.
	forgedCount.Store(0)
	current.Store(&forgery{"/files/", "table consensus", "table c0nsensus"})
	actual, err := readSecondBatch()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.EqualValues(t, 1, forgedCount.Load())

	// These calls bypass the cache, so a node forges them.
	pool = c.openPoolThroughNode(func(path string, body []byte) []byte {
		if f := current.Load(); strings.Contains(path, f.path) {
			return bytes.ReplaceAll(body, []byte(f.original), []byte(f.forged))
		}
		return body
	})
	current.Store(&forgery{"get-latest", "cirrus-", "forged-"})
	_, err = pool.GetLatest(t.Context())
	require.ErrorIs(t, err, client.ErrVerification)
	encodeLocation := func(rowCount int64) string {
		return string(codec.Marshal(protocol.BatchLocation{Index: batches[0].Index, RowCount: rowCount}))
	}
	current.Store(&forgery{"locate-batches", encodeLocation(int64(batches[0].RowCount)), encodeLocation(1000)})
	_, err = readSecondBatch()
	require.ErrorIs(t, err, client.ErrVerification)
}

func TestExchangeRendersAModelOfALaterRelease(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.nodes[0], minPublisherCount)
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
