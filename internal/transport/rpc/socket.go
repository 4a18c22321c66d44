package rpc

import (
	"context"
	"crypto/tls"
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

const disconnectCheckInterval = 250 * time.Millisecond

type socketKey struct{}

// GetSocket returns the socket of the request whose context is ctx.
func GetSocket(ctx context.Context) Socket {
	socket, _ := ctx.Value(socketKey{}).(Socket)
	return socket
}

// WithDisconnect returns a context that also ends when the caller closes the connection of the request whose
// context is ctx. net/http notices that only once the handler has read the body.
func WithDisconnect(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	// Most requests end before the first check, and so need no goroutine.
	timer := time.AfterFunc(disconnectCheckInterval, func() {
		for !GetSocket(ctx).GetState().IsClosedByPeer && Sleep(ctx, disconnectCheckInterval) == nil {
		}
		cancel()
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

func attachSocket(ctx context.Context, connection net.Conn) context.Context {
	if encrypted, isEncrypted := connection.(*tls.Conn); isEncrypted {
		connection = encrypted.NetConn()
	}
	if coalescing, isCoalescing := connection.(*coalescingConnection); isCoalescing {
		connection = coalescing.Conn
	}
	raw, _ := connection.(syscall.Conn)
	return context.WithValue(ctx, socketKey{}, Socket{raw})
}
