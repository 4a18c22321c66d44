package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// channelListener accepts in-memory connections, whose deadlines follow the clock of synctest.
type channelListener chan net.Conn

func (l channelListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l channelListener) Close() error {
	close(l)
	return nil
}

func (channelListener) Addr() net.Addr { return new(net.TCPAddr) }

func TestGatewayFinishesASlowDownloadThatMakesProgress(t *testing.T) {
	// This is a file of 20,000 scans, and a sixteenth of 10 Mbit/s.
	const fileSize, bytesPerSecond = 16_000_000, 78_000
	const resource = "1/scans/published/0"
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{token: testToken, files: expirable.NewLRU[string, []byte](1, nil, 0)}
		g.files.Add(resource+"/file.parquet", make([]byte, fileSize))
		router := http.NewServeMux()
		router.Handle("GET /files/{version}/{table}/{view}/{index}/{ticket}/{name}", rpc.RouteHandler(g.serveFile))
		clientSide, serverSide := net.Pipe()
		listener := make(channelListener, 1)
		listener <- serverSide
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		serveError := make(chan error, 1)
		go func() { serveError <- rpc.Serve(ctx, listener, nil, router) }()

		ticket := pki.TicketKey(testToken).IssueTicket("", resource, time.Now().Add(time.Hour))
		_, err := fmt.Fprintf(clientSide, "GET /files/%s/%s/file.parquet HTTP/1.1\r\nHost: g\r\n\r\n", resource, ticket)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(clientSide), nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode)
		var receivedSize, chunkSize int64
		for err == nil {
			chunkSize, err = io.CopyN(io.Discard, response.Body, bytesPerSecond)
			receivedSize += chunkSize
			time.Sleep(time.Second)
		}
		_ = response.Body.Close() // It may repeat the error of a truncated body.
		cancel()
		require.NoError(t, <-serveError)
		require.EqualValues(t, fileSize, receivedSize)
	})
}
