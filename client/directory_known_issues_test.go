package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/restore-on-another-host-lowers-directory-revision.md.
func TestReaderFollowsALaterRestoreWithAnEarlierClock(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 1)
	nodes := []protocol.Node{{Address: alliance.StorageNodes[0].Address}}
	const correctTimeMs, fastTimeMs = 1_000_000, 1_120_000
	resumed := protocol.Directory{
		Revision:     correctTimeMs,
		StorageNodes: nodes,
		Tables:       []protocol.Table{{Name: "labs"}},
	}
	rpc.Handle(alliance.StorageNodes[0].Router, protocol.GetReaderDirectory,
		func(context.Context, protocol.Peer, protocol.ReaderDirectoryRequest) (protocol.Directory, error) {
			return resumed, nil
		})
	client := newClient(alliance.Operator)
	client.installDirectory(protocol.Directory{Revision: fastTimeMs, StorageNodes: nodes})

	tables, err := client.ListTables(t.Context())
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"labs"}, tables) })
}
