package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/link"
	"cirrus.example/cirrus/internal/transport/mux"
	"cirrus.example/cirrus/internal/transport/pki"
)

const (
	clientIdleTimeout = 90 * time.Second
	// maxIdleConnections is per server. HTTP/1.1 needs one connection for each concurrent request.
	maxIdleConnections = 512
	// maxMemberIdleConnections covers all servers of a site or a reader.
	maxMemberIdleConnections = 32
	// replicationBufferSize sends most blocks together with the delimiters of their chunk.
	replicationBufferSize = 128 << 10
)

// transport holds the connections of one TLS configuration.
type transport struct {
	dialer *link.Dialer
	http   *http.Transport
	// mux is nil for a caller without a certificate, which makes few calls.
	mux *mux.Transport
}

func newTransport(identity *pki.Identity, config *tls.Config, measured *proximity) *transport {
	t := &transport{dialer: &link.Dialer{Identity: identity, TLSConfig: config}}
	t.dialer.OnHandshake = func(address string, duration time.Duration) { measured.addSample(address, duration, time.Now()) }
	if config.ServerName == pki.NodeServerName {
		t.dialer.Proxy, t.dialer.Router = identity.Proxy, identity.Router
	}
	t.http = &http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return t.dialer.Dial(ctx, address)
		},
		MaxIdleConnsPerHost:   maxIdleConnections,
		IdleConnTimeout:       clientIdleTimeout,
		DisableCompression:    true,
		ExpectContinueTimeout: transferTimeout,
	}
	if identity.Role == protocol.RoleSite || identity.Role == protocol.RoleReader {
		t.http.MaxIdleConns = maxMemberIdleConnections
	}
	if identity.Role == protocol.RoleCoordinator {
		t.http.WriteBufferSize = replicationBufferSize
	}
	if config.GetClientCertificate != nil {
		t.mux = &mux.Transport{Dial: t.dialer.Dial, IsTrusted: slices.Contains(protocol.NodeRoles, identity.Role)}
	}
	return t
}

// WithBackgroundLane is mux.WithBackgroundLane.
func WithBackgroundLane(ctx context.Context) context.Context { return mux.WithBackgroundLane(ctx) }

// roundTrip multiplexes each request that has a body in memory, and background GETs.
// A server refuses that to a member that has yet to join.
func (t *transport) roundTrip(request *http.Request) (*http.Response, error) {
	isBackgroundGet := request.Body == nil && mux.HasBackgroundLane(request.Context())
	if t.mux != nil && (request.GetBody != nil || isBackgroundGet) && t.dialer.Identity.HasValidCertificate() {
		if response, err := t.mux.RoundTrip(request); !errors.Is(err, mux.ErrUnsupported) {
			return response, err
		}
	}
	return t.http.RoundTrip(request)
}

// close lets the requests in progress finish.
func (t *transport) close() {
	t.http.CloseIdleConnections()
	if t.mux != nil {
		t.mux.Close()
	}
}
