package bridge

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheParentIsServed(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	output, input := io.Pipe()
	serveError := make(chan error)
	go func() { serveError <- Serve(ctx, input) }()
	var secrets greeting
	require.NoError(t, json.NewDecoder(output).Decode(&secrets))
	connect := func(secret string) net.Conn {
		connection, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", secrets.Port))
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = io.WriteString(connection, secret)
		require.NoError(t, err)
		return connection
	}

	received, err := io.ReadAll(connect(strings.Repeat("A", len(secrets.ClientSecret))))
	require.NoError(t, err)
	require.Empty(t, received)

	parent := connect(secrets.ClientSecret)
	require.NoError(
		t,
		json.NewEncoder(parent).Encode(request{Call: "open_version", Session: session{Profile: t.TempDir()}}),
	)
	const headerSize = 16
	received = make([]byte, len(secrets.ServerSecret)+headerSize)
	_, err = io.ReadFull(parent, received)
	require.NoError(t, err)
	require.Equal(t, secrets.ServerSecret, string(received[:len(secrets.ServerSecret)]))
	var answer response
	documentSize := binary.LittleEndian.Uint64(received[len(secrets.ServerSecret):])
	require.NoError(t, json.NewDecoder(io.LimitReader(parent, int64(documentSize))).Decode(&answer))
	require.EqualValues(t, "no_file", answer.Error.Code)

	stop()
	require.NoError(t, <-serveError)
}
