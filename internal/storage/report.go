package storage

import (
	"context"
	"path/filepath"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

func (n *Node) probeDisk(ctx context.Context) {
	n.diskProbe.Run(ctx, filepath.Join(n.client.Identity.Directory, profilestore.DataDirectory))
}

func (n *Node) getReport(context.Context, protocol.Peer, protocol.Empty) (protocol.NodeReport, error) {
	return protocol.NodeReport{SyncLatency: n.diskProbe.GetLatency()}, nil
}
