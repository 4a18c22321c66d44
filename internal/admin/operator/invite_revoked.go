package operator

import (
	"context"
	"path/filepath"
	"slices"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// InvitationCounts is the result of InviteRevokedMembers.
type InvitationCounts struct {
	WrittenCount, KeptCount int
	// SuspendedNames got no invitation.
	SuspendedNames []string
}

// InviteRevokedMembers writes NAME.invitation to outputDirectory for each member whose key is revoked. A repeat keeps
// the files that are still valid, which may already have been sent. It calls onProgress after each file.
func InviteRevokedMembers(
	ctx context.Context, client *rpc.Client, outputDirectory string, onProgress func(),
) (counts InvitationCounts, _ error) {
	directory, err := client.GetDirectory(ctx, 0)
	if err != nil {
		return counts, err
	}
	getPath := func(name string) string { return filepath.Join(outputDirectory, name+".invitation") }
	tokenDigests := map[string]digest.Digest{}
	for _, member := range directory.Members {
		existing, err := pki.LoadInvitation(getPath(member.Name))
		if err == nil && existing.Profile.PoolKey == client.Identity.PoolKey {
			tokenDigests[member.Name] = existing.NewRequest(budget.Budget{}).TokenDigest
		}
	}
	pool, err := rpc.CallLeader(
		ctx,
		client,
		protocol.VerifyPool,
		protocol.VerifyPoolRequest{TokenDigests: tokenDigests},
	)
	if err != nil {
		return counts, err
	}
	if err := durable.MakeDirectory(outputDirectory); err != nil {
		return counts, err
	}
	for _, member := range directory.Members {
		if !slices.Contains(pool.RevokedMembers, member.Name) {
			continue
		}
		if member.IsSuspended {
			counts.SuspendedNames = append(counts.SuspendedNames, member.Name)
			continue
		}
		if _, hasFile := tokenDigests[member.Name]; hasFile && !slices.Contains(pool.InvalidInvitations, member.Name) {
			counts.KeptCount++
			continue
		}
		invitation := client.Identity.NewInvitation(member.Peer, rpc.ListAddresses(directory.Coordinators))
		invitation.StorageAddresses = rpc.ListAddresses(directory.GetTargetNodes())
		invitation.IsRenewal, invitation.ReplacesKey = true, true
		if _, err := rpc.CallLeader(
			ctx,
			client,
			protocol.ReplaceKey,
			invitation.NewRequest(budget.Budget{}),
		); err != nil {
			return counts, err
		}
		if err := pki.SaveInvitation(getPath(member.Name), invitation); err != nil {
			return counts, err
		}
		counts.WrittenCount++
		onProgress()
	}
	return counts, nil
}
