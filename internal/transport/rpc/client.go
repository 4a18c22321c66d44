package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/link"
	"cirrus.example/cirrus/internal/transport/mux"
	"cirrus.example/cirrus/internal/transport/pki"
)

const (
	maxResponseSize = 64 << 20
	// maxHandshakeCount allows for a retirement that follows an introduction between two attempts.
	maxHandshakeCount = 3
)

// Client calls servers as one member. It is safe for concurrent use.
type Client struct {
	Identity *pki.Identity

	transport *transport
	// nodeName is set by ForNode.
	nodeName string
	// misdirectedAddresses is a set; see roundTrip.
	misdirectedAddresses sync.Map
	// isUnverified marks a client that accepts any server. It limits the size of each response, and starts
	// no exchange of key histories after a refused handshake.
	isUnverified bool
	*sharedState
}

// sharedState is common to a client and the results of its ForNode.
type sharedState struct {
	leaders   *leaderTracker
	proximity *proximity
	relays    relaySelector
	keyCalls  singleflight.Group
	// keyCallLock is shared by the runs of keyCalls, which write to the profile. Close waits for them.
	keyCallLock  sync.RWMutex
	orderedCalls *semaphore.Weighted
	// nodeClients maps a node's name to its *Client.
	nodeClients sync.Map
}

// NewClient returns a client for calling coordinators and storage nodes.
func NewClient(identity *pki.Identity) *Client {
	return newClient(identity, identity.NewClientTLSConfig(pki.NodeServerName))
}

// NewCacheClient returns a client for calling a cache.
func NewCacheClient(identity *pki.Identity) *Client {
	return newClient(identity, identity.NewClientTLSConfig(pki.CacheServerName))
}

// OpenClient loads a profile directory and returns its client.
func OpenClient(directory string) (*Client, error) {
	identity, err := pki.LoadIdentity(directory)
	if err != nil {
		return nil, err
	}
	return NewClient(identity), nil
}

func newClient(identity *pki.Identity, config *tls.Config) *Client {
	measured := &proximity{records: map[string]roundTripRecord{}}
	client := &Client{Identity: identity, transport: newTransport(identity, config, measured)}
	client.sharedState = &sharedState{
		leaders:      newLeaderTracker(client),
		proximity:    measured,
		orderedCalls: semaphore.NewWeighted(1),
	}
	return client
}

// Close releases idle connections and stops background work.
func (c *Client) Close() {
	c.leaders.stop()
	c.keyCallLock.Lock()
	defer c.keyCallLock.Unlock()
	c.transport.close()
	for _, client := range c.nodeClients.Range {
		client.(*Client).transport.close()
	}
}

// Send makes one request. On success the caller closes the response body; a response that
// reports a failure is returned as a *protocol.Error.
func (c *Client) Send(
	ctx context.Context,
	method, address, path string,
	header http.Header,
	body io.Reader,
) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+address+path, body)
	if err != nil {
		return nil, protocol.NewError(protocol.CodeInvalid, "address %q: %v", address, err)
	}
	if header != nil {
		request.Header = header
	}
	if section, isSection := body.(*io.SectionReader); isSection {
		request.ContentLength = section.Size()
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(io.NewSectionReader(section.Outer())), nil }
	}
	response, err := c.sendRequest(request)
	if err != nil {
		return nil, err
	}
	if c.isUnverified {
		response.Body = http.MaxBytesReader(nil, response.Body, maxUnverifiedResponseSize)
	}
	if err := readFailure(response); err != nil {
		return nil, err
	}
	return response, nil
}

// sendRequest repeats a request whose handshake failed because one side had missed a rotation.
func (c *Client) sendRequest(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	address := request.URL.Host
	for attemptCount := 1; ; attemptCount++ {
		if err := c.replaceRetiredCertificate(ctx); err != nil {
			if request.Body != nil {
				_ = request.Body.Close() // The transport would have closed it.
			}
			return nil, err
		}
		response, err := c.roundTrip(request)
		if err == nil {
			return response, nil
		}
		failure := c.classifyTransportError(address, err)
		if c.isUnverified || !isHandshakeRefusal(err) || attemptCount == maxHandshakeCount {
			return nil, failure
		}
		if err := c.ExchangeKeyHistory(ctx, address); errors.Is(err, pki.ErrForkedHistory) {
			// Either side may be the deceived one, so another server is worth a try.
			return nil, protocol.NewError(protocol.CodeUnavailable, "%s: %s", address, pki.ErrForkedHistory.Message)
		}
		if len(c.Identity.GetKeyHistory()) == 0 {
			return nil, failure
		}
		request = rewindRequest(request)
		if request == nil {
			return nil, protocol.NewError(protocol.CodeUnavailable, "%s", protocol.ConvertError(failure).Message)
		}
	}
}

// rewindRequest returns nil if the body cannot be read again.
func rewindRequest(request *http.Request) *http.Request {
	if request.Body == nil || request.Body == http.NoBody {
		return request
	}
	if request.GetBody == nil {
		return nil
	}
	body, err := request.GetBody()
	if err != nil {
		return nil
	}
	request = request.Clone(request.Context())
	request.Body = body
	return request
}

// readFailure returns the error that response reports, if any, and then closes its body.
func readFailure(response *http.Response) error {
	if response.StatusCode < http.StatusMultipleChoices {
		return nil
	}
	failure := new(protocol.Error)
	if err := decodeResponse(response, json.Unmarshal, failure); err != nil || failure.Code == "" {
		return fmt.Errorf("%s answered with status %s", response.Request.URL, response.Status)
	}
	return failure
}

// classifyTransportError recognizes the failures that precede the delivery of a request.
func (c *Client) classifyTransportError(address string, err error) error {
	if errors.As(err, new(*tls.CertificateVerificationError)) {
		return protocol.NewError(
			protocol.CodeUnavailable,
			"%s has no valid certificate of this alliance: %v",
			address,
			err,
		)
	}
	operation, isFound := errors.AsType[*net.OpError](err)
	switch {
	case errors.Is(err, pki.ErrWrongServer), errors.Is(err, mux.ErrRefused):
		return protocol.NewError(protocol.CodeUnavailable, "connect to %s: %v", address, err)
	case protocol.GetCode(err) == protocol.CodeForbidden: // The dialer of a site refused to connect.
		return protocol.ConvertError(err)
	case isFound && (operation.Op == "dial" || operation.Op == "proxyconnect"):
		return protocol.NewError(protocol.CodeUnavailable, "connect to %s: %v", address, operation.Err)
	case isHandshakeRefusal(err) && strings.Contains(operation.Err.Error(), "expired") && c.Identity.HasValidCertificate():
		// The server's clock may be the wrong one, so another server can accept the certificate.
		return protocol.NewError(protocol.CodeUnavailable,
			"%s refused this member's certificate as expired or not valid yet, but it is valid by the local clock; "+
				"check the clocks of both machines", address)
	case isHandshakeRefusal(err):
		return protocol.NewError(
			protocol.CodeForbidden,
			"%s refused this member's certificate: %v",
			address,
			operation.Err,
		)
	case errors.As(err, new(*link.HandshakeError)):
		return protocol.NewError(protocol.CodeUnavailable, "connect to %s: %v", address, err)
	}
	return fmt.Errorf("call %s: %w", address, err)
}

// isHandshakeRefusal reports whether either side refused the other's certificate.
func isHandshakeRefusal(err error) bool {
	// crypto/tls does not export the type of the alerts that it receives.
	operation, isFound := errors.AsType[*net.OpError](err)
	isAlert := isFound && operation.Op == "remote error" && strings.Contains(operation.Err.Error(), "certificate")
	return isAlert || errors.As(err, new(*tls.CertificateVerificationError))
}

func decodeResponse(response *http.Response, unmarshal func([]byte, any) error, target any) error {
	reader := io.LimitReader(response.Body, maxResponseSize)
	// Repeated refusals must not extend a timeout.
	if response.StatusCode < http.StatusMultipleChoices {
		reader = idle.NewReader(response.Request.Context(), reader)
	}
	// A buffer that grows would allocate twice the size of the body.
	const maxReservedSize = 4 << 20
	body := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxReservedSize)+bytes.MinRead))
	_, err := body.ReadFrom(reader)
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return err
	}
	return unmarshal(body.Bytes(), target)
}

// ReadResponse decodes the output of WriteResponse into target, and closes the body. It reports its
// progress to the request's context; see package idle.
func ReadResponse(response *http.Response, target any) error {
	return decodeResponse(response, codec.Unmarshal, target)
}

// Call makes one attempt at a control call to address.
func Call[Request, Response any](
	ctx context.Context, client *Client, address string, endpoint protocol.Endpoint[Request, Response], request Request,
) (Response, error) {
	return callWithHeader(ctx, client, address, endpoint, http.Header{}, request)
}

func callWithHeader[Request, Response any](
	ctx context.Context, client *Client, address string, endpoint protocol.Endpoint[Request, Response],
	header http.Header, request Request,
) (Response, error) {
	var result Response
	response, err := client.sendCall(ctx, address, endpoint.Path, header, request)
	if err == nil {
		err = ReadResponse(response, &result)
	}
	return result, err
}

func (c *Client) sendCall(
	ctx context.Context, address, path string, header http.Header, request any,
) (*http.Response, error) {
	header.Set("Content-Type", contentTypeCBOR)
	return c.Send(ctx, http.MethodPost, address, path, header, bytes.NewReader(codec.Marshal(request)))
}

// ExpandPath substitutes parameters for the wildcards that end the path of route.
func ExpandPath(route protocol.Route, parameters ...fmt.Stringer) string {
	path, _, _ := strings.Cut(route.Path, "/{")
	for _, parameter := range parameters {
		path += "/" + url.PathEscape(parameter.String())
	}
	return path
}

// EncodeHeader encodes a message as a header value.
func EncodeHeader(message any) string {
	return base64.StdEncoding.EncodeToString(codec.Marshal(message))
}

// DecodeHeader decodes the named header, written by EncodeHeader, into target.
func DecodeHeader(header http.Header, name string, target any) error {
	encoded, err := base64.StdEncoding.DecodeString(header.Get(name))
	if err == nil {
		err = codec.Unmarshal(encoded, target)
	}
	if err != nil {
		return protocol.NewError(protocol.CodeInvalid, "decode header %s: %v", name, err)
	}
	return nil
}
