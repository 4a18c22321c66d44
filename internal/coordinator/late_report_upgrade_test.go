package coordinator_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/recovery/late-report-counts-a-lost-archive.md.

// restoreAsRelease050 returns once the third storage node, whose disk is empty, has copied the restored ledger.
func (e *exchange) restoreAsRelease050(backup io.Reader) {
	e.runEmptyStorageNode(2)
	e.wipeCoordinators()
	directory := e.GetProfileDirectory(e.Coordinators[0].Name)
	require.NoError(e.t, coordinator.RestoreWithoutOutcome(e.t.Context(), directory, backup))
	e.RestartCoordinator(0)
	e.waitForCatchUp()
	e.waitForCopiedArchive(2)
}

func TestRestoreThatRelease050ReplayedDoesNotCountAnEmptyDisk(t *testing.T) {
	t.Parallel()
	e, backup := loseThirdArchiveAfterReplacement(t)
	e.restoreAsRelease050(backup)
	e.runUnlistedStorageNode("replacement")
	require.Eventually(t, e.Servers[0].HasReportedMemberships, time.Minute, 10*time.Millisecond)

	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.Error(t, err, "resume kept the pool ID without an acknowledged join")
	require.ErrorContains(t, err, "storage node replacement: it was added after the restored state")
	e.requireNewPoolID()
}

// nodeReport holds the answers of an unlisted storage node, whose directory is unsigned.
type nodeReport struct {
	directory  protocol.Directory
	archiveEnd protocol.ArchivePosition
}

// pollAsUnlistedNode serves the report of a node that was added after the restored state, as changed by modify.
// It returns once the coordinator has refused that node's poll.
func (e *exchange) pollAsUnlistedNode(modify func(*nodeReport)) {
	node, restored := e.createUnlistedProfile("unlisted"), e.GetDirectory()
	report := nodeReport{
		directory: protocol.Directory{
			Revision:     restored.Revision + 1,
			StorageNodes: []protocol.Node{node},
			StorageEpoch: restored.StorageEpoch + 1,
		},
		archiveEnd: protocol.ArchivePosition{Term: 1, Index: 1},
	}
	modify(&report)
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.GetNodeDirectory,
		func(context.Context, protocol.Peer, protocol.DirectoryRequest) (protocol.Directory, error) {
			return report.directory, nil
		})
	rpc.Handle(router, protocol.GetArchivePosition,
		func(context.Context, protocol.Peer, protocol.Empty) (protocol.ArchivePosition, error) {
			return report.archiveEnd, nil
		})
	client := e.OpenClient(node.Name)
	listener, err := net.Listen("tcp", node.Address)
	require.NoError(e.t, err)
	serveError := make(chan error, 1)
	go func() { serveError <- rpc.Serve(e.t.Context(), listener, client.Identity.NewServerTLSConfig(), router) }()
	e.t.Cleanup(func() { require.NoError(e.t, <-serveError) })

	poll := protocol.ArchiveRequest{Address: node.Address, Archive: report.archiveEnd}
	_, err = rpc.Call(e.t.Context(), client, e.Coordinators[0].Address, protocol.PollArchive, poll)
	require.Error(e.t, err)
}

func TestUpgradeDuringARestoreKeepsThePoolID(t *testing.T) {
	t.Parallel()
	for name, modify := range map[string]func(*nodeReport){
		"removed node":         func(report *nodeReport) { report.directory.StorageEpoch -= 2 },
		"draining node":        func(report *nodeReport) { report.directory.NextStorageNodes = []protocol.Node{{}} },
		"node without archive": func(report *nodeReport) { report.archiveEnd = protocol.ArchivePosition{} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, stopFunctions := startWithArchives(t, 3)
			for _, stop := range stopFunctions {
				stop() // No archive may be newer than the backup.
			}
			backup := e.downloadBackup()
			e.stopAllCoordinators()
			e.runStorageNodeAt(0)
			e.runStorageNodeAt(1)
			e.restoreAsRelease050(backup)
			e.pollAsUnlistedNode(modify)
			e.resumeUnderSamePoolID()
		})
	}
}

func TestUnsignedDirectoryOfALaterNodeCostsThePoolIDBelowClusterVersion4(t *testing.T) {
	t.Parallel()
	e := &exchange{Cluster: coordinatortest.StartAtVersion(t, protocol.ClusterVersion3, 3, 1), t: t}
	backup := e.downloadBackup()
	for _, server := range e.Servers {
		require.Eventually(t, server.HasRecoveredUnderLeader, time.Minute, 10*time.Millisecond)
	}
	e.StopCoordinator(2) // A silent coordinator prevents the upgrade.
	e.runStorageNode()
	e.waitForCopiedArchive(0)
	e.loseAndRestore(backup)
	e.waitForCatchUp()
	e.pollAsUnlistedNode(func(*nodeReport) {})

	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.ErrorContains(t, err, "storage node unlisted: it was added after the restored state")
}

func TestUnsignedDirectoryCannotChangeThePoolIDFromClusterVersion4(t *testing.T) {
	t.Parallel()
	e, _ := startWithArchives(t, 3)
	e.loseAndRestore(nil)
	e.waitForCatchUp()
	e.pollAsUnlistedNode(func(*nodeReport) {})
	e.resumeUnderSamePoolID()
}
