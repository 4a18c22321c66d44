package link

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/transport/pki"
)

// maxDescriptorCount bounds the memory of connections where the descriptor limit is higher, or absent.
const maxDescriptorCount = 65536

// openConnections is shared by the servers of the process, as their descriptor limit is.
var openConnections = newConnectionTable(func() int {
	// The rest is for the databases, the shards and outgoing calls.
	return getDescriptorLimit() * 3 / 4
})

// connectionTable bounds the accepted connections. Beyond its capacity it closes one of the caller that
// has the most, so nobody loses a connection while another caller has more. Callers without a
// certificate count as one, as do those that have sent nothing yet.
type connectionTable struct {
	getCapacity func() int
	warning     rate.Sometimes

	mutex   sync.Mutex
	entries map[net.Conn]connectionEntry
	callers map[string]*callerConnections
}

// callerConnections lists each connection from the one whose state changed the longest ago.
type callerConnections struct {
	name       string
	idle, busy list.List
}

func (c *callerConnections) countConnections() int { return c.idle.Len() + c.busy.Len() }

type connectionEntry struct {
	caller  *callerConnections
	element *list.Element
	state   http.ConnState
}

func newConnectionTable(getCapacity func() int) *connectionTable {
	return &connectionTable{
		getCapacity: getCapacity, warning: rate.Sometimes{Interval: time.Minute},
		entries: map[net.Conn]connectionEntry{}, callers: map[string]*callerConnections{},
	}
}

type connectionKey struct{}

// TrackServer bounds the connections of server, whose Handler and ConnState must be set, and enables GetSocket.
func TrackServer(server *http.Server) {
	t, handler, reportState := openConnections, server.Handler, server.ConnState
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return context.WithValue(attachSocket(ctx, connection), connectionKey{}, connection)
	}
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		reportState(connection, state)
		t.setState(connection, getCallerName(connection, state), state)
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// net/http does not report the end of a hijacked connection. A stream ends with its handler.
		defer t.removeHijacked(request.Context().Value(connectionKey{}).(net.Conn))
		handler.ServeHTTP(writer, request)
	})
}

// getCallerName is empty for a caller that is not known to have a certificate.
func getCallerName(connection net.Conn, state http.ConnState) string {
	encrypted, isEncrypted := connection.(*tls.Conn)
	if !isEncrypted || state == http.StateNew || state == http.StateClosed {
		return ""
	}
	return pki.GetPeer(new(encrypted.ConnectionState())).Name
}

func (t *connectionTable) setState(connection net.Conn, callerName string, state http.ConnState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if wasListed := t.removeEntry(connection); state == http.StateClosed || (!wasListed && state != http.StateNew) {
		return
	}
	if state == http.StateNew {
		for capacity := max(1, t.getCapacity()); len(t.entries) >= capacity; {
			t.closeOneConnection()
		}
	}
	caller := t.callers[callerName]
	if caller == nil {
		caller = &callerConnections{name: callerName}
		t.callers[callerName] = caller
	}
	connections := &caller.busy
	if state == http.StateIdle {
		connections = &caller.idle
	}
	t.entries[connection] = connectionEntry{caller, connections.PushBack(connection), state}
}

func (t *connectionTable) removeHijacked(connection net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries[connection].state == http.StateHijacked {
		t.removeEntry(connection)
	}
}

func (t *connectionTable) removeEntry(connection net.Conn) (wasListed bool) {
	entry, wasListed := t.entries[connection]
	if !wasListed {
		return false
	}
	delete(t.entries, connection)
	// A list ignores an element of another.
	entry.caller.idle.Remove(entry.element)
	entry.caller.busy.Remove(entry.element)
	if entry.caller.countConnections() == 0 {
		delete(t.callers, entry.caller.name)
	}
	return true
}

func (t *connectionTable) closeOneConnection() {
	var largest *callerConnections
	for _, caller := range t.callers {
		if largest == nil || caller.countConnections() > largest.countConnections() {
			largest = caller
		}
	}
	t.warning.Do(func() {
		slog.Warn("the connection limit is reached, so the caller with the most loses its oldest",
			"caller", cmp.Or(largest.name, "anonymous"), "connection_count", largest.countConnections())
	})
	connection := cmp.Or(largest.idle.Front(), largest.busy.Front()).Value.(net.Conn)
	t.removeEntry(connection)
	Abort(connection)
}
