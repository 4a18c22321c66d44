package rpc_test

import (
	"context"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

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
	require.Regexp(t, "level=ERROR.*planted bug.*panic_test.go", readLog())
}
