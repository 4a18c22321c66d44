// Package rpc carries a member's calls: it authorizes them, and follows the leader and key rotations.
//
// A control call is a POST whose body and response are CBOR, or JSON if the request's
// Content-Type says so. A failure on any route is a JSON protocol.Error. Calls and uploads share the connections of
// package mux if both ends have it. Everything else uses HTTP/1.1, and reaches the same handlers.
package rpc

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/quota"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/link"
	"cirrus.example/cirrus/internal/transport/mux"
	"cirrus.example/cirrus/internal/transport/pki"
)

const (
	contentTypeCBOR = "application/cbor"
	contentTypeJSON = "application/json"

	// MaxRequestSize limits the body of a control call.
	MaxRequestSize = 2 << 20
	// MaxUntrustedRequestSize replaces it for a caller without a certificate, because a message can decode to
	// a hundred times its size. A certificate request has under 2 kB.
	MaxUntrustedRequestSize = 16 << 10

	maxHeaderSize = 64 << 10
	headerTimeout = 10 * time.Second
	// transferTimeout frees what a stalled client holds. A streaming handler extends it with
	// http.ResponseController.
	transferTimeout   = 2 * time.Minute
	serverIdleTimeout = 5 * time.Minute
	shutdownTimeout   = 5 * time.Second
)

// Router dispatches requests after checking the caller's role and membership.
type Router struct {
	http.ServeMux
	authorize  func(context.Context, protocol.Caller) error
	querySlots *quota.Pool
}

// NewRouter returns a router that calls authorize for every caller with a certificate, so that
// a suspended or removed member is refused.
func NewRouter(authorize func(context.Context, protocol.Caller) error) *Router {
	return &Router{authorize: authorize, querySlots: newQuerySlots()}
}

// RouteHandler serves a bulk route. It returns an error only before it writes the response.
type RouteHandler func(writer http.ResponseWriter, request *http.Request, peer protocol.Peer) error

// ServeHTTP calls h without checking the caller's role.
func (h RouteHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if pki.HasOutlivedCertificate(request.TLS) {
		// The caller retries on a new connection, which presents its renewed certificate.
		writer.Header().Set("Connection", "close")
		WriteError(
			writer,
			protocol.NewError(protocol.CodeUnavailable, "the certificate of this connection has expired"),
		)
	} else if err := h(writer, request, pki.GetPeer(request.TLS)); err != nil {
		WriteError(writer, err)
	}
}

// HandleRoute registers handler for one HTTP method of route.
func (r *Router) HandleRoute(method string, route protocol.Route, handler RouteHandler) {
	r.Handle(
		method+" "+route.Path,
		RouteHandler(func(writer http.ResponseWriter, request *http.Request, peer protocol.Peer) error {
			start := time.Now()
			err := r.checkAccess(request, route, peer)
			if err == nil {
				err = r.serveWhileAuthorized(writer, request, route, peer, handler)
			}
			recordRequest(route, start, err)
			return err
		}),
	)
}

func (r *Router) checkAccess(request *http.Request, route protocol.Route, peer protocol.Peer) error {
	if !slices.Contains(route.Roles, peer.Role) {
		return protocol.NewError(
			protocol.CodeForbidden,
			"%s requires one of the roles %v, not %s",
			route.Path,
			route.Roles,
			peer.Role,
		)
	}
	if peer.Role == protocol.RoleAnonymous {
		return nil
	}
	return r.authorize(request.Context(), NewCaller(request, peer))
}

// NewCaller pairs peer with the public key of request's client certificate.
// peer must not be anonymous: an anonymous request has no certificate.
func NewCaller(request *http.Request, peer protocol.Peer) protocol.Caller {
	return protocol.Caller{Peer: peer, PublicKey: request.TLS.PeerCertificates[0].RawSubjectPublicKeyInfo}
}

// Handle registers the handler of a control endpoint.
func Handle[Request, Response any](
	router *Router,
	endpoint protocol.Endpoint[Request, Response],
	handler func(context.Context, protocol.Peer, Request) (Response, error),
) {
	router.HandleRoute(http.MethodPost, endpoint.Route,
		newCallHandler(handler, cmp.Or(endpoint.MaxRequestSize, MaxRequestSize), router.getQuerySlots(endpoint.Route)))
}

// NewCallHandler adapts the handler of a control call to HTTP.
func NewCallHandler[Request, Response any](
	handler func(context.Context, protocol.Peer, Request) (Response, error),
) RouteHandler {
	return newCallHandler(handler, MaxRequestSize, nil)
}

func newCallHandler[Request, Response any](
	handler func(context.Context, protocol.Peer, Request) (Response, error), maxSize int64, querySlots *quota.Pool,
) RouteHandler {
	return func(writer http.ResponseWriter, request *http.Request, peer protocol.Peer) error {
		body := &meteredBody{
			ReadCloser: request.Body, ctx: request.Context(), peer: peer, declaredSize: request.ContentLength,
		}
		request.Body = body
		defer body.releaseSlot()
		encoded, err := readRequest(writer, request, peer, maxSize)
		if err != nil {
			return err
		}
		response, memory, err := buildResponse(request.Context(), peer, querySlots, func() ([]byte, error) {
			var message Request
			if err := decodeRequest(request, encoded, &message); err != nil {
				return nil, err
			}
			response, err := handler(request.Context(), peer, message)
			if err != nil {
				return nil, err
			}
			return encodeResponse(request, response), nil
		})
		if err != nil {
			return err
		}
		defer memory.Release(int64(len(response)))
		writeEncodedResponse(writer, request, response)
		return nil
	}
}

// ParsePathDigest returns the digest in the named wildcard of a request's path.
func ParsePathDigest(request *http.Request, name string) (digest.Digest, error) {
	parsed, err := digest.Parse(request.PathValue(name))
	if err != nil {
		return parsed, protocol.NewError(protocol.CodeInvalid, "%v", err)
	}
	return parsed, nil
}

func isJSON(request *http.Request) bool { return request.Header.Get("Content-Type") == contentTypeJSON }

func readRequest(writer http.ResponseWriter, request *http.Request, peer protocol.Peer, maxSize int64) ([]byte, error) {
	if peer.Role == protocol.RoleAnonymous {
		maxSize = MaxUntrustedRequestSize
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxSize))
	if tooLarge, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, protocol.NewError(protocol.CodeTooLarge, "the request exceeds %d bytes", tooLarge.Limit)
	} else if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal {
		return nil, refusal
	} else if err != nil {
		return nil, protocol.NewError(protocol.CodeUnavailable, "read request: %v", err)
	}
	return body, nil
}

func decodeRequest(request *http.Request, body []byte, message any) error {
	unmarshal := codec.Unmarshal
	if isJSON(request) {
		unmarshal = json.Unmarshal
	}
	if err := unmarshal(body, message); err != nil {
		return protocol.NewError(protocol.CodeInvalid, "decode request: %v", err)
	}
	return nil
}

// WriteResponse sends a successful response in the request's encoding. A write fails only if
// the caller has disconnected, so errors are discarded.
func WriteResponse(writer http.ResponseWriter, request *http.Request, response any) {
	writeEncodedResponse(writer, request, encodeResponse(request, response))
}

func encodeResponse(request *http.Request, response any) []byte {
	if !isJSON(request) {
		return codec.Marshal(response)
	}
	var body bytes.Buffer
	_ = json.NewEncoder(&body).Encode(response) // The caller fails to decode an empty body.
	return body.Bytes()
}

func writeEncodedResponse(writer http.ResponseWriter, request *http.Request, body []byte) {
	contentType := contentTypeCBOR
	if isJSON(request) {
		contentType = contentTypeJSON
	}
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = writer.Write(body)
}

var statusByCode = map[protocol.Code]int{
	protocol.CodeInvalid:        http.StatusBadRequest,
	protocol.CodeTooLarge:       http.StatusRequestEntityTooLarge,
	protocol.CodeForbidden:      http.StatusForbidden,
	protocol.CodeNotFound:       http.StatusNotFound,
	protocol.CodeOverloaded:     http.StatusTooManyRequests,
	protocol.CodeNotLeader:      http.StatusServiceUnavailable,
	protocol.CodeUnavailable:    http.StatusServiceUnavailable,
	protocol.CodeOutcomeUnknown: http.StatusInternalServerError,
}

// GetHTTPStatus returns the status code with which a non-nil err is sent.
func GetHTTPStatus(err error) int {
	return cmp.Or(statusByCode[protocol.GetCode(err)], http.StatusConflict)
}

// WriteError sends err as a protocol.Error.
func WriteError(writer http.ResponseWriter, err error) {
	writeJSON(writer, GetHTTPStatus(err), protocol.ConvertError(err))
}

func writeJSON(writer http.ResponseWriter, status int, body any) {
	writer.Header().Set("Content-Type", contentTypeJSON)
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body)
}

// Serve answers connections on listener until ctx is canceled, which also cancels every
// request. It then waits briefly for the handlers to return. A nil tlsConfig serves plain HTTP.
func Serve(ctx context.Context, listener net.Listener, tlsConfig *tls.Config, handler http.Handler) error {
	server := &http.Server{
		Handler:           logPanics(limitCalls(handler)),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		MaxHeaderBytes:    maxHeaderSize,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       transferTimeout,
		WriteTimeout:      transferTimeout,
		IdleTimeout:       serverIdleTimeout,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	closeUnusedConnectionsOnShutdown(server)
	link.TrackServer(server)
	serveError := make(chan error, 1)
	if tlsConfig != nil {
		tlsConfig = mux.ConfigureServer(server, tlsConfig, getCallerPolicy)
	}
	listener = link.NewListener(listener, tlsConfig)
	go func() { serveError <- server.Serve(listener) }()
	select {
	case err := <-serveError:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		return server.Close()
	}
	return nil
}

// getCallerPolicy lets only a node send a large request before its handler reads it.
func getCallerPolicy(connection *tls.ConnectionState) mux.Caller {
	peer := pki.GetPeer(connection)
	return mux.Caller{
		Name: peer.Name, IsTrusted: slices.Contains(protocol.NodeRoles, peer.Role), Memory: getCallMemory(peer),
	}
}

// logPanics keeps a panic of handler out of the server's ErrorLog, which is at the debug level because
// any client can cause a handshake error.
func logPanics(handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		defer func() {
			cause := recover()
			if cause == nil {
				return
			}
			if err, _ := cause.(error); !errors.Is(err, http.ErrAbortHandler) {
				slog.Error("a request handler panicked", "panic", cause, "stack", string(debug.Stack()))
			}
			panic(http.ErrAbortHandler)
		}()
		handler.ServeHTTP(writer, request)
	}
}

// closeUnusedConnectionsOnShutdown covers the connections that a client dialed and then did not
// need, for which http.Server.Shutdown would wait five seconds.
func closeUnusedConnectionsOnShutdown(server *http.Server) {
	var unused sync.Map
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		if state == http.StateNew {
			unused.Store(connection, nil)
		} else {
			unused.Delete(connection)
		}
	}
	server.RegisterOnShutdown(func() {
		for connection := range unused.Range {
			_ = connection.(net.Conn).Close()
		}
	})
}
