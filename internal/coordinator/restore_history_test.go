package coordinator_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func (e *exchange) getDataDirectory(name string) string {
	return filepath.Join(e.GetProfileDirectory(name), pki.DataDirectory)
}

// saveDisk copies the data of a stopped node, and returns the function that puts the copy back.
func (e *exchange) saveDisk(name string) (rollBack func()) {
	image := e.t.TempDir()
	require.NoError(e.t, os.CopyFS(image, os.DirFS(e.getDataDirectory(name))))
	return func() {
		require.NoError(e.t, os.RemoveAll(e.getDataDirectory(name)))
		require.NoError(e.t, os.CopyFS(e.getDataDirectory(name), os.DirFS(image)))
	}
}

func (e *exchange) waitForRefusal(message string) {
	require.Eventually(e.t, func() bool {
		_, err := rpc.Call(
			e.t.Context(),
			e.OperatorClient,
			e.Coordinators[0].Address,
			protocol.GetStatus,
			protocol.Empty{},
		)
		return err != nil && strings.Contains(err.Error(), message)
	}, time.Minute, 10*time.Millisecond)
}

// runUntilExit returns the error with which the coordinator at index stops by itself.
func (e *exchange) runUntilExit(index int) error {
	server, err := coordinator.Open(e.GetProfileDirectory(e.Coordinators[index].Name), nil)
	require.NoError(e.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(e.t, err)
	ctx, cancel := context.WithTimeout(e.t.Context(), time.Minute)
	defer cancel()
	return server.Run(ctx, listener)
}

// loseOneCommand leaves the only coordinator stopped, on a disk that lacks the last, archived command.
func (e *exchange) loseOneCommand() (lost protocol.Limits) {
	stopStorageNode := e.runStorageNode()
	e.StopCoordinator(0)
	rollBack := e.saveDisk(e.Coordinators[0].Name)
	e.RestartCoordinator(0)
	lost = protocol.Limits{Site: e.sites[0].Name, Cap: ledgertest.SiteCap.Add(ledgertest.SiteCap)}
	coordinatortest.Call(e.t, e.OperatorClient, protocol.SetLimits, lost)
	e.waitForArchive()
	stopStorageNode()
	e.StopCoordinator(0)
	rollBack()
	return lost
}

func TestOldDisksServeNothingBeforeTheStorageNodesAnswer(t *testing.T) {
	e := startExchange(t, 1, 7)
	lost := e.loseOneCommand()
	e.RestartCoordinator(0)
	const message = "until a majority of the storage nodes"
	e.waitForRefusal(message)
	address := e.Coordinators[0].Address
	_, err := rpc.Call(t.Context(), e.auditor, address, protocol.GetLatest, protocol.LatestRequest{})
	require.ErrorContains(t, err, message)
	_, err = rpc.Call(t.Context(), e.OperatorClient, address, protocol.SetLimits, lost)
	require.ErrorContains(t, err, message)
	e.runStorageNode()
	e.waitForLossReport()
}

func TestRestoreReplaysAnArchiveThatAForkHasOutgrown(t *testing.T) {
	e := startExchange(t, 1, 7)
	lost := e.loseOneCommand()
	for range 10 { // Each election raises the term and the index.
		e.RestartCoordinator(0)
		require.Eventually(t, func() bool {
			_, err := rpc.Call(
				t.Context(), e.OperatorClient, e.Coordinators[0].Address, protocol.GetCoordinators, protocol.Empty{},
			)
			return err == nil
		}, time.Minute, 10*time.Millisecond)
	}
	e.loseAndRestore(nil)
	e.loseAndRestore(nil) // A repeat must still know the fork.
	e.runStorageNode()
	require.Empty(t, coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{}).NewPoolKey)
	require.Equal(t, lost.Cap, e.listAccounts()[lost.Site].Cap)
}

func TestAbandonedRestoreDoesNotStopTheExchange(t *testing.T) {
	for name, order := range map[string][]int{"earlier": {2, 0}, "later": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			e := startExchange(t, 3, 7)
			e.runStorageNode()
			e.waitForArchive()
			e.wipeCoordinators()
			for _, index := range order {
				require.NoError(
					t,
					coordinator.RestoreLedger(t.Context(), e.GetProfileDirectory(e.Coordinators[index].Name), nil),
				)
			}
			e.RestartCoordinator(0)
			e.RestartCoordinator(1)
			coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})

			require.ErrorIs(t, e.runUntilExit(2), replication.ErrAbandoned)
			e.confirmCharges(e.sites[0])
			e.registerRelease(e.sites[0], "after")
			e.StopCoordinator(0)
			e.StopCoordinator(1)
			require.ErrorIs(t, e.runUntilExit(2), replication.ErrAbandoned, "it must not finish during a later outage")
		})
	}
}

func TestRestoreFromAProfileBeforeARotationSeesRunningCoordinators(t *testing.T) {
	e := startExchange(t, 3, 7)
	copyProfile(t, e.Cluster, e.Coordinators[0].Name, "rebuilt")
	rotateAndRetire(t, e.OperatorClient)
	backup := e.downloadBackup()
	e.StopCoordinator(0)
	require.ErrorContains(
		t,
		coordinator.RestoreLedger(t.Context(), e.GetProfileDirectory("rebuilt"), backup),
		"is running",
	)
}

func TestResumeWaitsForTheArchivesOfTheNewEpoch(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	e.waitForArchive()
	client := e.OpenClient(e.Coordinators[0].Name)
	getEpoch := func() uint64 {
		end, err := rpc.Call(
			t.Context(),
			client,
			e.StorageNodes[0].Address,
			protocol.GetArchivePosition,
			protocol.Empty{},
		)
		require.NoError(t, err)
		return end.Epoch
	}
	for range 3 {
		previousEpoch := getEpoch()
		e.loseAndRestore(nil)
		coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
		require.Greater(t, getEpoch(), previousEpoch)
	}
}

func TestRestoreReissuesTheRetiredCertificateOfAStorageNode(t *testing.T) {
	e := startExchange(t, 1, 7)
	stopStorageNode := e.runStorageNode()
	e.waitForArchive()
	stopStorageNode()
	rotateAndRetire(t, e.OperatorClient)
	e.loseAndRestore(nil)
	e.runStorageNode()
	require.Eventually(t, func() bool {
		return getRefusal(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{}) == ""
	}, time.Minute, 100*time.Millisecond)
}

func TestRestoreKeepsTheNamesOfRemovedCoordinators(t *testing.T) {
	for _, hasArchive := range []bool{true, false} {
		t.Run("", func(t *testing.T) {
			e := startExchange(t, 3, 7)
			stopStorageNode := e.runStorageNode()
			backup := e.downloadBackup()
			e.StopCoordinator(2)
			coordinatortest.Call(t, e.OperatorClient, protocol.RemoveCoordinator, e.Coordinators[2])
			e.waitForArchive()
			if !hasArchive {
				backup = e.downloadBackup()
				stopStorageNode()
				e.deleteArchive()
			}
			e.loseAndRestore(backup)
			if !hasArchive {
				e.runStorageNode()
			}
			coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
			require.Equal(
				t,
				protocol.CodeConflict,
				getRefusal(t, e.OperatorClient, protocol.AddCoordinator, e.Coordinators[2]),
			)
		})
	}
}

// A restore on a host that is cut off from the leader relies on this.
func TestStorageNodeReportsItsLeaderOnlyWhileThatServes(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	e.waitForArchive()
	client := e.OpenClient(e.Coordinators[0].Name)
	findLeader := func() string {
		leader, err := rpc.Call(
			t.Context(),
			client,
			e.StorageNodes[0].Address,
			protocol.FindArchiveLeader,
			protocol.Empty{},
		)
		require.NoError(t, err)
		return leader.Address
	}
	require.Eventually(
		t,
		func() bool { return findLeader() == e.Coordinators[0].Address },
		time.Minute,
		10*time.Millisecond,
	)
	e.StopCoordinator(0)
	require.Empty(t, findLeader())
}
