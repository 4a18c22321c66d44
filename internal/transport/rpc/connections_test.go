package rpc

import (
	"net"
	"net/http"
	"testing"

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
