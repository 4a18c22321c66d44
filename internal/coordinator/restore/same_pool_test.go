package restore_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/rpc"
)

var forceQuorum = restore.Options{ForcesQuorum: true}

func TestLossOfMostCoordinatorHostsLosesNothing(t *testing.T) {
	for _, disk := range []string{"intact", "old", "empty", "empty with an old backup"} {
		t.Run(disk, func(t *testing.T) {
			e, options := startExchange(t, 3, 3), forceQuorum
			backupPath := e.SaveBackup()
			e.StopCoordinator(0)
			rollBack := e.SaveDisk(e.Coordinators[0].Name)
			e.RestartCoordinator(0)
			h := e.makeHistory()
			e.stopCoordinators()
			switch disk {
			case "old":
				rollBack()
			case "empty with an old backup":
				options = restore.Options{BackupPath: backupPath}
				fallthrough
			case "empty":
				e.EraseDisk(e.Coordinators[0].Name)
			}
			_, err := e.TryRestore(restore.Options{})
			require.ErrorContains(t, err, "coordinator-2,coordinator-3 do not answer")
			require.Equal(t, protocol.ListNames(e.Coordinators[1:]), e.Restore(options).SilentCoordinators)
			e.requireHistory(h)

			// The group grows again, and the archives follow it, so that a second loss is survived too.
			e.EraseDisk(e.Coordinators[1].Name)
			e.RestartCoordinator(1)
			coordinatortest.Call(t, e.OperatorClient, protocol.RemoveCoordinator, e.Coordinators[2])
			e.waitForVoters()
			e.EraseCoordinators()
			e.Restore(forceQuorum)
			e.requireHistory(h)
			e.requireVerdict(h)
			_, err = rpc.CallLeader(t.Context(), e.OperatorClient, protocol.AddCoordinator, e.Coordinators[2])
			require.Equal(t, protocol.CodeConflict, protocol.GetCode(err), "a removed name stays removed")
		})
	}
}

func TestCoordinatorsThatReturnAfterAForcedQuorumFollowIt(t *testing.T) {
	e := startExchange(t, 3, 3)
	e.stopCoordinators()
	e.Restore(forceQuorum)
	h := e.makeHistory()

	// The two are a majority of the voters in their own logs.
	e.StopCoordinator(0)
	e.RestartCoordinator(1)
	e.RestartCoordinator(2)
	for _, node := range e.Coordinators[1:] {
		e.WaitUntil(func(t *assert.CollectT) {
			require.Equal(t, e.probeNode(t, e.StorageNodes[0]).End.Term, e.probeNode(t, node).End.Term)
		})
	}
	e.RestartCoordinator(0)
	e.waitForVoters()
	e.requireHistory(h)
}

func TestLossOfMostStorageHostsLosesNothing(t *testing.T) {
	e := startExchange(t, 3, 3)
	// Only the other coordinators and the destroyed nodes hold the history.
	e.StopCoordinator(0)
	e.Storage[0].Stop()
	h := e.makeHistory()
	e.Storage[1].Stop()
	e.Storage[2].Stop()
	e.stopCoordinators()
	e.Storage[0].Restart()
	e.RestartCoordinator(1)
	e.RestartCoordinator(2)

	report := e.Restore(restore.Options{RemovedNames: []string{"storage-2", "storage-3"}})
	require.Regexp(t, "the disk of coordinator-[23]", report.Source)
	e.waitForVoters()
	e.requireHistory(h)
	e.requireVerdict(h)
	require.Equal(t, e.StorageNodes[:1], e.GetDirectory().GetTargetNodes())
}

func TestRestoreFencesARunningGroup(t *testing.T) {
	e := startExchange(t, 5, 3)
	h := e.makeHistory()
	e.Storage[1].Stop()
	e.Storage[2].Stop()
	_, err := e.TryRestore(restore.Options{RemovedNames: []string{"storage-2", "storage-3"}})
	require.NoError(t, err)
	for _, node := range e.Coordinators[1:] {
		require.False(t, e.probeNode(t, node).HasLeader)
	}
	e.RestartCoordinator(0)
	e.requireHistory(h)
}

// Otherwise old coordinators could gather a majority that knows nothing of the restore.
func TestSilentStorageNodesKeepTheirVotes(t *testing.T) {
	e := startExchange(t, 1, 5)
	e.Storage[3].Stop()
	e.Storage[4].Stop()
	e.Restore(forceQuorum)
	e.JoinMember("first", protocol.RoleReader)
	e.Storage[2].Stop()
	e.WaitUntil(func(collector *assert.CollectT) {
		err := e.verifyPoolOnce()
		assert.Error(t, err)
		require.ErrorContains(collector, err, "storage-3,storage-4,storage-5")
	})
}

// Otherwise they could continue their own logs without what the restored coordinator acknowledges.
func TestCoordinatorsThatAnswerKeepTheirVotes(t *testing.T) {
	e := startExchange(t, 3, 3)
	e.Storage[1].Stop()
	e.Storage[2].Stop()
	_, err := e.TryRestore(restore.Options{ForcesQuorum: true, RemovedNames: []string{"storage-2", "storage-3"}})
	require.NoError(t, err)
	e.stopCoordinators()
	e.RestartCoordinator(0)
	isWritable := func() bool { return e.verifyPoolOnce() == nil }
	require.Never(t, isWritable, 3*time.Second, 20*time.Millisecond)
	e.RestartCoordinator(1)
	e.JoinMember("first", protocol.RoleReader)
}

func TestRestoreWaitsForNoNodeWithoutAVote(t *testing.T) {
	e := startExchange(t, 1, 1)
	h := e.makeHistory()
	// The releases have no shards, so the founding node keeps draining, and holds the only archive.
	change := protocol.StorageChange{Add: []protocol.Node{{Name: "unstarted", Address: "127.0.0.1:1"}}}
	coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, change)
	h.directory = e.GetDirectory()
	e.EraseCoordinators()
	require.Equal(t, "the archive of storage-1", e.Restore(forceQuorum).Source)
	e.requireHistory(h)
}

func TestRestartedStorageNodesNeedEveryVoterOrItsRemoval(t *testing.T) {
	e := startExchange(t, 3, 3)
	h := e.makeHistory()
	e.waitUntilCaughtUp(e.StorageNodes...)
	e.StopAll()
	e.Storage[0].Restart()
	e.Storage[1].Restart()
	_, err := e.TryRestore(forceQuorum)
	require.ErrorContains(t, err, "the storage nodes storage-3 do not answer")
	e.Restore(restore.Options{ForcesQuorum: true, RemovedNames: []string{"storage-3"}})
	e.requireHistory(h)
}

// Such a node may be verifying its archive, or run a release without epochs.
func TestNodeThatRunsWithoutAReportIsNotDestroyed(t *testing.T) {
	e := startExchange(t, 1, 3)
	tlsConfig := e.OpenClient("storage-3").Identity.NewServerTLSConfig()
	e.StartServer(func(ctx context.Context, listener net.Listener) error {
		return rpc.Serve(ctx, listener, tlsConfig, http.NotFoundHandler())
	}, e.TakeStorageListener(2))
	_, err := e.TryRestore(restore.Options{RemovedNames: []string{"storage-3"}})
	require.ErrorContains(t, err, "storage-3 runs, but does not report its log")
}

// startWithRetiredCertificate returns an exchange after a power cut, whose third storage node missed a retirement.
func startWithRetiredCertificate(t *testing.T) *exchange {
	e := startWithConfig(t, coordinatortest.Config{
		CoordinatorCount: 1, StorageCount: 3, StorageMode: coordinatortest.FullStorage,
	})
	e.Storage[2].Stop()
	require.NoError(t, enrollment.RotateKeys(t.Context(), e.OperatorClient))
	require.NoError(t, enrollment.RetireKeys(t.Context(), e.OperatorClient, true))
	for _, node := range e.StorageNodes[:2] {
		e.waitUntilRecovered(node)
	}
	e.StopAll()
	e.EraseCoordinators()
	for _, node := range e.Storage {
		node.Restart()
	}
	return e
}

func TestRestoreReissuesTheRetiredCertificateOfAStorageNode(t *testing.T) {
	e := startWithRetiredCertificate(t)
	require.Empty(t, e.Restore(forceQuorum).RemovedStorageNodes)
	e.waitUntilCaughtUp(e.StorageNodes...)
}

func TestNewPoolKeepsAStorageNodeWithARetiredCertificate(t *testing.T) {
	e := startWithRetiredCertificate(t)
	e.Storage[1].Stop()
	require.Equal(t, []string{"storage-2"}, e.RestoreAsNewPool(restore.Options{}).RemovedStorageNodes)
	e.waitUntilCaughtUp(e.StorageNodes[2])
}

func TestRestoreNamesANodeWhoseArchiveReadStalls(t *testing.T) {
	e := startExchange(t, 1, 1)
	report := e.probeNode(t, e.StorageNodes[0])
	e.EraseCoordinators()

	// A node with a stalled disk still answers a probe, from memory.
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.Promise,
		func(context.Context, protocol.Peer, protocol.PromiseRequest) (protocol.LogReport, error) {
			return report, nil
		})
	router.Handle(protocol.ArchiveRoute.Path, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		<-request.Context().Done()
	}))
	tlsConfig := e.OpenClient("storage-1").Identity.NewServerTLSConfig()
	e.StartServer(func(ctx context.Context, listener net.Listener) error {
		return rpc.Serve(ctx, listener, tlsConfig, router)
	}, e.TakeStorageListener(0))
	_, err := e.TryRestore(forceQuorum)
	require.ErrorContains(t, err, "read the archive of storage-1")
}

func TestRemovedNodesAreNoQuorum(t *testing.T) {
	t.Parallel()
	e := &exchange{&coordinatortest.Exchange{Cluster: coordinatortest.Start(t, 3, 3)}, t}
	e.waitUntilCaughtUp(append(e.StorageNodes, e.Coordinators[2])...)
	backupPath := e.SaveBackup()
	e.StopCoordinator(2)
	coordinatortest.Call(t, e.OperatorClient, protocol.RemoveCoordinator, e.Coordinators[2])
	for _, name := range []string{"storage-2", "storage-3"} {
		coordinatortest.Call(
			t,
			e.OperatorClient,
			protocol.ChangeStorageNodes,
			protocol.StorageChange{Remove: []string{name}},
		)
		e.WaitUntil(func(t *assert.CollectT) { require.False(t, e.GetDirectory().HasStorageNode(name)) })
	}
	e.JoinMember("late", protocol.RoleReader)
	e.StopCoordinator(0)
	e.StopCoordinator(1)
	_, err := coordinator.RestoreLedger(t.Context(), e.GetProfileDirectory("coordinator-3"), forceQuorum)
	require.ErrorContains(t, err, "coordinator-3 was removed")

	// The removed nodes are a majority in the backup, but their archives name the later voters.
	e.EraseCoordinators()
	e.Storage[0].Stop()
	_, err = e.TryRestore(restore.Options{BackupPath: backupPath})
	require.ErrorContains(t, err, "may lack acknowledged commands")
}

func writeChangedBackup(t *testing.T, path string, change func(content []byte) []byte) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	changedPath := filepath.Join(t.TempDir(), "changed.backup")
	require.NoError(t, os.WriteFile(changedPath, change(content), 0o600))
	return changedPath
}

func TestRefusedRestoreChangesNoNode(t *testing.T) {
	e := startExchange(t, 3, 3)
	backupPath, h := e.SaveBackup(), e.makeHistory()
	laterVersion := protocol.LatestClusterVersion + 1
	raiseVersion := func(compressed []byte) []byte {
		content, err := zstd.DecodeTo(nil, compressed)
		require.NoError(t, err)
		encode := func(version protocol.ClusterVersion) []byte { return append([]byte("FormatVersion"), byte(version)) }
		return zstd.EncodeTo(nil, bytes.Replace(content, encode(laterVersion-1), encode(laterVersion), 1))
	}
	truncate := func(content []byte) []byte { return content[:len(content)-1] }
	promise := e.probeNode(t, e.StorageNodes[0]).Promise
	for expected, options := range map[string]restore.Options{
		"storage-2 answers":                          {RemovedNames: []string{"storage-2"}},
		"the storage nodes are storage-1":            {RemovedNames: []string{"coordinator-9"}},
		"the backup belongs to":                      {BackupPath: coordinatortest.Start(t, 1, 1).SaveBackup()},
		"truncated or damaged":                       {BackupPath: writeChangedBackup(t, backupPath, truncate)},
		fmt.Sprint("cluster version ", laterVersion): {BackupPath: writeChangedBackup(t, backupPath, raiseVersion)},
	} {
		_, err := e.TryRestore(options)
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, promise, e.probeNode(t, e.StorageNodes[0]).Promise)
	e.RestartCoordinator(0)
	e.StopCoordinator(1)
	e.requireHistory(h)
}
