package operator

import (
	"context"
	"path/filepath"
	"slices"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/budget"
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
// the files of the same pool, which may already have been sent. It calls onProgress after each file.
func InviteRevokedMembers(
	ctx context.Context, client *rpc.Client, outputDirectory string, onProgress func(),
) (counts InvitationCounts, _ error) {
	pool, err := rpc.CallLeader(ctx, client, protocol.VerifyPool, protocol.VerifyPoolRequest{})
	if err != nil {
		return counts, err
	}
	directory, err := client.GetDirectory(ctx, 0)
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
		path := filepath.Join(outputDirectory, member.Name+".invitation")
		if existing, err := pki.LoadInvitation(
			path,
		); err == nil &&
			existing.Profile.PoolKey == client.Identity.PoolKey {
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
		if err := pki.SaveInvitation(path, invitation); err != nil {
			return counts, err
		}
		counts.WrittenCount++
		onProgress()
	}
	return counts, nil
}
