package rpc

import (
	"context"
	"io"
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/link"
)

// reauthorizationInterval outlasts a long poll, which can thus answer with its refusal.
const reauthorizationInterval = protocol.PollTimeout + time.Second

// Authority is what a request was admitted with. A handler that changes state checks it again there.
type Authority struct {
	protocol.Caller
	// Order is nil unless the route is ordered.
	Order *protocol.RequestOrder
}

type authorityKey struct{}

// GetAuthority returns the authority of the request whose context is ctx. It is zero for an anonymous
// caller, for a coordinator, and outside a request.
func GetAuthority(ctx context.Context) Authority {
	authority, _ := ctx.Value(authorityKey{}).(Authority)
	return authority
}

// WithoutOrder returns a context for the commands that precede the decision of an ordered request.
func WithoutOrder(ctx context.Context) context.Context {
	return context.WithValue(ctx, authorityKey{}, Authority{Caller: GetAuthority(ctx).Caller})
}

// serveWhileAuthorized runs handler for an admitted request. It authorizes the caller again at the end of
// the body, which the caller can delay, and periodically, to end a download or a stream.
func (r *Router) serveWhileAuthorized(
	writer http.ResponseWriter, request *http.Request, route protocol.Route, peer protocol.Peer, handler RouteHandler,
) error {
	if peer.Role == protocol.RoleAnonymous || peer.Role == protocol.RoleCoordinator {
		return handler(writer, request, peer)
	}
	order, err := readOrder(request.Header, route)
	if err != nil {
		return err
	}
	caller := NewCaller(request, peer)
	ctx, cancel := context.WithCancel(context.WithValue(request.Context(), authorityKey{}, Authority{caller, order}))
	defer cancel()
	caller.IsReauthorization = true
	authorize := func() error { return r.authorize(ctx, caller) }
	watch := time.AfterFunc(reauthorizationInterval, func() { closeOnRefusal(ctx, authorize) })
	defer watch.Stop()
	request = request.WithContext(ctx)
	if request.Body != http.NoBody {
		request.Body = &authorizedBody{request.Body, authorize}
	}
	return handler(writer, request, peer)
}

// closeOnRefusal closes the connection, because a handler may be blocked in a read or a write.
func closeOnRefusal(ctx context.Context, authorize func() error) {
	for authorize() == nil {
		if tick.Wait(ctx, reauthorizationInterval) != nil {
			return
		}
	}
	if ctx.Err() == nil {
		link.GetSocket(ctx).Close()
	}
}

// authorizedBody withholds the last bytes of a body whose sender is no longer authorized.
type authorizedBody struct {
	io.ReadCloser
	authorize func() error
}

func (b *authorizedBody) Read(buffer []byte) (int, error) {
	// For a body with a Content-Length, net/http returns io.EOF together with the last bytes.
	count, err := b.ReadCloser.Read(buffer)
	if err == io.EOF {
		if refusal := b.authorize(); refusal != nil {
			return 0, refusal
		}
	}
	return count, err
}
