package rpc

import (
	"context"
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// ForNode returns a client whose connections succeed only if the server's certificate has that name. Any other
// server receives nothing, and the call fails with protocol.CodeUnavailable. Use it wherever an answer counts for
// one node. An empty name accepts every node. Closing c closes the result too.
func (c *Client) ForNode(name string) *Client {
	if name == "" {
		return c
	}
	existing, isFound := c.nodeClients.Load(name)
	if !isFound {
		config := c.transport.dialer.TLSConfig.Clone()
		pki.RequireServer(config, protocol.Peer{Name: name})
		created := &Client{
			Identity: c.Identity, sharedState: c.sharedState, nodeName: name,
			transport: newTransport(c.Identity, config, c.proximity),
		}
		existing, _ = c.nodeClients.LoadOrStore(name, created)
	}
	return existing.(*Client)
}

// CallNode is Call with the client of Client.ForNode.
func CallNode[Request, Response any](
	ctx context.Context, client *Client, node protocol.Node, endpoint protocol.Endpoint[Request, Response],
	request Request,
) (Response, error) {
	return Call(ctx, client.ForNode(node.Name), node.Address, endpoint, request)
}

// IsMisdirected reports that the node which sent response is not verified by name, and that its certificate lacks
// the dialed host, as after an outdated DNS answer. Only a new connection resolves the host again.
func (c *Client) IsMisdirected(response *http.Response) bool {
	return c.nodeName == "" && c.transport.dialer.TLSConfig.ServerName == pki.NodeServerName &&
		response.TLS.PeerCertificates[0].VerifyHostname(response.Request.URL.Hostname()) != nil
}

// roundTrip stops reusing the connections to an address while they are misdirected. A caller that knows only
// an address, such as a leader's, accepts any node's answer.
func (c *Client) roundTrip(request *http.Request) (*http.Response, error) {
	_, wasMisdirected := c.misdirectedAddresses.Load(request.URL.Host)
	request.Close = wasMisdirected
	start := time.Now()
	response, err := c.transport.roundTrip(request)
	if err != nil {
		return nil, err
	}
	c.recordRoundTrip(request.URL.Path, start)
	if c.IsMisdirected(response) {
		c.misdirectedAddresses.Store(request.URL.Host, nil)
	} else if wasMisdirected {
		c.misdirectedAddresses.Delete(request.URL.Host)
	}
	return response, nil
}
