package exchangeclient

import (
	"context"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/scoring"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// ServeAssignments signs and sends what scorer returns for each assignment, until ctx ends. It
// follows the storage nodes of the directory, which WatchDirectory must keep current.
func (c *Client) ServeAssignments(ctx context.Context, scorer scoring.Scorer) {
	scoring.ServeAssignments(ctx, scoring.Config{
		Client: c.RPC, SigningKey: c.signingKey, Scorer: scorer, SubscribeToAddresses: c.directoryChanged.Subscribe,
		ListAddresses: func() []string {
			directory := c.directory.Load()
			if directory == nil {
				return nil
			}
			return rpc.ListAddresses(protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes))
		},
	})
}

// DownloadAssignment returns the Parquet file to score. It reuses buffer if that is large enough.
func (c *Client) DownloadAssignment(
	ctx context.Context,
	assignment protocol.Assignment,
	buffer []byte,
) ([]byte, error) {
	return c.nodes.DownloadAssignment(ctx, assignment, buffer)
}
