package rpc_test

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/link"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

func TestSocketReportsAResponseUntilTheClientHasReceivedIt(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 1)
	sockets := make(chan link.Socket, 1)
	server := alliance.StorageNodes[0]
	route := protocol.Route{Path: "/large", Roles: []protocol.Role{protocol.RoleOperator}}
	server.Router.HandleRoute(
		http.MethodGet,
		route,
		func(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
			sockets <- link.GetSocket(request.Context())
			_, err := writer.Write(make([]byte, 64<<20))
			return err
		},
	)
	response, err := alliance.Operator.Send(t.Context(), http.MethodGet, server.Address, route.Path, nil, nil)
	require.NoError(t, err)
	socket := <-sockets
	require.Eventually(
		t,
		func() bool { return socket.GetState().HasUnacknowledgedBytes },
		time.Minute,
		time.Millisecond,
	)
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Eventually(
		t,
		func() bool { return !socket.GetState().HasUnacknowledgedBytes },
		time.Minute,
		time.Millisecond,
	)
}

// sendClientHello returns a connection that has begun a handshake with a listener that accepts nothing yet.
func sendClientHello(t *testing.T, listener net.Listener, config *tls.Config) *net.TCPConn {
	connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetReadDeadline(time.Now()))
	require.ErrorIs(t, tls.Client(connection, config).HandshakeContext(t.Context()), os.ErrDeadlineExceeded)
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Minute)))
	return connection
}

// closeWriteAndWait returns once the peer's kernel has acknowledged the FIN.
func closeWriteAndWait(t *testing.T, connection *net.TCPConn) {
	require.NoError(t, connection.CloseWrite())
	raw, err := connection.SyscallConn()
	require.NoError(t, err)
	require.Eventually(t, func() (isAcknowledged bool) {
		_ = raw.Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			isAcknowledged = err == nil && info.State == unix.BPF_TCP_FIN_WAIT2
		})
		return isAcknowledged
	}, time.Minute, time.Millisecond)
}

func TestServerSkipsTheHandshakeOfAnAbandonedConnection(t *testing.T) {
	identity := rpctest.StartAlliance(t, 1).Operator.Identity
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := identity.NewClientTLSConfig(pki.NodeServerName)
	abandoned := sendClientHello(t, listener, config)
	closeWriteAndWait(t, abandoned)
	waiting := sendClientHello(t, listener, config)

	ctx, cancel := context.WithCancel(t.Context())
	serveError := make(chan error, 1)
	go func() { serveError <- rpc.Serve(ctx, listener, identity.NewServerTLSConfig(), http.NotFoundHandler()) }()
	defer func() {
		cancel()
		require.NoError(t, <-serveError)
	}()
	const handshakeRecordType = 22
	recordType := make([]byte, 1)
	_, err = io.ReadFull(waiting, recordType)
	require.NoError(t, err)
	require.EqualValues(t, handshakeRecordType, recordType[0])
	size, err := abandoned.Read(recordType)
	require.Zero(t, size, "the server answered the abandoned ClientHello")
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestDisconnectEndsAHandlerThatHasNotReadItsBody(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	started, finished := make(chan struct{}), make(chan struct{})
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		ctx, cancel := rpc.WithDisconnect(request.Context())
		defer cancel()
		close(started)
		<-ctx.Done()
		close(finished)
	})
	go func() { _ = rpc.Serve(t.Context(), listener, nil, handler) }()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	_, err = io.WriteString(connection, "POST / HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n\r\n")
	require.NoError(t, err)
	<-started
	require.NoError(t, connection.Close())
	<-finished
}

func serveTunnel(writer http.ResponseWriter, request *http.Request) {
	rpctest.ServeTunnel(writer, request.Host, io.Copy)
}

func TestHTTPSProxyIsVerifiedWithTheSystemRoots(t *testing.T) {
	alliance, _, _ := startNamedNodes(t)
	proxy := httptest.NewTLSServer(http.HandlerFunc(serveTunnel))
	defer proxy.Close()
	// crypto/x509 reads the variable once, and no other test uses the system's roots.
	rootsPath := filepath.Join(t.TempDir(), "roots.pem")
	root := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw})
	require.NoError(t, os.WriteFile(rootsPath, root, 0o600))
	t.Setenv("SSL_CERT_FILE", rootsPath)
	callThroughProxy := func(proxyURL string) (string, error) {
		identity := alliance.Operator.Identity
		identity.Proxy, identity.DialConnection = proxyURL, nil
		client := rpc.NewClient(identity)
		defer client.Close()
		return rpc.CallNode(t.Context(), client, alliance.StorageNodes[0].Node, getName, protocol.Empty{})
	}

	name, err := callThroughProxy(proxy.URL)
	require.NoError(t, err)
	require.Equal(t, "storage-1", name)

	_, err = callThroughProxy(strings.Replace(proxy.URL, "127.0.0.1", "localhost", 1))
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
	require.ErrorContains(t, err, "TLS handshake with the proxy localhost")
}
