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
	// keyCallTimeout bounds the calls with which a member follows a rotation.
	keyCallTimeout = 3 * time.Second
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

// newSibling returns a client with its own connections, which the caller must close.
func (c *Client) newSibling(config *tls.Config) *Client {
	sibling := newClient(c.Identity, config)
	sibling.SetCoordinators(c.GetCoordinators())
	sibling.leaders.storageAddresses.Store(c.leaders.storageAddresses.Load())
	return sibling
}

// newAnonymousClient verifies the nodes, and presents no certificate.
func (c *Client) newAnonymousClient() *Client {
	config := c.Identity.NewClientTLSConfig(pki.NodeServerName)
	config.GetClientCertificate = nil
	return c.newSibling(config)
}

// newUnverifiedClient neither presents nor verifies a certificate.
func (c *Client) newUnverifiedClient(verify func(tls.ConnectionState) error) *Client {
	unverified := c.newSibling(&tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: c.transport.TLSClientConfig.ServerName,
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
		ctx, cancel := context.WithTimeout(c.leaders.ctx, keyCallTimeout)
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

// reissueCertificate replaces a certificate of an earlier generation, or one that is not valid yet.
func (c *Client) reissueCertificate(ctx context.Context) error {
	return c.runShared(ctx, "reissue", func(ctx context.Context) error {
		if !c.Identity.HasOutdatedCertificate() && !c.Identity.HasFutureCertificate() {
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
	if c.transport.TLSClientConfig.GetClientCertificate == nil || !c.Identity.HasRetiredCertificate() {
		return nil
	}
	err := c.reissueCertificate(ctx)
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

// isRotationPending reports whether FollowRotation has work.
func (c *Client) isRotationPending() bool {
	return c.Identity.HasOutdatedCertificate() || c.Identity.IsConfirmationDue()
}

// FollowRotation gets a certificate of the newest generation, and tells the ledger. It makes no call
// unless a rotation requires one.
func (c *Client) FollowRotation(ctx context.Context) error {
	if !c.isRotationPending() {
		return nil
	}
	if err := c.reissueCertificate(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, keyCallTimeout)
	defer cancel()
	// An open connection would still show the previous certificate.
	confirmer := c.newSibling(c.Identity.NewConfirmationTLSConfig())
	defer confirmer.Close()
	confirmation, err := CallLeader(ctx, confirmer, protocol.ConfirmGeneration, protocol.Empty{})
	if err != nil {
		return err
	}
	return c.Identity.RecordConfirmation(confirmation)
}

// RotateKeys introduces a new generation, as the founding operator. During a rotation it only repeats
// the delivery of the secrets, which repairs a coordinator that was rebuilt from an earlier profile.
// The leader then refuses the repeat if a node may have left with those secrets.
func (c *Client) RotateKeys(ctx context.Context) error {
	directory, err := c.GetDirectory(ctx, 0)
	if err != nil {
		return err
	}
	if err := c.Identity.CheckRotationKey(); err != nil {
		return err
	}
	// An interrupted attempt's keys are never reused, because they may have been stolen since.
	getSecrets := c.Identity.CreateGeneration
	if c.Identity.GetKeyHistory().IsRotating() {
		getSecrets = c.Identity.GetNewestSecrets
	}
	secrets, err := getSecrets()
	if err != nil {
		return err
	}
	for _, node := range directory.Coordinators {
		if err := c.deliverSecrets(ctx, node, secrets); err != nil {
			return fmt.Errorf("every coordinator must take the new keys, but %s did not; start or remove it, "+
				"and repeat this command: %w", node.Name, err)
		}
	}
	names := protocol.ListNames(directory.Coordinators)
	return c.commitKeyChange(ctx, protocol.ChangeKeysRequest{Change: secrets.Introduction, Coordinators: names})
}

func (c *Client) deliverSecrets(ctx context.Context, node protocol.Node, secrets protocol.StoreSecretsRequest) error {
	ctx, cancel := context.WithTimeout(ctx, keyCallTimeout)
	defer cancel()
	expected := protocol.Peer{Name: node.Name, Role: protocol.RoleCoordinator}
	sender := c.newSibling(c.Identity.NewPeerTLSConfig(expected))
	defer sender.Close()
	_, err := RetryTransient(ctx, func(ctx context.Context) (protocol.Empty, error) {
		return Call(ctx, sender, node.Address, protocol.StoreSecrets, secrets)
	})
	return err
}

// RetireKeys ends the rotation in progress, if any, as the founding operator.
func (c *Client) RetireKeys(ctx context.Context, isForced bool) error {
	directory, err := c.GetDirectory(ctx, 0)
	if err != nil || !c.Identity.GetKeyHistory().IsRotating() {
		return err
	}
	if err := c.FollowRotation(ctx); err != nil {
		return err
	}
	retirement, err := c.Identity.CreateRetirement()
	if err != nil {
		return err
	}
	if !isForced {
		for _, node := range directory.Coordinators {
			if err := c.checkCoordinatorSecrets(ctx, node); err != nil {
				return err
			}
		}
	}
	return c.commitKeyChange(ctx, protocol.ChangeKeysRequest{Change: retirement, IsForced: isForced})
}

// checkCoordinatorSecrets fails only if node reports that it lacks the newest generation's secrets. The ledger
// cannot tell, because the node's profile may have been rolled back since its confirmation.
func (c *Client) checkCoordinatorSecrets(ctx context.Context, node protocol.Node) error {
	ctx, cancel := context.WithTimeout(ctx, keyCallTimeout)
	defer cancel()
	caller := c.newSibling(c.Identity.NewPeerTLSConfig(protocol.Peer{Name: node.Name, Role: protocol.RoleCoordinator}))
	defer caller.Close()
	heldGeneration, err := Call(ctx, caller, node.Address, protocol.GetSecretsGeneration, protocol.Empty{})
	generation := c.Identity.GetKeyHistory().GetNewestGeneration()
	if err == nil && heldGeneration < generation {
		return protocol.NewError(protocol.CodeNotReady,
			"%s lacks the private keys of generation %d, so the retirement would lock it out; copy key-history.json "+
				"and secrets-*.json from this profile into its profile and restart it, or use --force",
			node.Name, generation)
	}
	return nil
}

func (c *Client) commitKeyChange(ctx context.Context, request protocol.ChangeKeysRequest) error {
	if _, err := CallLeader(ctx, c, protocol.ChangeKeys, request); err != nil {
		return err
	}
	if err := c.Identity.AppendKeyChanges([]protocol.KeyChange{request.Change}); err != nil {
		return err
	}
	return c.FollowRotation(ctx)
}
