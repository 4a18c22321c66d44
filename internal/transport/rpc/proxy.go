package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
)

// configureProxy sends every connection of transport through the HTTP CONNECT proxy at proxyURL.
func configureProxy(transport *http.Transport, proxyURL string) {
	proxy, err := url.Parse(proxyURL)
	transport.Proxy = func(*http.Request) (*url.URL, error) { return proxy, err }
	transport.OnProxyConnectResponse = checkProxyResponse
	// net/http calls this only for the connection to an https:// proxy, to which it would otherwise apply
	// TLSClientConfig. The proxy is verified with the system's roots, and never sees the member's certificate.
	transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := transport.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		encrypted := tls.Client(connection, &tls.Config{ServerName: proxy.Hostname()})
		if err := encrypted.HandshakeContext(ctx); err != nil {
			_ = connection.Close() // The handshake's error is the cause.
			// Wrapping err would make it a refusal by the node.
			return nil, fmt.Errorf("TLS handshake with the proxy %s: %s", address, err.Error())
		}
		return encrypted, nil
	}
}

// checkProxyResponse marks a refused tunnel as a failure to connect. net/http would report only
// the status text.
func checkProxyResponse(_ context.Context, _ *url.URL, _ *http.Request, response *http.Response) error {
	if response.StatusCode == http.StatusOK {
		return nil
	}
	return &net.OpError{Op: "proxyconnect", Err: fmt.Errorf("the proxy answered %s", response.Status)}
}
