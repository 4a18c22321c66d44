// Package operator holds the procedures of the alliance operator that take several calls.
package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// GetCheckedDirectory returns the directory, unless check refuses it. Like a refusal by the ledger, that
// advances the order revision, so that no delayed attempt of an earlier command takes effect afterwards.
func GetCheckedDirectory(
	ctx context.Context, client *rpc.Client, check func(*protocol.Directory) error,
) (*protocol.Directory, error) {
	directory, err := client.GetDirectory(ctx, 0)
	if err != nil {
		return nil, err
	}
	if err := check(directory); err == nil {
		return directory, nil
	}
	// An empty change only advances the order revision.
	if _, err := rpc.CallLeader(ctx, client, protocol.ChangeStorageNodes, protocol.StorageChange{}); err != nil {
		return nil, err
	}
	// A delayed attempt may have taken effect since the first read.
	if directory, err = client.GetDirectory(ctx, 0); err != nil {
		return nil, err
	}
	return directory, check(directory)
}

// AddNode reuses the profile of an interrupted call.
func AddNode(
	ctx context.Context, client *rpc.Client, profile profilestore.Profile, placement Placement, outputDirectory string,
) error {
	node := protocol.Node{Name: profile.Name, Address: profile.Address}
	// This also saves the newest key history, which the issuer reads.
	directory, err := GetCheckedDirectory(ctx, client, func(directory *protocol.Directory) error {
		// The ledger refuses this too, but by then a second profile would carry the name.
		if err := directory.CheckAddedStorageNode(node); err != nil {
			return err
		}
		return placement.check(directory, profile.Peer)
	})
	if err != nil {
		return err
	}
	issuer, err := pki.LoadIssuer(client.Identity.Directory)
	if err != nil {
		return fmt.Errorf("only the founding operator's profile can add nodes: %w", err)
	}
	profile.PoolKey, profile.Coordinators = client.Identity.PoolKey, rpc.ListAddresses(directory.Coordinators)
	existing, err := profilestore.Load(outputDirectory)
	isReused := err == nil && existing.Peer == profile.Peer && existing.Address == profile.Address &&
		existing.PoolKey == profile.PoolKey
	if isReused && profile.Role == protocol.RoleCoordinator {
		if isReused, err = moveOutdatedProfile(outputDirectory, directory.KeyHistory); err != nil {
			return err
		}
	}
	if !isReused {
		if err := issuer.CreateProfile(outputDirectory, profile); err != nil {
			return err
		}
	}
	if profile.Role == protocol.RoleCoordinator {
		if err := checkProfileGeneration(outputDirectory, directory.KeyHistory); err != nil {
			return err
		}
		if _, err = rpc.CallLeader(ctx, client, protocol.AddCoordinator, node); err != nil {
			return err
		}
		// A rotation may have committed since the first check. A later one includes the added coordinator.
		if directory, err = client.GetDirectory(ctx, 0); err == nil {
			err = checkProfileGeneration(outputDirectory, directory.KeyHistory)
		}
		if err != nil {
			err = fmt.Errorf("%s is added, but repeat this command before you start it: %w", node.Name, err)
		}
	} else {
		err = addStorageNode(ctx, client, directory, node, outputDirectory)
	}
	if err != nil || placement.Zone == "" {
		return err
	}
	if _, err := rpc.CallLeader(ctx, client, protocol.SetZones, protocol.Zones{node.Name: placement.Zone}); err != nil {
		return fmt.Errorf("%s is added, but repeat this command to record its zone: %w", node.Name, err)
	}
	return nil
}

func addStorageNode(
	ctx context.Context, client *rpc.Client, directory *protocol.Directory, node protocol.Node, profileDirectory string,
) error {
	identity, err := pki.LoadIdentity(profileDirectory)
	if err != nil {
		return err
	}
	change := protocol.StorageChange{Add: []protocol.Node{node}}
	if directory.HasClusterVersion(protocol.ClusterVersion5) {
		change.KeyDigest = identity.GetKeyDigest()
	}
	_, err = rpc.CallLeader(ctx, client, protocol.ChangeStorageNodes, change)
	return err
}

// moveOutdatedProfile renames a profile from before a rotation, unless a coordinator has run in it.
func moveOutdatedProfile(profileDirectory string, history protocol.KeyHistory) (isKept bool, _ error) {
	_, err := os.Lstat(filepath.Join(profileDirectory, profilestore.DataDirectory))
	if !errors.Is(err, fs.ErrNotExist) || checkProfileGeneration(profileDirectory, history) == nil {
		return true, nil
	}
	path := filepath.Clean(profileDirectory)
	return false, os.Rename(path, fmt.Sprintf("%s.before-rotation-%d", path, history.GetNewestGeneration()))
}

// checkProfileGeneration refuses a coordinator's profile from before a rotation. Unlike a storage node, a
// coordinator cannot fetch the new keys.
func checkProfileGeneration(profileDirectory string, history protocol.KeyHistory) error {
	identity, err := pki.LoadIdentity(profileDirectory)
	if err == nil && identity.GetKeyHistory().GetNewestGeneration() < history.GetNewestGeneration() {
		return fmt.Errorf("%s holds a profile from before a key rotation; delete it, or choose another --output",
			profileDirectory)
	}
	return err
}
