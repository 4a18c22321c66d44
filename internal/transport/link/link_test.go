package link

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type fakeConnection struct {
	net.Conn
	isClosed bool
}

func (c *fakeConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestCallerWithTheMostConnectionsLosesOne(t *testing.T) {
	table := newConnectionTable(func() int { return 5 })
	openConnection := func(callerName string, state http.ConnState) *fakeConnection {
		connection := new(fakeConnection)
		table.setState(connection, "", http.StateNew)
		table.setState(connection, callerName, state)
		return connection
	}
	operator := openConnection("operator", http.StateIdle)
	stream := openConnection("reader", http.StateHijacked)
	idle := openConnection("reader", http.StateIdle)
	for range 3 {
		openConnection("reader", http.StateActive)
	}
	require.True(t, idle.isClosed)
	require.False(t, stream.isClosed, "an idle connection goes first")

	for range 20 {
		openConnection("reader", http.StateActive)
		openConnection("", http.StateActive)
	}
	require.True(t, stream.isClosed)
	require.False(t, operator.isClosed)
	table.setState(idle, "reader", http.StateActive)
	require.Len(t, table.entries, 5, "a closed connection is not listed again")

	for connection := range table.entries {
		table.setState(connection, "reader", http.StateHijacked)
		table.removeHijacked(connection)
	}
	require.Empty(t, table.entries)
	require.Empty(t, table.callers)
}

type recordingConnection struct {
	net.Conn
	writes     [][]byte
	writeError error
}

func (c *recordingConnection) Write(data []byte) (int, error) {
	c.writes = append(c.writes, slices.Clone(data))
	return len(data), c.writeError
}

func TestFullRecordsAreCoalescedInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := new(recordingConnection)
		connection := &coalescingConnection{Conn: recorder}
		var expected []byte
		for index, size := range []int{10, fullRecordSize, fullRecordSize, 10, fullRecordSize} {
			record := bytes.Repeat([]byte{byte(index)}, size)
			expected = append(expected, record...)
			_, err := connection.Write(record)
			require.NoError(t, err)
		}
		connection.mutex.Lock()
		require.Len(t, recorder.writes, 2)
		recorder.writeError = io.ErrClosedPipe
		connection.mutex.Unlock()

		// The timer sends the last record, and the next write reports its error.
		time.Sleep(2 * flushDelay)
		_, err := connection.Write([]byte{1})
		require.ErrorIs(t, err, io.ErrClosedPipe)
		require.Equal(t, expected, slices.Concat(recorder.writes...))
	})
}

// Only TLS ends a connection with a short record, which sends the coalesced ones.
func TestPlainConnectionDeliversEveryByteBeforeItsClose(t *testing.T) {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	listener := NewListener(socket, nil)
	defer func() { require.NoError(t, listener.Close()) }()
	for _, size := range []int{fullRecordSize - 1, fullRecordSize, 2 * fullRecordSize} {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		_, err = server.Write(make([]byte, size))
		require.NoError(t, err)
		require.NoError(t, server.Close())
		received, err := io.ReadAll(client)
		require.NoError(t, err)
		require.Zero(t, size-len(received), "bytes are missing from a write of size %d", size)
		require.NoError(t, client.Close())
	}
}
