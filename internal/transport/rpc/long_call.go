package rpc

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/protocol"
)

const keepaliveInterval = time.Second

// HandleLongCall is Handle for a handler whose duration depends on the speed of links or disks. It sends an interim
// response in each keepaliveInterval, so handler must detect a stall by itself.
func HandleLongCall[Request, Response any](
	router *Router, endpoint protocol.Endpoint[Request, Response],
	handler func(context.Context, protocol.Peer, Request) (Response, error),
) {
	router.HandleRoute(http.MethodPost, endpoint.Route,
		func(writer http.ResponseWriter, request *http.Request, peer protocol.Peer) error {
			return NewCallHandler(func(ctx context.Context, peer protocol.Peer, message Request) (Response, error) {
				defer startKeepalives(ctx, writer)()
				return handler(ctx, peer, message)
			})(writer, request, peer)
		})
}

func startKeepalives(ctx context.Context, writer http.ResponseWriter) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sender sync.WaitGroup
	sender.Go(func() {
		for Sleep(ctx, keepaliveInterval) == nil {
			// After a failure, the earlier deadline applies.
			_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(transferTimeout))
			writer.WriteHeader(http.StatusProcessing)
		}
	})
	return func() {
		cancel()
		sender.Wait()
	}
}

// ObserveKeepalives returns a context in which the interim responses of HandleLongCall restart the idle timeouts of ctx.
func ObserveKeepalives(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			idle.ReportProgress(ctx, 0)
			return nil
		},
	})
}
