package transfer

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/link"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

func TestDownloadFailsOverPastStalledCorruptAndOutdatedNodes(t *testing.T) {
	content := []byte("expected content")
	alliance := rpctest.StartAlliance(t, 4)
	nodes := NewNodes(alliance.Operator)
	var addresses []string
	for _, server := range alliance.StorageNodes {
		addresses = append(addresses, server.Address)
	}
	nodes.SetAddresses(addresses)
	route := nodes.routeRead(digest.Sum(content))
	order := nodes.rankAddresses(route)
	for _, server := range alliance.StorageNodes {
		server.Router.HandleRoute(
			http.MethodGet,
			protocol.FileRoute,
			func(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) (err error) {
				switch slices.Index(order, server.Address) {
				case 0:
					<-request.Context().Done()
				case 1:
					_, err = writer.Write([]byte("corrupt content"))
				case 2:
					err = protocol.NewError(protocol.CodeNotFound, "no such file")
				default:
					_, err = writer.Write(content)
				}
				return err
			},
		)
	}
	file, err := nodes.DownloadFile(t.Context(), digest.Sum(content), nil)
	require.NoError(t, err)
	require.Equal(t, content, file)
	require.Contains(t, nodes.demotedUntil, order[1])
}

func TestRefusedViewIsNotRetried(t *testing.T) {
	succeed := func(http.ResponseWriter, *http.Request, protocol.Peer) error { return nil }
	nodes := startScriptedNode(t, http.MethodGet, protocol.ViewRoute,
		newFailingHandler(protocol.CodeOverloaded), newFailingHandler(protocol.CodeForbidden), succeed)
	_, err := nodes.DownloadView(t.Context(), digest.Digest{}, digest.Digest{}, nil)
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err))
}

func TestABatchIsReadFromTheNodeThatTookItsUpload(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 5)
	uploadRoute := protocol.Route{Path: protocol.UploadRoute.Path, Roles: []protocol.Role{protocol.RoleOperator}}
	var addresses []string
	for _, server := range alliance.StorageNodes {
		addresses = append(addresses, server.Address)
		server.Router.HandleRoute(
			http.MethodPost,
			uploadRoute,
			func(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
				rpc.WriteResponse(writer, request, protocol.Release{FileDigest: digest.Sum([]byte(server.Address))})
				return nil
			},
		)
		server.Router.HandleRoute(
			http.MethodGet,
			protocol.FileRoute,
			func(writer http.ResponseWriter, _ *http.Request, _ protocol.Peer) error {
				_, err := writer.Write([]byte(server.Address))
				return err
			},
		)
	}
	nodes := NewNodes(alliance.Operator)
	nodes.SetAddresses(addresses)
	for _, releaseID := range []string{"a", "b", "c", "d"} {
		manifest := protocol.Signed[protocol.Manifest]{
			Statement: protocol.Manifest{Site: "site-1", ReleaseID: releaseID},
		}
		release, err := nodes.UploadBatch(t.Context(), manifest, []byte("content"))
		require.NoError(t, err)
		_, err = nodes.DownloadEntry(
			t.Context(),
			&protocol.Entry{
				Kind:       protocol.EntryBatch,
				Site:       "site-1",
				ReleaseID:  releaseID,
				FileDigest: release.FileDigest,
			},
			nil,
		)
		require.NoError(t, err)
	}
	require.Empty(t, nodes.demotedUntil, "any other node serves the wrong content")
}

func TestLongPollOfABusyPoolDoesNotWaitForANodeThatIsCutOff(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 2)
	nodes := NewNodes(alliance.Operator)
	nodes.SetAddresses([]string{alliance.StorageNodes[0].Address, alliance.StorageNodes[1].Address})
	order := nodes.rankAddresses(nodes.routeRead(nodes.clientKey))
	var isFirstPollOpen, hasOverlapped atomic.Bool
	for _, server := range alliance.StorageNodes {
		rpc.Handle(server.Router, protocol.GetLatest, func(
			ctx context.Context, _ protocol.Peer, _ protocol.LatestRequest,
		) (protocol.CheckpointResponse, error) {
			if server.Address == order[0] {
				isFirstPollOpen.Store(true)
				<-ctx.Done()
				isFirstPollOpen.Store(false)
				return protocol.CheckpointResponse{}, ctx.Err()
			}
			time.Sleep(100 * time.Millisecond) // A poll that had timed out would have closed by now.
			hasOverlapped.Store(isFirstPollOpen.Load())
			return protocol.CheckpointResponse{}, nil
		})
	}
	_, err := CallAny(t.Context(), nodes, protocol.GetLatest, protocol.LatestRequest{MinVersion: 1})
	require.NoError(t, err)
	require.True(t, hasOverlapped.Load(), "the second node was asked only after the first had timed out")
}

// A hedge that is launched just after an attempt has started is not superseded by that start.
func TestLateHedgeDoesNotOverwriteAVerifiedFile(t *testing.T) {
	newHandler := func(content string) rpc.RouteHandler {
		return func(writer http.ResponseWriter, _ *http.Request, _ protocol.Peer) error {
			_, err := writer.Write([]byte(content))
			return err
		}
	}
	nodes := startScriptedNode(t, http.MethodGet, protocol.FileRoute, newHandler("correct"), newHandler("corrupt"))
	fileDigest := digest.Sum([]byte("correct"))
	request := download{
		path:   rpc.ExpandPath(protocol.FileRoute, fileDigest),
		digest: fileDigest,
		buffer: make([]byte, 7),
	}
	r := &race{nodes: nodes, route: nodes.routeRead(fileDigest), remaining: slices.Repeat(nodes.addresses, 2)}

	file, err := request.send(t.Context(), r.addAttempt(t.Context()))
	require.NoError(t, err)
	_, err = request.send(t.Context(), r.addAttempt(t.Context()))
	require.Error(t, err)
	require.Equal(t, "correct", string(file))
}

func TestCompressedModelIsVerifiedAfterDecompression(t *testing.T) {
	content := bytes.Repeat([]byte("model"), 100)
	compressor, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	newHandler := func(body []byte) rpc.RouteHandler {
		return func(writer http.ResponseWriter, _ *http.Request, _ protocol.Peer) error {
			writer.Header().Set("Content-Encoding", protocol.ModelEncoding)
			_, err := writer.Write(body)
			return err
		}
	}
	route := protocol.Route{Path: protocol.FileRoute.Path, Roles: []protocol.Role{protocol.RoleOperator}}
	nodes := startScriptedNode(t, http.MethodGet, route, newHandler([]byte("no frame")),
		newHandler(compressor.EncodeAll(content[1:], nil)), newHandler(compressor.EncodeAll(content, nil)))
	entry := &protocol.Entry{Kind: protocol.EntryModel, FileDigest: digest.Sum(content)}
	file, err := nodes.DownloadEntry(t.Context(), entry, nil)
	require.NoError(t, err)
	require.Equal(t, content, file)
}

func TestNearNodesGetABoundedShareOfTheKeys(t *testing.T) {
	const nodeCount, keyCount = 24, 4000
	nodes := NewNodes(rpctest.StartAlliance(t, 1).Operator)
	var addresses []string
	for index := range nodeCount {
		addresses = append(addresses, fmt.Sprintf("node.invalid:%d", index+1))
	}
	nodes.SetAddresses(addresses)
	for nearCount, expectedShare := range map[int]float64{2: 0.25, 4: 0.5, 8: 1, 23: 1} {
		isFar := func(address string) bool { return slices.Index(addresses, address) >= nearCount }
		firstCounts := map[string]int{}
		for index := range keyCount {
			key := digest.Sum(fmt.Append(nil, index))
			order := nodes.rankAddresses(routing{key: key})
			preferNear(order, slices.DeleteFunc(slices.Clone(order), isFar), key)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(order))), nodeCount)
			require.NotEqual(
				t,
				isFar(order[0]),
				isFar(order[nearCandidateCount]),
				"the third node is on the other side",
			)
			firstCounts[order[0]]++
		}
		for _, address := range addresses[:nearCount] {
			require.InEpsilon(t, expectedShare*keyCount/float64(nearCount), firstCounts[address], 0.3)
		}
	}
}

// delayedConnection delays its first read, and so its TLS handshake.
type delayedConnection struct {
	net.Conn
	once sync.Once
}

func (c *delayedConnection) Read(buffer []byte) (int, error) {
	c.once.Do(func() { time.Sleep(300 * time.Millisecond) })
	return c.Conn.Read(buffer)
}

func TestMeasuredFarNodeIsTriedFirstOnlyAfterTheNearOneFails(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 2)
	near, far := alliance.StorageNodes[0].Address, alliance.StorageNodes[1].Address
	alliance.Operator.Identity.DialConnection = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := link.DialConnection(ctx, network, address)
		if err == nil && address == far {
			connection = &delayedConnection{Conn: connection}
		}
		return connection, err
	}
	nodes := NewNodes(alliance.Operator)
	nodes.SetAddresses([]string{near, far})
	listFirstNodes := func() (first []string) {
		for index := range 64 {
			first = append(first, nodes.rankAddresses(routing{key: digest.Digest{byte(4 * index)}})[0])
		}
		return first
	}
	require.Subset(t, listFirstNodes(), []string{near, far})
	// The call only measures the far node. A probe then finds the other.
	_, err := rpc.Call(t.Context(), alliance.Operator, far, protocol.GetStatus, protocol.Empty{})
	require.Error(t, err)
	require.Eventually(t, func() bool { return !slices.Contains(listFirstNodes(), far) }, time.Minute, time.Millisecond)
	nodes.demoteNode(near)
	require.NotContains(t, listFirstNodes(), near)
}
