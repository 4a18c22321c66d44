package coordinator_test

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// copyWithDelay writes each chunk of source to destination after delay, until source ends.
func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		for {
			buffer := make([]byte, 16<<10)
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{buffer[:size], time.Now().Add(delay)}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueTime))
		_, _ = destination.Write(next.data) // The caller closes source once destination fails.
	}
}

// startLatencyProxy returns the URL of an HTTP CONNECT proxy that simulates a link with roundTripTime.
// redirects maps a requested address to the one that the proxy dials instead.
func startLatencyProxy(t *testing.T, roundTripTime time.Duration, redirects map[string]string) string {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(roundTripTime) // The TCP handshake.
		server, err := net.Dial("tcp", cmp.Or(redirects[request.Host], request.Host))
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
		copyWithDelay(client, server, roundTripTime)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func saveProfileProxy(t *testing.T, directory, proxyURL string) {
	profile, err := pki.LoadProfile(directory)
	require.NoError(t, err)
	profile.Proxy = proxyURL
	document, err := json.Marshal(profile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "profile.json"), document, 0o600))
}

// retryDeclaration returns nil once survivor accepts the declaration, or its last error after 15 seconds.
func retryDeclaration(t *testing.T, operator *rpc.Client, survivor protocol.Node, lostName string) error {
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	for {
		_, err := rpc.Call(t.Context(), operator, survivor.Address, protocol.DeclareLost, []string{lostName})
		if err == nil || rpc.Sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
}

// declareLostWithLatency returns the last answer of one of two survivors, whose link has roundTripTime.
func declareLostWithLatency(t *testing.T, roundTripTime time.Duration) error {
	c := coordinatortest.StartWithoutStorage(t, 3, 1)
	c.JoinMember("reader", protocol.RoleReader)
	for index := range c.Coordinators {
		c.StopCoordinator(index)
	}
	proxyURL := startLatencyProxy(t, roundTripTime, nil)
	for index, node := range c.Coordinators[:2] {
		saveProfileProxy(t, c.GetProfileDirectory(node.Name), proxyURL)
		c.RestartCoordinator(index)
	}
	return retryDeclaration(t, c.OperatorClient, c.Coordinators[0], c.Coordinators[2].Name)
}

func TestDeclarationIsAcceptedOverALinkWithHighLatency(t *testing.T) {
	t.Parallel()
	require.NoError(t, declareLostWithLatency(t, 0))
	err := declareLostWithLatency(t, 350*time.Millisecond)
	require.NoError(t, err)
}
