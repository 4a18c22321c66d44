package coordinator_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// waitForCatchUp returns once the answering storage nodes have the directory and the archive of the restore.
func (e *exchange) waitForCatchUp() {
	require.Eventually(e.t, func() bool {
		return !coordinatortest.Call(e.t, e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{}).HasMore
	}, time.Minute, 10*time.Millisecond)
}

// restoreWithoutNewestArchive removes the last of three storage nodes, which alone has archived runCommands,
// during a restore. It returns a second copy of the backup.
func (e *exchange) restoreWithoutNewestArchive(stopFunctions []func(), runCommands func()) io.Reader {
	backup, secondBackup := e.downloadBackup(), e.downloadBackup()
	stopFunctions[0]()
	stopFunctions[1]()
	runCommands()
	stopFunctions[2]()
	e.loseAndRestore(backup)
	e.runStorageNodeAt(0)
	e.runStorageNodeAt(1)
	e.removeStorageNode(2)
	e.waitForCatchUp()
	return secondBackup
}

// replaceKey returns a client with the new key of peer.
func (e *exchange) replaceKey(peer protocol.Peer) *rpc.Client {
	invitation := e.OperatorClient.Identity.NewInvitation(peer, e.OperatorClient.GetCoordinators())
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	coordinatortest.Call(e.t, e.OperatorClient, protocol.ReplaceKey, invitation.NewRequest(ledgertest.SiteCap))
	directory := e.t.TempDir()
	require.NoError(e.t, rpc.JoinAlliance(e.t.Context(), directory, invitation, nil))
	client, err := rpc.OpenClient(directory)
	require.NoError(e.t, err)
	e.t.Cleanup(client.Close)
	return client
}

func (e *exchange) getMember(name string) (found protocol.Member) {
	for _, member := range e.GetDirectory().Members {
		if member.Name == name {
			found = member
		}
	}
	return found
}

func TestNewLeaderOfARestoreKeepsAnArchiveThatReturnedBeforeResume(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startCoordinatorsWithArchives(t, 3, 3)
	e.restoreWithoutNewestArchive(stopFunctions, func() { e.JoinMember("later", protocol.RoleReader) })
	e.RestartCoordinator(1)
	e.RestartCoordinator(2)
	require.Eventually(t, func() bool {
		return len(coordinatortest.Call(t, e.OperatorClient, protocol.GetCoordinators, protocol.Empty{}).Learners) == 0
	}, time.Minute, 10*time.Millisecond)
	e.StopCoordinator(0)
	restoredEpoch := e.getArchiveEnd(0).Epoch
	e.runStorageNodeAt(2)
	require.Eventually(t, func() bool {
		for _, node := range e.Coordinators[1:] {
			_, err := rpc.Call(t.Context(), e.OperatorClient, node.Address, protocol.GetStatus, protocol.Empty{})
			if err != nil && strings.Contains(err.Error(), "holds committed changes") {
				return true
			}
		}
		return e.getArchiveEnd(2).Epoch == restoredEpoch
	}, time.Minute, 10*time.Millisecond)

	e.loseAndRestore(nil)
	e.resumeUnderSamePoolID()
	require.Contains(t, e.listMemberNames(), "later")
}

func TestWaivedArchiveThatReturnsBeforeResumeIsReplaced(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	backup := e.downloadBackup()
	stopFunctions[0]()
	stopFunctions[1]()
	e.JoinMember("lost", protocol.RoleReader)
	stopFunctions[2]()
	e.loseAndRestore(backup)
	e.runStorageNodeAt(0)
	e.runStorageNodeAt(1)
	require.Eventually(t, func() bool {
		return len(coordinatortest.Call(t, e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{}).Problems) == 1
	}, time.Minute, 10*time.Millisecond)
	coordinatortest.Call(t, e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{AllowsNewPoolID: true})
	e.StopCoordinator(0)
	e.RestartCoordinator(0)
	e.runStorageNodeAt(2)
	e.waitForCatchUp()
	response := coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.Contains(t, strings.Join(response.Changes, "\n"), "did not replay the archive of storage node")
}

func TestRepeatedRestoreRepeatsOnlyTheDecisionsMadeDuringTheFirst(t *testing.T) {
	for name, usesOwnDisk := range map[string]bool{"own disk": true, "backup": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, stopFunctions := startWithArchives(t, 3)
			e.JoinMember("lifted", protocol.RoleReader)
			e.JoinMember("suspended", protocol.RoleReader)
			rekeyed := e.JoinMember("rekeyed", protocol.RoleReader).Identity.Peer
			e.setSuspension("lifted", true)
			e.replaceKey(rekeyed)
			added := protocol.Node{Name: "added", Address: "127.0.0.1:1"}
			var expected protocol.Member
			backup := e.restoreWithoutNewestArchive(stopFunctions, func() {
				e.setSuspension("lifted", false)
				e.replaceKey(rekeyed)
				expected = e.getMember(rekeyed.Name)
				change := protocol.StorageChange{Add: []protocol.Node{added}}
				coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, change)
			})
			e.setSuspension("suspended", true)
			e.waitForCatchUp()
			e.runStorageNodeAt(2)
			e.waitForLossReport()

			if usesOwnDisk {
				backup = nil
			}
			e.loseAndRestore(backup)
			coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{AllowsNewPoolID: true})
			require.False(t, e.getMember("lifted").IsSuspended)
			require.True(t, e.getMember("suspended").IsSuspended)
			require.Equal(t, expected, e.getMember(rekeyed.Name))
			require.Contains(t, e.GetDirectory().GetTargetNodes(), added)
		})
	}
}

func TestRepeatedRestoreKeepsItsReportAndTheRemovalOfACoordinator(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startCoordinatorsWithArchives(t, 3, 3)
	e.restoreWithoutNewestArchive(stopFunctions, func() { e.JoinMember("later", protocol.RoleReader) })
	coordinatortest.Call(t, e.OperatorClient, protocol.RemoveCoordinator, e.Coordinators[2])
	e.runStorageNodeAt(2)
	e.waitForLossReport()
	e.loseAndRestore(nil)
	e.waitForCatchUp()
	e.StopCoordinator(0)
	e.RestartCoordinator(0)
	require.Contains(t, e.resumeUnderSamePoolID(), "repeat the operator commands")
	require.Equal(t, e.Coordinators[:2], e.GetDirectory().Coordinators)
}

func TestReportOfAnUnreplayedArchiveOutlastsARestart(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	e.restoreWithoutNewestArchive(stopFunctions, func() {})
	e.StopCoordinator(0)
	e.RestartCoordinator(0)
	require.Contains(t, e.resumeUnderSamePoolID(), "did not replay the archive of "+e.StorageNodes[2].Name)
}

// callAsRevokedOperator returns the error of a key that was revoked after the backup, before any archive answers.
// changeFounder runs before the backup, when e.OperatorClient is a second operator's.
func callAsRevokedOperator(t *testing.T, changeFounder func(e *exchange)) error {
	e, stopFunctions := startWithArchives(t, 1)
	revoked := e.JoinMember("revoked", protocol.RoleOperator)
	e.OperatorClient = e.JoinMember("deputy", protocol.RoleOperator)
	changeFounder(e)
	backup := e.downloadBackup()
	coordinatortest.Call(t, e.OperatorClient, protocol.ReplaceKey, protocol.InviteRequest{
		Peer: revoked.Identity.Peer, TokenDigest: ledgertest.MakeDigest("new key"),
	})
	stopFunctions[0]()
	e.loseAndRestore(backup)
	e.waitForSilentNodes()
	_, err := rpc.Call(t.Context(), revoked, e.Coordinators[0].Address, protocol.CatchUp, protocol.CatchUpRequest{})
	return err
}

func TestFounderWithAReplacedKeyLeavesNoRestoreToARevokedOperator(t *testing.T) {
	t.Parallel()
	err := callAsRevokedOperator(t, func(e *exchange) {
		e.OperatorClient = e.replaceKey(protocol.Peer{Name: pki.OperatorName, Role: protocol.RoleOperator})
	})
	require.ErrorContains(t, err, "founding operator")
}

func TestSuspendedFounderLeavesNoRestoreToARevokedOperator(t *testing.T) {
	t.Parallel()
	err := callAsRevokedOperator(t, func(e *exchange) { e.setSuspension(e.Operator, true) })
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}

func TestAddedNodeThatNeverStartedCostsNoPoolID(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	addition := protocol.StorageChange{Add: []protocol.Node{{Name: "added", Address: "127.0.0.1:1"}}}
	coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, addition)
	stopFunctions[2]()
	e.loseAndRestore(e.downloadBackup())
	e.removeStorageNode(2)
	removal := protocol.StorageChange{Remove: []string{"added"}}
	coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, removal)
	request := protocol.ResumeRequest{AllowsNewPoolID: true}
	response := coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, response.NewPoolKey) })
}

// repeatRestore restores again, after the node that restoreWithoutNewestArchive removed has returned.
func (e *exchange) repeatRestore(backup io.Reader) {
	e.waitForCatchUp()
	e.runStorageNodeAt(2)
	e.waitForLossReport()
	e.loseAndRestore(backup)
}

func TestRepeatedRestoreKeepsASuspensionThatTheBackupAlsoHad(t *testing.T) {
	for name, usesOwnDisk := range map[string]bool{"own disk": true, "backup": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, stopFunctions := startWithArchives(t, 3)
			setSuspensions := func(isSuspended bool, names ...string) {
				for _, name := range names {
					e.setSuspension(name, isSuspended)
				}
			}
			names := []string{"repeated", "reimposed", "lifted", "inherited"}
			for _, name := range names {
				e.JoinMember(name, protocol.RoleReader)
			}
			setSuspensions(true, names...)
			backup := e.restoreWithoutNewestArchive(stopFunctions, func() { setSuspensions(false, names...) })
			setSuspensions(true, "repeated", "lifted")
			setSuspensions(false, "reimposed", "lifted")
			setSuspensions(true, "reimposed")
			if usesOwnDisk {
				backup = nil
			}
			e.repeatRestore(backup)
			e.resumeUnderSamePoolID()
			for name, expected := range map[string]bool{
				"repeated": true, "reimposed": true, "lifted": false, "inherited": false,
			} {
				require.Equal(t, expected, e.getMember(name).IsSuspended, name)
			}
		})
	}
}

func TestRepeatedRestoreKeepsTheLimitsThatWereSetDuringTheFirst(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	setCap := func(site string, microEpsilon int64) {
		limits := protocol.Limits{Site: site, Cap: budget.Budget{MicroEpsilon: microEpsilon}}
		coordinatortest.Call(t, e.OperatorClient, protocol.SetLimits, limits)
	}
	initial := ledgertest.SiteCap.MicroEpsilon
	expectedCaps := map[string]int64{"repeated": initial, "lowered": initial / 2, "inherited": 2 * initial}
	for site := range expectedCaps {
		e.JoinMember(site, protocol.RoleSite)
	}
	e.restoreWithoutNewestArchive(stopFunctions, func() {
		for site := range expectedCaps {
			limits := protocol.Limits{Site: site, Cap: budget.Budget{MicroEpsilon: 2 * initial}, QuotaBytes: 1234}
			coordinatortest.Call(t, e.OperatorClient, protocol.SetLimits, limits)
		}
	})
	setCap("repeated", initial)
	setCap("lowered", initial/4)
	setCap("lowered", initial/2)
	e.repeatRestore(nil)
	e.resumeUnderSamePoolID()
	for site, expected := range expectedCaps {
		limits := coordinatortest.Call(t, e.OperatorClient, protocol.SetLimits, protocol.Limits{Site: site})
		require.Equal(t, expected, limits.Cap.MicroEpsilon, site)
		require.EqualValues(t, 1234, limits.QuotaBytes, site)
	}
}

func TestRepeatedRestoreKeepsTheRemovalOfANodeThatTheBackupLacked(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	added := protocol.Node{Name: "added", Address: "127.0.0.1:1"}
	e.restoreWithoutNewestArchive(stopFunctions, func() {
		change := protocol.StorageChange{Add: []protocol.Node{added}}
		coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, change)
	})
	removal := protocol.StorageChange{Remove: []string{added.Name}}
	coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, removal)
	e.repeatRestore(nil)
	coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{AllowsNewPoolID: true})
	require.Equal(t, e.StorageNodes[:2], e.GetDirectory().GetTargetNodes())
}
