package rpc

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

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
