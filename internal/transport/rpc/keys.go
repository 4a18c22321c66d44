package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

const (
	// KeyCallTimeout bounds the calls with which a member follows a rotation.
	KeyCallTimeout = 3 * time.Second
	// maxSentChangeCount keeps a request below MaxUntrustedRequestSize.
	maxSentChangeCount = 8
	// maxUnverifiedResponseSize holds the history of over 200 rotations.
	maxUnverifiedResponseSize = 256 << 10
)

// ServeKeyHistory registers protocol.ExchangeKeyHistory for the server that has identity.
func ServeKeyHistory(router *Router, identity *pki.Identity) {
	handler := func(_ context.Context, _ protocol.Peer, request protocol.KeyChanges) (protocol.KeyChanges, error) {
		err := identity.AppendKeyChanges(request.Changes)
		history := identity.GetKeyHistory()
		// The last change that both have lets the caller notice a fork.
		start := max(0, min(request.ChangeCount, len(history))-1)
		return protocol.KeyChanges{ChangeCount: len(history), Changes: history[start:]}, err
	}
	Handle(router, protocol.ExchangeKeyHistory, handler)
}

// CloneWithTLSConfig returns a client with its own connections, which the caller must close.
func (c *Client) CloneWithTLSConfig(config *tls.Config) *Client {
	sibling := newClient(c.Identity, config)
	sibling.SetCoordinators(c.GetCoordinators())
	sibling.leaders.storageAddresses.Store(c.leaders.storageAddresses.Load())
	return sibling
}

// newAnonymousClient verifies the nodes, and presents no certificate.
func (c *Client) newAnonymousClient() *Client {
	config := c.Identity.NewClientTLSConfig(pki.NodeServerName)
	config.GetClientCertificate = nil
	return c.CloneWithTLSConfig(config)
}

// newUnverifiedClient neither presents nor verifies a certificate.
func (c *Client) newUnverifiedClient(verify func(tls.ConnectionState) error) *Client {
	unverified := c.CloneWithTLSConfig(&tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: c.transport.dialer.TLSConfig.ServerName,
		InsecureSkipVerify: true, VerifyConnection: verify,
	})
	unverified.isUnverified = true
	return unverified
}

// ExchangeKeyHistory gives this member and the server at address the longer of their histories. It
// works when neither accepts the other's certificate.
func (c *Client) ExchangeKeyHistory(ctx context.Context, address string) error {
	return c.runShared(ctx, "history at "+address, func(ctx context.Context) error {
		unverified := c.newUnverifiedClient(nil)
		defer unverified.Close()
		history := c.Identity.GetKeyHistory()
		request := protocol.KeyChanges{ChangeCount: len(history)}
		for {
			response, err := Call(ctx, unverified, address, protocol.ExchangeKeyHistory, request)
			if err != nil {
				return err
			}
			if err := c.Identity.AppendKeyChanges(response.Changes); err != nil {
				return err
			}
			if response.ChangeCount < 0 || response.ChangeCount >= len(history) {
				return nil
			}
			missing := history[response.ChangeCount:]
			if len(request.Changes) > 0 && request.Changes[0].Index >= missing[0].Index {
				return fmt.Errorf("%s did not adopt key change %d", address, missing[0].Index)
			}
			request.Changes = missing[:min(len(missing), maxSentChangeCount)]
		}
	})
}

// runShared lets concurrent callers share one run of call, which outlives a caller that gives up.
func (c *Client) runShared(ctx context.Context, key string, call func(context.Context) error) error {
	results := c.keyCalls.DoChan(key, func() (any, error) {
		c.keyCallLock.RLock()
		defer c.keyCallLock.RUnlock()
		ctx, cancel := context.WithTimeout(c.leaders.ctx, KeyCallTimeout)
		defer cancel()
		return nil, call(ctx)
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// GetServerKeyDigest identifies the key with which the server at address completes a handshake.
func (c *Client) GetServerKeyDigest(ctx context.Context, address string) (digest.Digest, error) {
	certificates := make(chan *x509.Certificate, 1)
	unverified := c.newUnverifiedClient(func(connection tls.ConnectionState) error {
		select {
		case certificates <- connection.PeerCertificates[0]:
			return nil
		default:
			return errors.New("the server required a second handshake")
		}
	})
	defer unverified.Close()
	// A response shows that the server holds the certificate's key.
	request := protocol.KeyChanges{ChangeCount: len(c.Identity.GetKeyHistory())}
	if _, err := Call(ctx, unverified, address, protocol.ExchangeKeyHistory, request); err != nil {
		return digest.Digest{}, err
	}
	return digest.Sum((<-certificates).RawSubjectPublicKeyInfo), nil
}

// RecordKeyHistory adopts the history that a directory holds.
func (c *Client) RecordKeyHistory(history protocol.KeyHistory) {
	if err := c.Identity.AppendKeyChanges(history); err != nil {
		slog.Error("the alliance's key history was refused", "error", err)
	}
}

// ReissueCertificate replaces a certificate of an earlier generation, one that is not valid yet, or a storage node's
// expired one.
func (c *Client) ReissueCertificate(ctx context.Context) error {
	return c.runShared(ctx, "reissue", func(ctx context.Context) error {
		if !c.Identity.HasOutdatedCertificate() && !c.Identity.HasFutureCertificate() &&
			!c.Identity.HasExpiredStorageCertificate() {
			return nil
		}
		if c.Identity.Role == protocol.RoleCoordinator {
			// It would have issued its own.
			return c.Identity.CheckSecrets()
		}
		request, err := c.Identity.CreateReissueRequest()
		if err != nil {
			return err
		}
		anonymous := c.newAnonymousClient()
		defer anonymous.Close()
		certificate, err := CallLeader(ctx, anonymous, protocol.ReissueCertificate, request)
		if err != nil {
			return err
		}
		return c.Identity.InstallCertificate(certificate)
	})
}

// replaceRetiredCertificate precedes each request. Its errors are refusals, since nothing was sent.
func (c *Client) replaceRetiredCertificate(ctx context.Context) error {
	if c.transport.dialer.TLSConfig.GetClientCertificate == nil || !c.Identity.HasRetiredCertificate() {
		return nil
	}
	err := c.ReissueCertificate(ctx)
	if err == nil {
		return nil
	}
	failure := protocol.ConvertError(err)
	code := failure.Code
	if protocol.IsTransient(err) {
		code = protocol.CodeUnavailable
	}
	return protocol.NewError(code, "the authority of %s's certificate is retired, and it got no new certificate: %s",
		c.Identity.Name, failure.Message)
}
