// Package enrollment gets and keeps a member's certificate: invitations, joins, renewals and key rotations.
package enrollment

import (
	"context"
	"crypto/ed25519"
	"slices"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// InviteMember records a one-time invitation for peer. The cap applies to sites only.
func InviteMember(
	ctx context.Context, client *rpc.Client,
	peer protocol.Peer,
	budgetCap budget.Budget,
) (pki.Invitation, error) {
	invitation := client.Identity.NewInvitation(peer, client.GetCoordinators())
	_, err := rpc.CallLeader(ctx, client, protocol.Invite, invitation.NewRequest(budgetCap))
	return invitation, err
}

// PrepareInvitation returns an invitation for peer that lists the current nodes, even if this profile was
// idle during their replacement. The caller must record it at the exchange.
func PrepareInvitation(ctx context.Context, client *rpc.Client, peer protocol.Peer) (pki.Invitation, error) {
	directory, err := client.GetDirectory(ctx, 0)
	if err != nil {
		return pki.Invitation{}, err
	}
	invitation := client.Identity.NewInvitation(peer, rpc.ListAddresses(directory.Coordinators))
	// The saved list is outdated if the profile is read-only.
	invitation.StorageAddresses = rpc.ListAddresses(directory.GetTargetNodes())
	return invitation, nil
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
	client := rpc.NewClient(identity)
	defer client.Close()
	certificate, err := rpc.CallLeader(ctx, client, protocol.Join, request)
	if err != nil {
		return err
	}
	if err := identity.InstallCertificate(certificate); err != nil {
		return err
	}
	profile := identity.Profile
	// The invitation may predate the pool ID whose key the member has already set.
	if existing, err := profilestore.Load(directory); err == nil && existing.HasPoolID(certificate.NewPoolID) &&
		!profile.HasPoolID(certificate.NewPoolID) {
		profile.PoolKey = existing.PoolKey
	}
	if err := profilestore.Save(directory, profile); err != nil {
		return err
	}
	// The member has joined, and repeats a failed confirmation at its next start.
	_ = FollowRotation(ctx, client)
	recordFirstStorageNodes(ctx, client)
	return nil
}

// recordFirstStorageNodes serves a member that is idle from its joining on. Any later directory makes up
// for a failure.
func recordFirstStorageNodes(ctx context.Context, client *rpc.Client) {
	ctx, cancel := context.WithTimeout(ctx, rpc.KeyCallTimeout)
	defer cancel()
	// An open connection would show no certificate.
	member := client.CloneWithTLSConfig(client.Identity.NewClientTLSConfig(pki.NodeServerName))
	defer member.Close()
	directory, err := rpc.CallLeader(ctx, member, protocol.GetReaderDirectory, protocol.ReaderDirectoryRequest{})
	if err != nil {
		return
	}
	client.RecordStorageNodes(directory.StorageNodes)
	if !slices.Equal(rpc.ListAddresses(directory.Coordinators), client.GetCoordinators()) {
		// A follower may have answered, so only the leader's list replaces the invitation's.
		_, _ = member.GetDirectory(ctx, 0)
	}
}
