package rpc_test

import (
	"context"
	"crypto/tls"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// An empty protocol.KeyChange has 1 to 3 bytes in a message, and 160 in memory.
func TestLargeRequestWithoutACertificateIsNotDecoded(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 1)
	server := alliance.StorageNodes[0]
	rpc.ServeKeyHistory(server.Router, alliance.Operator.Identity)
	require.NoError(t, alliance.Operator.ExchangeKeyHistory(t.Context(), server.Address))

	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	defer transport.CloseIdleConnections()
	body := `{"changes":[{}` + strings.Repeat(",{}", rpc.MaxUntrustedRequestSize/3) + "]}"
	url := "https://" + server.Address + protocol.ExchangeKeyHistory.Path
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode)
}

func TestLargeResponseOfAnUnverifiedServerIsNotDecoded(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 1)
	server := alliance.StorageNodes[0]
	handler := func(context.Context, protocol.Peer, protocol.KeyChanges) (protocol.KeyChanges, error) {
		return protocol.KeyChanges{Changes: make([]protocol.KeyChange, 20_000)}, nil
	}
	rpc.Handle(server.Router, protocol.ExchangeKeyHistory, handler)
	err := alliance.Operator.ExchangeKeyHistory(t.Context(), server.Address)
	require.ErrorAs(t, err, new(*http.MaxBytesError))
}
