package monitor

import (
	"context"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// CheckNodeReadiness returns nil once the node at address serves requests. A coordinator must have caught up.
func CheckNodeReadiness(ctx context.Context, caller *rpc.Client, role protocol.Role, address string) error {
	if role == protocol.RoleStorage {
		_, err := rpc.Call(ctx, caller, address, protocol.GetStorageStatus, protocol.Empty{})
		return err
	}
	if _, err := rpc.Call(ctx, caller, address, protocol.GetCheckpoint, protocol.CheckpointRequest{}); err != nil {
		return err
	}
	leader, err := rpc.Call(ctx, caller, address, protocol.WatchLeader, protocol.Leader{})
	if err == nil && leader.Address == "" {
		return protocol.NewError(protocol.CodeUnavailable, "coordinator %s knows no leader", address)
	}
	return err
}
