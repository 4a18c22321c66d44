package mux

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (s *testServer) startUpload(ctx context.Context, client *Transport, path string) (*http.Response, error) {
	request := s.newRequest(ctx, path, []byte{0})
	request.Header.Set("Expect", "100-continue")
	return client.RoundTrip(request)
}

// startOpenResponseServers returns servers that send the head of each response, and never its body.
func startOpenResponseServers(t *testing.T, serverCount int) (servers []*testServer) {
	for range serverCount {
		servers = append(servers, startServer(t, true, func(writer http.ResponseWriter, request *http.Request) {
			_ = http.NewResponseController(writer).Flush() // The client may cancel before it returns.
			<-request.Context().Done()
		}))
	}
	return servers
}

func TestCanceledUploadsOpenNoConnectionBeyondTheBudget(t *testing.T) {
	servers := startOpenResponseServers(t, maxBulkConnectionCount)
	client := servers[0]
	for range 3 {
		for _, server := range servers {
			open, err := server.startUpload(t.Context(), client.Transport, "/")
			require.NoError(t, err)
			t.Cleanup(func() { _ = open.Body.Close() })
		}
		// The open response keeps the connection, which the canceled one makes suspect.
		for _, server := range servers {
			canceled, err := server.startUpload(t.Context(), client.Transport, "/")
			require.NoError(t, err)
			require.NoError(t, canceled.Body.Close())
		}
	}
	require.EqualValues(t, maxBulkConnectionCount, client.dialCount.Load())
}

func TestFirstServersReturnTheirConnectionsToLaterOnes(t *testing.T) {
	var arrivals sync.WaitGroup
	var servers []*testServer
	for range maxBulkConnectionCount {
		servers = append(servers, startServer(t, true, func(_ http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/concurrent" {
				arrivals.Done()
				arrivals.Wait()
			}
		}))
	}
	client := servers[0].Transport
	upload := func(server *testServer, path string) {
		if response, err := server.startUpload(t.Context(), client, path); assert.NoError(t, err) {
			_, err := io.ReadAll(response.Body)
			assert.NoError(t, errors.Join(err, response.Body.Close()))
		}
	}
	for _, server := range servers[:maxBulkConnectionCount/bulkLane.maxConnectionCount] {
		arrivals.Add(bulkLane.maxConnectionCount)
		var calls sync.WaitGroup
		for range bulkLane.maxConnectionCount {
			calls.Go(func() { upload(server, "/concurrent") })
		}
		calls.Wait()
	}
	for _, server := range servers {
		upload(server, "/single")
	}
	require.Greater(t, int(servers[0].dialCount.Load()), maxBulkConnectionCount)
	require.Eventually(t, func() bool { return !client.bulkBudget.isExceeded() }, time.Minute, time.Millisecond)
}
