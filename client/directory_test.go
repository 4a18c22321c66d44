package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/internal/transport/transfer"
)

// Neither the timer of runTransfer nor maintainDirectory runs, so only the failures can cause a lookup.
func TestRefusedConnectionsStartALookupWithoutATimer(t *testing.T) {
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
	require.Equal(t, []string{"labs"}, tables)
}

// startRestoredAlliance returns the directories of a lost restore whose clock was ahead, and of the next restore.
// The storage node serves resumed, and no coordinator serves a directory.
func startRestoredAlliance(t *testing.T) (_ rpctest.Alliance, lost, resumed protocol.Directory) {
	alliance := rpctest.StartAlliance(t, 1)
	server := alliance.StorageNodes[0]
	lost = protocol.Directory{
		Revision: 2001, RestoreID: 2000, IsRestoring: true,
		StorageNodes: []protocol.Node{{Name: "removed", Address: server.Address}},
		Tables:       []protocol.Table{{Name: "lost"}},
	}
	resumed = protocol.Directory{
		Revision: 1003, RestoreID: 1000,
		StorageNodes: []protocol.Node{{Name: "added", Address: server.Address}},
		Tables:       []protocol.Table{{Name: "labs"}},
	}
	lost, resumed = lost.SelectReaderFields(), resumed.SelectReaderFields()
	rpc.Handle(server.Router, protocol.GetEntries,
		func(context.Context, protocol.Peer, protocol.EntriesRequest) ([]protocol.ProvenEntry, error) {
			return nil, nil
		})
	rpc.Handle(server.Router, protocol.GetReaderDirectory,
		func(context.Context, protocol.Peer, protocol.ReaderDirectoryRequest) (protocol.Directory, error) {
			return resumed, nil
		})
	return alliance, lost, resumed
}

func TestCurrentDirectoryReplacesALostOneInTheStateFile(t *testing.T) {
	alliance, lost, resumed := startRestoredAlliance(t)
	client := newClient(alliance.Operator)
	client.installDirectory(lost)
	client.SaveState()

	tables, err := client.ListTables(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"labs"}, tables)
	client.SaveState()
	require.Equal(t, resumed, client.readStateFile().state.Directory)
}

func TestUnorderedAnswerStartsALookupAtTheLeader(t *testing.T) {
	alliance, lost, resumed := startRestoredAlliance(t)
	rpc.Handle(alliance.Coordinators[0].Router, protocol.GetDirectory,
		func(context.Context, protocol.Peer, protocol.DirectoryRequest) (protocol.Directory, error) {
			return resumed, nil
		})
	client := newClient(alliance.Operator)
	client.background.Go(func() { client.runLookups(t.Context()) })
	t.Cleanup(client.background.Wait)
	client.installDirectory(lost)
	require.Eventually(t, func() bool {
		client.installDirectory(resumed)
		return client.getDirectory().Revision == resumed.Revision
	}, time.Minute, time.Millisecond)
	require.Equal(t, &resumed, client.getDirectory())
}

func TestVersionListsItsTablesDespiteALostDirectory(t *testing.T) {
	alliance, lost, _ := startRestoredAlliance(t)
	withoutRestoreID := protocol.Directory{Revision: lost.Revision, StorageNodes: lost.StorageNodes}
	for _, saved := range []protocol.Directory{lost, withoutRestoreID} {
		client := newClient(alliance.Operator)
		client.installDirectory(saved)
		tables, err := (&Version{Number: 1, client: client}).ListTables(t.Context())
		require.NoError(t, err)
		require.Contains(t, tables, "labs")
		require.Equal(t, lost.StorageNodes, client.getDirectory().StorageNodes, "no leader confirmed the answer")
	}
}

func TestStaleLeaderDoesNotLowerTheRevisionOfAReader(t *testing.T) {
	alliance, unresumed, earlier := startRestoredAlliance(t)
	resumed := protocol.Directory{Revision: 2002, RestoreID: 2000}
	for name, testCase := range map[string]struct {
		held, answer    protocol.Directory
		requestRevision uint64
	}{
		"after resume":   {resumed, earlier, resumed.Revision},
		"never restored": {unresumed, protocol.Directory{Revision: 5}, unresumed.Revision},
		"delayed answer": {unresumed, earlier, earlier.Revision},
		"no restore ID":  {protocol.Directory{Revision: 2002}, earlier, 2002},
	} {
		client := newClient(alliance.Operator)
		client.installDirectory(testCase.held)
		client.installCurrentDirectory(testCase.answer, testCase.requestRevision)
		require.Equal(t, testCase.held, client.saved.Directory, name)
	}
}
