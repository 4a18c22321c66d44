package rpc_test

import (
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func serveTunnel(writer http.ResponseWriter, request *http.Request) {
	target, err := net.Dial("tcp", request.Host)
	if err != nil {
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	defer func() { _ = target.Close() }()
	source, _, _ := http.NewResponseController(writer).Hijack()
	_, _ = io.WriteString(source, "HTTP/1.1 200 OK\r\n\r\n")
	go func() { _, _ = io.Copy(source, target) }()
	_, _ = io.Copy(target, source)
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
