package rpc_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// startRevokingServer serves handler at protocol.BackupRoute, and revokes the caller once it is admitted.
func startRevokingServer(t *testing.T, method string, handler rpc.RouteHandler) (_ *rpc.Client, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	directory := t.TempDir()
	genesis, err := pki.CreateAlliance(directory, []string{listener.Addr().String()}, []string{"127.0.0.1:1"})
	require.NoError(t, err)
	identity, err := pki.LoadIdentity(filepath.Join(directory, genesis.Coordinators[0].Name))
	require.NoError(t, err)
	var isRevoked atomic.Bool
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error {
		if isRevoked.Swap(true) {
			return protocol.NewError(protocol.CodeForbidden, "the key is revoked")
		}
		return nil
	})
	router.HandleRoute(method, protocol.BackupRoute, handler)
	serveError := make(chan error, 1)
	go func() { serveError <- rpc.Serve(t.Context(), listener, identity.NewServerTLSConfig(), router) }()
	t.Cleanup(func() { require.NoError(t, <-serveError) })
	client, err := rpc.OpenClient(filepath.Join(directory, pki.OperatorName))
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client, listener.Addr().String()
}

func TestRevocationWithholdsTheEndOfABody(t *testing.T) {
	t.Parallel()
	client, address := startRevokingServer(t, http.MethodPost,
		func(_ http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
			_, err := io.ReadFull(request.Body, make([]byte, request.ContentLength))
			return err
		})
	response, err := client.Send(
		t.Context(), http.MethodPost, address, protocol.BackupRoute.Path, nil, strings.NewReader("batch"))
	if err == nil {
		require.NoError(t, response.Body.Close())
	}
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err))
}

func TestRevocationEndsADownload(t *testing.T) {
	t.Parallel()
	client, address := startRevokingServer(t, http.MethodGet,
		func(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
			_, _ = writer.Write(make([]byte, 1<<16))
			<-request.Context().Done()
			return nil
		})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	response, err := client.Send(ctx, http.MethodGet, address, protocol.BackupRoute.Path, nil, nil)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	_, err = io.Copy(io.Discard, response.Body)
	require.Error(t, err)
	require.NoError(t, ctx.Err(), "the download stayed open")
}
