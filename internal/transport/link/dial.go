package link

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/egress"
	"cirrus.example/cirrus/internal/transport/pki"
)

const (
	// DialTimeout applies to the TCP handshake, and again to the TLS handshake.
	DialTimeout = 5 * time.Second
	// tunnelTimeout lets a proxy report its own failure to connect.
	tunnelTimeout        = time.Minute
	maxProxyResponseSize = 64 << 10
)

// HandshakeError precedes the delivery of any request. A router closes the connection if the node is down.
type HandshakeError struct{ cause error }

func (e *HandshakeError) Error() string { return "TLS handshake: " + e.cause.Error() }
func (e *HandshakeError) Unwrap() error { return e.cause }

// DialConnection is the default of pki.Identity.DialConnection. For a site, the default also obeys its mode.
func DialConnection(ctx context.Context, network, address string) (net.Conn, error) {
	return (&net.Dialer{Timeout: DialTimeout}).DialContext(ctx, network, address)
}

// Dialer connects as one member.
type Dialer struct {
	Identity  *pki.Identity
	TLSConfig *tls.Config
	// Proxy is empty, or the URL of an HTTP CONNECT proxy.
	Proxy string
	// Router is empty, or the address of an SNI router that reaches every node.
	Router string
	// OnHandshake, if not nil, receives the duration of each successful TLS handshake.
	OnHandshake func(address string, duration time.Duration)
}

// Dial returns a connection that is closed when the identity's trust period ends. It offers protocols by ALPN.
func (d *Dialer) Dial(ctx context.Context, address string, protocols ...string) (*tls.Conn, error) {
	// The period is read first, so that it cannot be later than the roots of the handshake.
	period := d.Identity.GetTrustPeriod()
	dial := d.dialDirectly
	if d.Proxy != "" {
		dial = d.dialTunnel
	}
	connection, err := dial(ctx, cmp.Or(d.Router, address))
	if err != nil {
		return nil, err
	}
	coalescing := &coalescingConnection{Conn: withDirectCalls(connection)}
	coalescing.CloseAfter(period)
	config := d.TLSConfig.Clone()
	config.NextProtos, config.ServerName = protocols, cmp.Or(d.getServerName(address), config.ServerName)
	start := time.Now()
	encrypted, err := completeHandshake(ctx, coalescing, config)
	if err == nil && d.OnHandshake != nil {
		d.OnHandshake(address, time.Since(start))
	}
	return encrypted, err
}

// getServerName tells a router which node is meant. It plays no part in the verification of the certificate.
func (d *Dialer) getServerName(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if d.Router != "" {
		return strings.ReplaceAll(strings.TrimSuffix(host, "."), ":", "-") + "." + port + ".cirrus.internal"
	}
	if net.ParseIP(host) != nil {
		return "" // TLS allows no IP address as a server name.
	}
	return host
}

func (d *Dialer) dialDirectly(ctx context.Context, address string) (net.Conn, error) {
	dial := DialConnection
	if d.Identity.DialConnection != nil {
		dial = d.Identity.DialConnection
	} else if d.Identity.Role == protocol.RoleSite {
		dial = egress.NewSiteDialer(d.Identity.Directory, dial)
	}
	return dial(ctx, "tcp", address)
}

func completeHandshake(ctx context.Context, connection net.Conn, config *tls.Config) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, DialTimeout)
	defer cancel()
	encrypted := tls.Client(connection, config)
	if err := encrypted.HandshakeContext(ctx); err != nil {
		Abort(encrypted)
		return nil, &HandshakeError{err}
	}
	return encrypted, nil
}

func (d *Dialer) dialTunnel(ctx context.Context, address string) (net.Conn, error) {
	proxy, err := url.Parse(d.Proxy)
	var connection net.Conn
	if err == nil {
		connection, err = d.dialProxy(ctx, proxy)
	}
	if err == nil {
		if err = requestTunnel(ctx, connection, proxy, address); err != nil {
			Abort(connection)
		}
	}
	if err != nil {
		return nil, &net.OpError{Op: "proxyconnect", Err: err}
	}
	return connection, nil
}

// dialProxy verifies an https:// proxy with the system's roots, and never shows it the member's certificate.
func (d *Dialer) dialProxy(ctx context.Context, proxy *url.URL) (net.Conn, error) {
	defaultPort := map[string]string{"http": "80", "https": "443"}[proxy.Scheme]
	if defaultPort == "" {
		return nil, fmt.Errorf("the proxy's scheme is %q; expected http or https", proxy.Scheme)
	}
	address := net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), defaultPort))
	connection, err := d.dialDirectly(ctx, address)
	if err != nil || proxy.Scheme == "http" {
		return connection, err
	}
	encrypted, err := completeHandshake(ctx, connection, &tls.Config{ServerName: proxy.Hostname()})
	if err != nil {
		// Wrapping err would make it a refusal by the node.
		return nil, fmt.Errorf("TLS handshake with the proxy %s: %s", address, errors.Unwrap(err).Error())
	}
	return proxyConnection{encrypted}, nil
}

// proxyConnection closes without a TLS alert, like the connection inside it.
type proxyConnection struct{ *tls.Conn }

func (c proxyConnection) Close() error { return c.NetConn().Close() }

func requestTunnel(ctx context.Context, connection net.Conn, proxy *url.URL, address string) error {
	ctx, cancel := context.WithTimeout(ctx, tunnelTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { Abort(connection) })()
	request := &http.Request{
		Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{},
	}
	if proxy.User != nil {
		password, _ := proxy.User.Password()
		credentials := base64.StdEncoding.EncodeToString([]byte(proxy.User.Username() + ":" + password))
		request.Header.Set("Proxy-Authorization", "Basic "+credentials)
	}
	if err := request.Write(connection); err != nil {
		return err
	}
	// A TLS server sends nothing first, so the discarded buffer is empty.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(connection, maxProxyResponseSize)), request)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the proxy answered %s", response.Status)
	}
	return err
}
