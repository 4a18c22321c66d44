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
	return c.fetchDirectory(ctx, protocol.DirectoryRequest{KnownRevision: knownRevision})
}

// GetSiteDirectory is GetDirectory for a caller that needs only protocol.Directory.SelectSiteFields.
func (c *Client) GetSiteDirectory(ctx context.Context) (*protocol.Directory, error) {
	return c.fetchDirectory(ctx, protocol.DirectoryRequest{SelectsSiteFields: true})
}

func (c *Client) fetchDirectory(ctx context.Context, request protocol.DirectoryRequest) (*protocol.Directory, error) {
	directory, err := CallLeader(ctx, c, protocol.GetDirectory, request)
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

// WatchDirectory passes each change of protocol.Directory.SelectSiteFields to update, until ctx ends.
func (c *Client) WatchDirectory(ctx context.Context, update func(*protocol.Directory)) {
	request := protocol.DirectoryRequest{SelectsSiteFields: true}
	for ctx.Err() == nil {
		directory, err := c.fetchDirectory(ctx, request)
		if err == nil && directory.Revision != request.KnownRevision {
			request.KnownRevision, request.KnownSiteDigest = directory.Revision, directory.ComputeSiteDigest()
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
