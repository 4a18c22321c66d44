package rpc

import (
	"context"
	"crypto/tls"
	"sync/atomic"

	"cirrus.example/cirrus/internal/protocol"
)

// ProbeServer applies pki.Identity.IdentifyServer to the server at address. It needs no valid certificate
// on either side, and returns the zero peer if no server presents one.
func (c *Client) ProbeServer(ctx context.Context, address string) (peer protocol.Peer, isVerified bool) {
	var handshake atomic.Pointer[tls.ConnectionState]
	unverified := c.newUnverifiedClient(func(connection tls.ConnectionState) error {
		handshake.Store(&connection)
		return nil
	})
	defer unverified.Close()
	// The call has no effect, and only causes the handshake.
	request := protocol.KeyChanges{ChangeCount: len(c.Identity.GetKeyHistory())}
	_, _ = Call(ctx, unverified, address, protocol.ExchangeKeyHistory, request)
	if connection := handshake.Load(); connection != nil {
		return c.Identity.IdentifyServer(*connection)
	}
	return protocol.Peer{}, false
}

// ProbeNode reports whether node answers a handshake at its address, and whether this client trusts its certificate.
func (c *Client) ProbeNode(ctx context.Context, node protocol.Node) (isRunning, isTrusted bool) {
	server, isVerified := c.ProbeServer(ctx, node.Address)
	isRunning = server.Name != "" && server.Name == node.Name
	return isRunning, isRunning && isVerified
}
