package rpc

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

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
	profile, err := profilestore.Load(c.Identity.Directory)
	if err == nil {
		profile.Coordinators = addresses
		err = profilestore.Save(c.Identity.Directory, profile)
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
