package health

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// membershipFile, in the caller's profile, names the nodes to probe while no leader does.
const membershipFile = "known-nodes"

var membershipFormat = codec.Format{Name: "cirrus known nodes", Version: 1}

type membership struct {
	Coordinators, StorageNodes, NextStorageNodes []protocol.Node
	EarlierStorageSets                           [][]protocol.Node
	Zones                                        protocol.Zones `cbor:",omitempty"`
}

func newMembership(directory *protocol.Directory) membership {
	return membership{
		directory.Coordinators,
		directory.StorageNodes,
		directory.NextStorageNodes,
		directory.EarlierStorageSets,
		directory.Zones,
	}
}

// queryLeader returns the last known membership together with an error.
func queryLeader(ctx context.Context, caller *rpc.Client) (*protocol.Status, membership, error) {
	ctx, cancel := idle.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	path := filepath.Join(caller.Identity.Directory, membershipFile)
	saved := loadMembership(path, caller)
	directory, err := caller.GetDirectory(ctx, 0)
	if err != nil {
		return nil, saved, err
	}
	current := newMembership(directory)
	if !reflect.DeepEqual(current, saved) {
		if err := durable.WriteFile(path, membershipFormat.Marshal(current)); err != nil {
			slog.Debug("the known nodes were not saved", "error", err)
		}
	}
	status, err := rpc.CallLeader(ctx, caller, protocol.GetStatus, protocol.Empty{})
	if err != nil {
		return nil, current, err
	}
	return &status, current, nil
}

// loadMembership falls back to the profile, which has only the coordinators' addresses.
func loadMembership(path string, caller *rpc.Client) membership {
	var saved membership
	encoded, err := os.ReadFile(path)
	if err == nil && membershipFormat.Unmarshal(encoded, &saved) == nil {
		return saved
	}
	var coordinators []protocol.Node
	for _, address := range caller.GetCoordinators() {
		coordinators = append(coordinators, protocol.Node{Address: address})
	}
	return membership{Coordinators: coordinators}
}

// listStorageSets returns each membership over which files may be coded.
func (m membership) listStorageSets() [][]protocol.Node {
	if len(m.NextStorageNodes) == 0 {
		return [][]protocol.Node{m.StorageNodes}
	}
	if len(m.EarlierStorageSets) > 0 {
		return append(slices.Clone(m.EarlierStorageSets), m.NextStorageNodes)
	}
	return [][]protocol.Node{m.StorageNodes, m.NextStorageNodes}
}
