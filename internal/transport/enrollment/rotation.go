package enrollment

import (
	"context"
	"fmt"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// RotateKeys introduces a new generation, as the founding operator. During a rotation it only repeats
// the delivery of the secrets, which repairs a coordinator that was rebuilt from an earlier profile.
// The leader then refuses the repeat if a node may have left with those secrets.
func RotateKeys(ctx context.Context, client *rpc.Client) error {
	directory, err := client.GetDirectory(ctx, 0)
	if err != nil {
		return err
	}
	if err := client.Identity.CheckRotationKey(); err != nil {
		return err
	}
	// An interrupted attempt's keys are never reused, because they may have been stolen since.
	getSecrets := client.Identity.CreateGeneration
	if client.Identity.GetKeyHistory().IsRotating() {
		getSecrets = client.Identity.GetNewestSecrets
	}
	secrets, err := getSecrets()
	if err != nil {
		return err
	}
	for _, node := range directory.Coordinators {
		if err := deliverSecrets(ctx, client, node, secrets); err != nil {
			return fmt.Errorf("every coordinator must take the new keys, but %s did not; start or remove it, "+
				"and repeat this command: %w", node.Name, err)
		}
	}
	names := protocol.ListNames(directory.Coordinators)
	return commitKeyChange(ctx, client, protocol.ChangeKeysRequest{Change: secrets.Introduction, Coordinators: names})
}

func deliverSecrets(
	ctx context.Context,
	client *rpc.Client,
	node protocol.Node,
	secrets protocol.StoreSecretsRequest,
) error {
	ctx, cancel := context.WithTimeout(ctx, rpc.KeyCallTimeout)
	defer cancel()
	expected := protocol.Peer{Name: node.Name, Role: protocol.RoleCoordinator}
	sender := client.CloneWithTLSConfig(client.Identity.NewPeerTLSConfig(expected))
	defer sender.Close()
	_, err := rpc.RetryTransient(ctx, func(ctx context.Context) (protocol.Empty, error) {
		return rpc.Call(ctx, sender, node.Address, protocol.StoreSecrets, secrets)
	})
	return err
}

// RetireKeys ends the rotation in progress, if any, as the founding operator.
func RetireKeys(ctx context.Context, client *rpc.Client, isForced bool) error {
	directory, err := client.GetDirectory(ctx, 0)
	if err != nil || !client.Identity.GetKeyHistory().IsRotating() {
		return err
	}
	if err := FollowRotation(ctx, client); err != nil {
		return err
	}
	retirement, err := client.Identity.CreateRetirement()
	if err != nil {
		return err
	}
	if !isForced {
		for _, node := range directory.Coordinators {
			if err := checkCoordinatorSecrets(ctx, client, node); err != nil {
				return err
			}
		}
	}
	return commitKeyChange(ctx, client, protocol.ChangeKeysRequest{Change: retirement, IsForced: isForced})
}

// checkCoordinatorSecrets fails only if node reports that it lacks the newest generation's secrets. The ledger
// cannot tell, because the node's profile may have been rolled back since its confirmation.
func checkCoordinatorSecrets(ctx context.Context, client *rpc.Client, node protocol.Node) error {
	ctx, cancel := context.WithTimeout(ctx, rpc.KeyCallTimeout)
	defer cancel()
	caller := client.CloneWithTLSConfig(
		client.Identity.NewPeerTLSConfig(protocol.Peer{Name: node.Name, Role: protocol.RoleCoordinator}),
	)
	defer caller.Close()
	heldGeneration, err := rpc.Call(ctx, caller, node.Address, protocol.GetSecretsGeneration, protocol.Empty{})
	generation := client.Identity.GetKeyHistory().GetNewestGeneration()
	if err == nil && heldGeneration < generation {
		return protocol.NewError(protocol.CodeNotReady,
			"%s lacks the private keys of generation %d, so the retirement would lock it out; copy key-history.json "+
				"and secrets-*.json from this profile into its profile and restart it, or use --force",
			node.Name, generation)
	}
	return nil
}

func commitKeyChange(ctx context.Context, client *rpc.Client, request protocol.ChangeKeysRequest) error {
	if _, err := rpc.CallLeader(ctx, client, protocol.ChangeKeys, request); err != nil {
		return err
	}
	if err := client.Identity.AppendKeyChanges([]protocol.KeyChange{request.Change}); err != nil {
		return err
	}
	return FollowRotation(ctx, client)
}
