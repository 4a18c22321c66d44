package rpc_test

import (
	"context"
	"crypto/tls"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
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

func TestOnlyAHandlerPanicIsLoggedAsAnError(t *testing.T) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	previous, previousOutput, previousFlags := slog.Default(), log.Writer(), log.Flags()
	slog.SetDefault(slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelDebug})))
	t.Cleanup(func() {
		slog.SetDefault(previous)
		log.SetOutput(previousOutput)
		log.SetFlags(previousFlags)
		require.NoError(t, logFile.Close())
	})
	readLog := func() string {
		content, _ := os.ReadFile(logFile.Name())
		return string(content)
	}
	alliance := rpctest.StartAlliance(t, 1)
	server := alliance.Coordinators[0]
	causes := make(chan any, 1)
	rpc.Handle(server.Router, protocol.GetStatus,
		func(context.Context, protocol.Peer, protocol.Empty) (protocol.Status, error) { panic(<-causes) })
	callWithPanic := func(cause any) {
		causes <- cause
		_, err := rpc.Call(t.Context(), alliance.Operator, server.Address, protocol.GetStatus, protocol.Empty{})
		require.Error(t, err)
	}

	connection, err := net.Dial("tcp", server.Address)
	require.NoError(t, err)
	// The connection stays open, because the listener discards a closed one without a handshake.
	defer func() { require.NoError(t, connection.Close()) }()
	_, err = connection.Write([]byte("not a TLS record"))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return strings.Contains(readLog(), `level=DEBUG msg="http: TLS handshake`) },
		time.Minute, 10*time.Millisecond)
	callWithPanic(http.ErrAbortHandler)
	require.NotContains(t, readLog(), "level=ERROR")

	callWithPanic("planted bug")
	require.Regexp(t, "level=ERROR.*planted bug.*server_test.go", readLog())
}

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
