package rpc

import (
	"context"
	"time"

	"cirrus.example/cirrus/internal/transport/link"
	"cirrus.example/cirrus/internal/transport/mux"
)

const disconnectCheckInterval = 250 * time.Millisecond

// WithDisconnect returns a context that also ends when the caller closes the connection of the request whose
// context is ctx. Over HTTP/1.1, net/http notices that only once the handler has read the body.
func WithDisconnect(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if mux.GetConnectionContext(ctx) != nil {
		return ctx, cancel
	}
	// Most requests end before the first check, and so need no goroutine.
	timer := time.AfterFunc(disconnectCheckInterval, func() {
		for !link.GetSocket(ctx).GetState().IsClosedByPeer && Sleep(ctx, disconnectCheckInterval) == nil {
		}
		cancel()
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}
