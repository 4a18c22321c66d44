package rpc

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

const (
	renewalCheckInterval  = time.Minute
	rotationRetryInterval = 500 * time.Millisecond
	saveRetryInterval     = time.Second
)

// InviteMember records a one-time invitation for peer. The cap applies to sites only.
func (c *Client) InviteMember(
	ctx context.Context,
	peer protocol.Peer,
	budgetCap budget.Budget,
) (pki.Invitation, error) {
	invitation := c.Identity.NewInvitation(peer, c.GetCoordinators())
	_, err := CallLeader(ctx, c, protocol.Invite, invitation.NewRequest(budgetCap))
	return invitation, err
}

// JoinAlliance redeems invitation and writes the new member's profile to directory. The private
// key never leaves that directory. Only sites have a signingKey.
func JoinAlliance(
	ctx context.Context,
	directory string,
	invitation pki.Invitation,
	signingKey ed25519.PublicKey,
) error {
	identity, err := pki.PrepareIdentity(directory, invitation)
	if err != nil {
		return err
	}
	request := protocol.JoinRequest{Name: identity.Name, Token: invitation.Token, SigningKey: signingKey}
	if request.CertificateRequest, err = identity.CreateCertificateRequest(); err != nil {
		return err
	}
	if request.PreviousKeyProof, err = identity.CreatePreviousKeyProof(); err != nil {
		return err
	}
	client := NewClient(identity)
	defer client.Close()
	certificate, err := CallLeader(ctx, client, protocol.Join, request)
	if err != nil {
		return err
	}
	if err := identity.InstallCertificate(certificate); err != nil {
		return err
	}
	profile := identity.Profile
	// The invitation may predate the pool ID whose key the member has already set.
	if existing, err := pki.LoadProfile(directory); err == nil && existing.HasPoolID(certificate.NewPoolID) &&
		!profile.HasPoolID(certificate.NewPoolID) {
		profile.PoolKey = existing.PoolKey
	}
	if err := pki.SaveProfile(directory, profile); err != nil {
		return err
	}
	// The member has joined, and repeats a failed confirmation at its next start.
	_ = client.FollowRotation(ctx)
	client.recordFirstStorageNodes(ctx)
	return nil
}

// RenewCertificateIfDue replaces the member's certificate once half of its lifetime has passed, if it is not
// valid yet, or if a rotation has introduced another authority.
func (c *Client) RenewCertificateIfDue(ctx context.Context) error {
	if !c.Identity.HasValidCertificate() {
		// Servers refuse this certificate, so neither replacement presents it.
		if err := c.Identity.RefreshCredentials(); err != nil {
			return err
		}
		if err := c.reissueCertificate(ctx); err != nil {
			return err
		}
	}
	if err := c.FollowRotation(ctx); err != nil || !c.Identity.IsRenewalDue() {
		return err
	}
	request, err := c.Identity.CreateCertificateRequest()
	if err != nil {
		return err
	}
	certificate, err := CallLeader(
		ctx,
		c,
		protocol.RenewCertificate,
		protocol.RenewRequest{CertificateRequest: request},
	)
	if err != nil {
		return err
	}
	return c.Identity.InstallCertificate(certificate)
}

// MaintainCertificate renews the certificate whenever that is due, until ctx ends.
// Every long-running process runs it.
func (c *Client) MaintainCertificate(ctx context.Context) {
	logLimit := rate.Sometimes{Interval: renewalCheckInterval}
	for ctx.Err() == nil {
		delay := renewalCheckInterval
		history := c.Identity.GetKeyHistory()
		err := c.RenewCertificateIfDue(ctx)
		// The renewal's own changes must not start another: with a wrong clock, a new certificate can be due.
		changed := c.Identity.Subscribe()
		if len(c.Identity.GetKeyHistory()) != len(history) {
			delay = 0
		}
		if err != nil && ctx.Err() == nil {
			logLimit.Do(
				func() { slog.Warn("certificate renewal failed", "expiry", c.Identity.GetExpiry(), "error", err) },
			)
			if protocol.IsTransient(err) && c.isRotationPending() {
				delay = rotationRetryInterval
			}
		}
		c.waitForRenewalCheck(ctx, changed, time.After(delay))
	}
}

// waitForRenewalCheck retries a failed save of the credentials until changed or timeout is ready, or ctx ends.
func (c *Client) waitForRenewalCheck(ctx context.Context, changed <-chan struct{}, timeout <-chan time.Time) {
	for {
		var retry <-chan time.Time
		if c.Identity.RetryFailedSave() != nil {
			retry = time.After(saveRetryInterval)
		}
		select {
		case <-retry:
			continue
		case <-changed:
		case <-timeout:
		case <-ctx.Done():
		}
		return
	}
}

// GetDirectory calls protocol.GetDirectory, and records the nodes and the key history.
func (c *Client) GetDirectory(ctx context.Context, knownRevision uint64) (*protocol.Directory, error) {
	directory, err := CallLeader(ctx, c, protocol.GetDirectory, protocol.DirectoryRequest{KnownRevision: knownRevision})
	if err != nil {
		return nil, err
	}
	c.RecordCoordinators(directory.Coordinators)
	c.RecordStorageNodes(directory.GetTargetNodes())
	c.RecordKeyHistory(directory.KeyHistory)
	return &directory, nil
}

// RecordCoordinators saves a changed coordinator list in the profile, so that the member still
// connects after every original coordinator is replaced.
func (c *Client) RecordCoordinators(coordinators []protocol.Node) {
	addresses := ListAddresses(coordinators)
	if len(addresses) == 0 || slices.Equal(addresses, c.GetCoordinators()) {
		return
	}
	c.SetCoordinators(addresses)
	profile, err := pki.LoadProfile(c.Identity.Directory)
	if err == nil {
		profile.Coordinators = addresses
		err = pki.SaveProfile(c.Identity.Directory, profile)
	}
	if err != nil {
		slog.Warn("the changed coordinator list was not saved", "error", err)
	}
}

// WatchDirectory passes each revision of the directory to update, until ctx ends.
func (c *Client) WatchDirectory(ctx context.Context, update func(*protocol.Directory)) {
	var revision uint64
	for ctx.Err() == nil {
		directory, err := c.GetDirectory(ctx, revision)
		if err == nil && directory.Revision != revision {
			revision = directory.Revision
			update(directory)
		} else if err != nil && Sleep(ctx, time.Second) == nil {
			slog.Warn("directory poll failed", "error", err)
		}
	}
}

// ListAddresses returns the address of each node.
func ListAddresses(nodes []protocol.Node) []string {
	addresses := make([]string, len(nodes))
	for index, node := range nodes {
		addresses[index] = node.Address
	}
	return addresses
}
