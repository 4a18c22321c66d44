package client

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/internal/transport/transfer"
	"cirrus.example/cirrus/test/slowtest"
)

// Neither the timer of runTransfer nor maintainDirectory runs, so only the failures can cause a lookup.
func TestRefusedConnectionsStartALookupWithoutATimer(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, removedCount := range []int{1, 15} {
		t.Run(fmt.Sprint(removedCount), func(t *testing.T) {
			alliance := rpctest.StartAlliance(t, 1)
			added := alliance.StorageNodes[0]
			var callCount atomic.Int64
			for _, server := range []rpctest.Server{alliance.Coordinators[0], added} {
				rpc.Handle(server.Router, protocol.GetReaderDirectory,
					func(context.Context, protocol.Peer, protocol.ReaderDirectoryRequest) (protocol.Directory, error) {
						callCount.Add(1)
						return protocol.Directory{
							Revision:     1,
							StorageNodes: []protocol.Node{{Address: added.Address}},
						}, nil
					})
			}
			client := newClient(alliance.Operator)
			var removedAddresses []string
			for index := range removedCount {
				// No server can listen on port 0.
				removedAddresses = append(removedAddresses, fmt.Sprintf("127.0.0.%d:0", 1+index))
			}
			client.nodes.SetAddresses(removedAddresses)
			client.background.Go(func() { client.runLookups(t.Context()) })
			t.Cleanup(client.background.Wait)

			_, err := transfer.CallStorage(
				t.Context(), client.nodes, protocol.GetReaderDirectory, protocol.ReaderDirectoryRequest{})
			require.NoError(t, err)
			require.GreaterOrEqual(t, callCount.Load(), int64(2))
		})
	}
}

func TestVersionListsItsTablesAtANodeThatHasIt(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 2)
	var storageNodes []protocol.Node
	for index, server := range alliance.StorageNodes {
		isStale := index == 0
		storageNodes = append(storageNodes, protocol.Node{Address: server.Address})
		rpc.Handle(
			server.Router,
			protocol.GetReaderDirectory,
			func(_ context.Context, _ protocol.Peer, request protocol.ReaderDirectoryRequest) (protocol.Directory, error) {
				if isStale && request.MinVersion > 0 {
					return protocol.Directory{}, protocol.NewError(
						protocol.CodeUnavailable,
						"the node lacks the version",
					)
				} else if isStale {
					return protocol.Directory{Revision: 1}, nil
				}
				return protocol.Directory{Revision: 2, Tables: []protocol.Table{{Name: "labs"}}}, nil
			},
		)
	}
	// Each client prefers a random node.
	for range 32 {
		client := newClient(alliance.Operator)
		client.installDirectory(protocol.Directory{Revision: 1, StorageNodes: storageNodes})
		tables, err := (&Version{Number: 1, client: client}).ListTables(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{"labs"}, tables)
	}
}

// See journal/bugs/recovery/restore-on-another-host-lowers-directory-revision.md.
func TestAnyDirectoryReplacesASavedOneOfAnUnresumedRestore(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 1)
	server := alliance.StorageNodes[0]
	lost := protocol.Directory{
		Revision: 2001, RestoreID: 2000, IsRestoring: true,
		StorageNodes: []protocol.Node{{Name: "removed", Address: server.Address}},
		Tables:       []protocol.Table{{Name: "lost"}},
	}
	current := protocol.Directory{
		Revision: 1003, RestoreID: 1000,
		StorageNodes: []protocol.Node{{Name: "added", Address: server.Address}},
		Tables:       []protocol.Table{{Name: "labs"}},
	}
	rpc.Handle(server.Router, protocol.GetReaderDirectory,
		func(context.Context, protocol.Peer, protocol.ReaderDirectoryRequest) (protocol.Directory, error) {
			return current, nil
		})
	client := newClient(alliance.Operator)
	document, err := json.Marshal(savedState{FormatVersion: stateFormatVersion, Directory: lost})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(client.getStatePath(), document, 0o600))
	require.NoError(t, client.loadState())

	tables, err := (&Version{Number: 1, client: client}).ListTables(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"labs"}, tables)
	client.SaveState()
	require.Equal(t, current, client.readStateFile(client.getStatePath()).state.Directory)
}
