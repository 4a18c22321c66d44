package health

import (
	"context"
	"log/slog"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// KeyRotation is a rotation whose previous generation is still trusted.
type KeyRotation struct {
	// Generation is the new one.
	Generation int `json:"generation"`
	// OutdatedMembers names the members that have not confirmed Generation. It is nil if they are unknown.
	OutdatedMembers []string `json:"outdated_members"`
}

// queryKeyRotation returns nil outside a rotation. caller must have just fetched the directory.
func queryKeyRotation(ctx context.Context, caller *rpc.Client) *KeyRotation {
	history := caller.Identity.GetKeyHistory()
	if !history.IsRotating() {
		return nil
	}
	rotation := &KeyRotation{Generation: history.GetNewestGeneration()}
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	if status, err := rpc.CallLeader(ctx, caller, protocol.GetKeyStatus, protocol.Empty{}); err == nil {
		rotation.OutdatedMembers = status.ListOutdatedMembers()
	} else {
		slog.Debug("the members' key generations are unknown", "error", err)
	}
	return rotation
}
