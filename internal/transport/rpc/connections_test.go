package rpc

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/protocol"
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

func TestMemberHoldsFewLargeRequests(t *testing.T) {
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	readBody := func(ctx context.Context, name string, size int) (*meteredBody, error) {
		body := &meteredBody{
			ReadCloser: io.NopCloser(strings.NewReader(strings.Repeat("x", size))),
			ctx:        ctx, peer: protocol.Peer{Name: name, Role: protocol.RoleReader},
		}
		_, err := io.ReadAll(body)
		return body, err
	}
	for range maxLargeRequestCount {
		body, err := readBody(t.Context(), "greedy", MaxRequestSize)
		require.NoError(t, err)
		t.Cleanup(body.releaseSlot)
	}
	slots, _ := largeRequestSlots.Load("greedy")
	require.False(t, slots.(*semaphore.Weighted).TryAcquire(1))
	waiting, err := readBody(canceled, "greedy", MaxRequestSize)
	require.ErrorIs(t, err, context.Canceled)
	require.Less(t, waiting.readSize, 2*MaxUntrustedRequestSize)

	_, err = readBody(canceled, "greedy", MaxUntrustedRequestSize)
	require.NoError(t, err, "a small request needs no slot")
	other, err := readBody(t.Context(), "other", MaxRequestSize)
	require.NoError(t, err)
	other.releaseSlot()
}

// slowBody fills each buffer at 10 kB/s, as the body of a chunked response does on such a link.
type slowBody struct{ ctx context.Context }

func (b slowBody) Read(buffer []byte) (int, error) {
	if err := Sleep(b.ctx, time.Duration(len(buffer))*time.Second/10_000); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

func TestSlowStreamDoesNotTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, err := io.ReadFull(
			streamReader{slowBody{ctx}, time.AfterFunc(streamReadTimeout, cancel)},
			make([]byte, 1<<20),
		)
		require.NoError(t, err)
	})
}
