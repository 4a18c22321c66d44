package link

import (
	"context"
	"net"
	"syscall"
	"time"
)

// Socket is the connection of a request. It is comparable, and outlives the request.
type Socket struct{ connection syscall.Conn }

// SocketState is zero for a closed socket, and on systems other than Linux.
type SocketState struct {
	// HasUnacknowledgedBytes ignores the last segment, whose acknowledgement the receiver may delay.
	HasUnacknowledgedBytes bool
	MinRoundTrip           time.Duration
	// IsClosedByPeer reports a FIN or a reset, even behind unread bytes.
	IsClosedByPeer bool
}

type socketKey struct{}

// GetSocket returns the socket of the request whose context is ctx.
func GetSocket(ctx context.Context) Socket {
	socket, _ := ctx.Value(socketKey{}).(Socket)
	return socket
}

// Close ends every request of the connection.
func (s Socket) Close() {
	if connection, isConnection := s.connection.(net.Conn); isConnection {
		Abort(connection)
	}
}

func attachSocket(ctx context.Context, connection net.Conn) context.Context {
	connection = removeTLS(connection)
	if coalescing, isCoalescing := connection.(*coalescingConnection); isCoalescing {
		connection = coalescing.Conn
	}
	raw, _ := connection.(syscall.Conn)
	return context.WithValue(ctx, socketKey{}, Socket{raw})
}
