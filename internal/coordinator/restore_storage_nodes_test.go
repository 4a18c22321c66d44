package coordinator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// startWithArchives returns an exchange of one coordinator, and the function that stops each storage node.
func startWithArchives(t *testing.T, storageCount int) (e *exchange, stopFunctions []func()) {
	return startCoordinatorsWithArchives(t, 1, storageCount)
}

func startCoordinatorsWithArchives(
	t *testing.T, coordinatorCount, storageCount int,
) (e *exchange, stopFunctions []func()) {
	cluster := coordinatortest.StartWithoutStorage(t, coordinatorCount, storageCount)
	e = &exchange{Cluster: cluster, t: t, auditor: cluster.JoinMember("auditor", protocol.RoleAuditor)}
	for index := range storageCount {
		stopFunctions = append(stopFunctions, e.runStorageNodeAt(index))
	}
	client := e.OpenClient(e.Coordinators[0].Name)
	for _, node := range e.StorageNodes {
		require.Eventually(t, func() bool {
			status, err := rpc.Call(t.Context(), client, node.Address, protocol.GetStorageStatus, protocol.Empty{})
			return err == nil && status.IsFullyRedundant
		}, time.Minute, 10*time.Millisecond)
	}
	return e, stopFunctions
}

// getArchiveEnd returns the zero value if the storage node at index does not answer.
func (e *exchange) getArchiveEnd(index int) protocol.ArchivePosition {
	client := e.OpenClient(e.Coordinators[0].Name)
	address := e.StorageNodes[index].Address
	end, _ := rpc.Call(e.t.Context(), client, address, protocol.GetArchivePosition, protocol.Empty{})
	return end
}

func (e *exchange) removeStorageNode(index int) {
	change := protocol.StorageChange{Remove: []string{e.StorageNodes[index].Name}}
	coordinatortest.Call(e.t, e.OperatorClient, protocol.ChangeStorageNodes, change)
}

func (e *exchange) resumeUnderSamePoolID() (changes string) {
	response := coordinatortest.Call(e.t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.Empty(e.t, response.NewPoolKey)
	return fmt.Sprint(response.Changes)
}

func (e *exchange) requireNewPoolID() {
	require.Equal(
		e.t,
		protocol.CodeConflict,
		getRefusal(e.t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{}),
	)
	request := protocol.ResumeRequest{AllowsNewPoolID: true}
	require.NotEmpty(e.t, coordinatortest.Call(e.t, e.OperatorClient, protocol.Resume, request).NewPoolKey)
}

func TestRestoreReplaysTheArchiveOfADrainingNode(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	stopValidators := e.StartValidators(e.sites, nil)
	e.publishRelease(e.sites[0], "undrained") // It has no shards, so it blocks the migration.
	stopValidators()
	coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, protocol.StorageChange{
		Add: []protocol.Node{{Name: "silent", Address: "127.0.0.1:1"}}, Remove: []string{e.StorageNodes[0].Name},
	})
	backup := e.downloadBackup()
	e.JoinMember("later", protocol.RoleReader)
	e.waitForArchive()
	expected := e.GetDirectory().Members
	e.loseAndRestore(backup)
	e.requireNewPoolID()
	require.Equal(t, expected, e.GetDirectory().Members)
}

func TestNeedForANewPoolIDOutlastsARestart(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 1)
	backup := e.downloadBackup()
	stopFunctions[0]()
	require.NoError(t, os.RemoveAll(e.getDataDirectory(e.StorageNodes[0].Name)))
	e.loseAndRestore(backup)
	e.runStorageNode()
	coordinatortest.Call(t, e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{AllowsNewPoolID: true})
	e.StopCoordinator(0)
	e.RestartCoordinator(0)
	e.requireNewPoolID()
}

func TestRemovalDuringARestoreOutlastsTheReplayOfAnArchive(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	backup := e.downloadBackup()
	stopFunctions[2]()
	previous := e.getArchiveEnd(0)
	e.JoinMember("later", protocol.RoleReader)
	require.Eventually(t, func() bool { return e.getArchiveEnd(0) != previous }, time.Minute, 10*time.Millisecond)
	stopFunctions[0]()
	stopFunctions[1]()
	e.loseAndRestore(backup)
	e.removeStorageNode(2)
	e.StopCoordinator(0)
	e.RestartCoordinator(0)
	e.runStorageNodeAt(0)
	e.runStorageNodeAt(1)
	require.Contains(t, e.resumeUnderSamePoolID(), e.StorageNodes[2].Name)
	require.Equal(t, e.StorageNodes[:2], e.GetDirectory().GetTargetNodes())
}

func TestRestoreFromAMinorityOfTheArchivesRequiresANewPoolID(t *testing.T) {
	for name, isRemoved := range map[string]bool{"removed nodes": true, "empty disks": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, stopFunctions := startWithArchives(t, 3)
			backup := e.downloadBackup()
			stopFunctions[0]()
			e.JoinMember("later", protocol.RoleReader)
			stopFunctions[1]()
			stopFunctions[2]()
			e.loseAndRestore(backup)
			for _, index := range []int{1, 2} {
				if isRemoved {
					e.removeStorageNode(index)
				} else {
					require.NoError(t, os.RemoveAll(e.getDataDirectory(e.StorageNodes[index].Name)))
					e.runStorageNodeAt(index)
				}
			}
			e.runStorageNode()
			e.requireNewPoolID()
		})
	}
}

func TestRestoreWithoutArchivesRepeatsTheRemovalOfAStorageNode(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	backup := e.downloadBackup()
	stopFunctions[2]()
	e.removeStorageNode(2)
	// An unknown caller makes the node refresh its directory.
	e.auditor = e.JoinMember("later", protocol.RoleAuditor)
	e.getStorageCheckpoint(0)
	for index, node := range e.StorageNodes {
		stopFunctions[index]()
		require.NoError(t, os.RemoveAll(filepath.Join(e.getDataDirectory(node.Name), "archive")))
	}
	e.loseAndRestore(backup)
	e.runStorageNodeAt(0)
	e.runStorageNodeAt(1)
	e.runEmptyStorageNode(2)
	require.Contains(t, e.resumeUnderSamePoolID(), "removed "+e.StorageNodes[2].Name)
	require.Equal(t, e.StorageNodes[:2], e.GetDirectory().GetTargetNodes())
}

func TestRestoreWithoutArchivesDoesNotReopenARedeemedInvitation(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.InviteMember("expelled", protocol.RoleReader)
	e.InviteMember("unredeemed", protocol.RoleReader)
	backup := e.downloadBackup()
	stolen := e.JoinMember("expelled", protocol.RoleReader)
	e.setSuspension("expelled", true)
	e.copyToStorageNode(0)

	changes := e.restoreWithoutArchives(backup)
	list := coordinatortest.Call(t, e.OperatorClient, protocol.ListMembers, protocol.Empty{})
	require.Len(t, list.Invitations, 1)
	require.Equal(t, "unredeemed", list.Invitations[0].Name)
	require.Contains(t, changes, "expelled")
	require.NoError(t, os.RemoveAll(e.GetProfileDirectory("expelled")))
	rejoined := e.JoinMember("expelled", protocol.RoleReader)
	require.Empty(t, getRefusal(t, rejoined, protocol.GetLatest, protocol.LatestRequest{}))
	require.Equal(t, protocol.CodeForbidden, getRefusal(t, stolen, protocol.GetLatest, protocol.LatestRequest{}))
}
