package coordinator_test

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/recovery/late-report-counts-a-lost-archive.md.

// loseThirdArchiveAfterReplacement commits the member "later" to the archives of the third storage node and of the
// first one's replacement, and stops those and the coordinator. The first two nodes then run with old archives.
func loseThirdArchiveAfterReplacement(t *testing.T) (e *exchange, backup io.Reader) {
	e, stopFunctions := startCoordinatorsWithArchives(t, 1, 3)
	oldMemberships := e.GetDirectory().GetStorageMemberships()
	stopFunctions[0]()
	stopFunctions[1]()
	backup = e.downloadBackup()

	listener, err := net.Listen("tcp", coordinatortest.DrawAddress())
	require.NoError(t, err)
	node := protocol.Node{Name: "replacement", Address: listener.Addr().String()}
	require.NoError(t, listener.Close())
	issuer, err := pki.LoadIssuer(e.GetProfileDirectory(e.Operator))
	require.NoError(t, err)
	profile := e.OperatorClient.Identity.Profile
	profile.Peer, profile.Address = protocol.Peer{Name: node.Name, Role: protocol.RoleStorage}, node.Address
	require.NoError(t, issuer.CreateProfile(e.GetProfileDirectory(node.Name), profile))
	coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, protocol.StorageChange{
		Add: []protocol.Node{node}, Remove: []string{e.StorageNodes[0].Name},
	})
	t.Run("replacement", func(t *testing.T) { // The subtest's cleanup stops the replacement.
		scoped := &exchange{Cluster: e.Cluster, t: t}
		scoped.runUnlistedStorageNode(node.Name)
		require.Eventually(t, func() bool { return len(e.GetDirectory().NextStorageNodes) == 0 },
			time.Minute, 10*time.Millisecond)
		e.JoinMember("later", protocol.RoleReader)
		scoped.waitForReplacementArchive()
	})

	e.stopAllCoordinators()
	stopFunctions[2]()
	e.saveProfileMemberships(0, oldMemberships)
	e.runStorageNodeAt(0)
	e.runStorageNodeAt(1)
	return e, backup
}

func TestEmptyDiskDoesNotCountTowardALateMembership(t *testing.T) {
	t.Parallel()
	e, backup := loseThirdArchiveAfterReplacement(t)
	e.runEmptyStorageNode(2)
	e.loseAndRestore(backup)
	e.waitForCatchUp()
	e.runUnlistedStorageNode("replacement")
	require.Eventually(t, e.Servers[0].HasReportedMemberships, time.Minute, 10*time.Millisecond)

	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.Error(t, err, "the pool ID was kept without the only archive that has the member \"later\"")
	require.ErrorContains(t, err, "repeat 'cirrus alliance restore'")
	e.loseAndRestore(nil)
	e.waitForCatchUp()
	e.resumeUnderSamePoolID()
	require.Contains(t, e.listMemberNames(), "later")
}

func TestRemovedNodeDoesNotCountTowardALateMembership(t *testing.T) {
	t.Parallel()
	e, backup := loseThirdArchiveAfterReplacement(t)
	e.loseAndRestore(backup)
	coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes,
		protocol.StorageChange{Remove: []string{e.StorageNodes[2].Name}})
	e.waitForCatchUp()
	e.stopAllCoordinators() // The next process must find the compared nodes in the ledger.
	e.RestartCoordinator(0)
	e.waitForCatchUp()
	e.runUnlistedStorageNode("replacement")
	require.Eventually(t, e.Servers[0].HasReportedMemberships, time.Minute, 10*time.Millisecond)

	address := e.Coordinators[0].Address
	_, err := rpc.Call(t.Context(), e.auditor, address, protocol.GetDirectory, protocol.DirectoryRequest{})
	require.ErrorContains(t, err, "a directory newer than the restored ledger")
}

func (e *exchange) waitForCopiedArchive(index int) {
	require.Eventually(e.t, func() bool { return !e.getArchiveEnd(index).IsZero() }, time.Minute, 10*time.Millisecond)
}

// repeatRestores maps a description to further restores, given the backup of the first.
var repeatRestores = map[string]func(e *exchange, backup []byte){
	"own disk": func(e *exchange, _ []byte) { e.loseAndRestore(nil) },
	"backup":   func(e *exchange, backup []byte) { e.loseAndRestore(bytes.NewReader(backup)) },
	"twice": func(e *exchange, _ []byte) {
		e.loseAndRestore(nil)
		e.waitForCatchUp()
		e.loseAndRestore(nil)
	},
}

// restoreWithEmptyThirdDisk returns the content of backup once the third storage node has copied the restored ledger.
func (e *exchange) restoreWithEmptyThirdDisk(backup io.Reader) []byte {
	content, err := io.ReadAll(backup)
	require.NoError(e.t, err)
	e.runEmptyStorageNode(2)
	e.loseAndRestore(bytes.NewReader(content))
	e.waitForCatchUp()
	e.waitForCopiedArchive(2)
	return content
}

func TestRepeatedRestoreDoesNotCountTheArchiveThatAnEmptyDiskCopied(t *testing.T) {
	t.Parallel()
	for name, repeatRestore := range repeatRestores {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, backup := loseThirdArchiveAfterReplacement(t)
			repeatRestore(e, e.restoreWithEmptyThirdDisk(backup))
			e.waitForCatchUp()
			e.runUnlistedStorageNode("replacement")
			require.Eventually(t, e.Servers[0].HasReportedMemberships, time.Minute, 10*time.Millisecond)

			_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
			require.Error(t, err, "resume kept the pool ID without an acknowledged join")
			require.ErrorContains(t, err, "repeat 'cirrus alliance restore'")
			e.loseAndRestore(nil)
			e.waitForCatchUp()
			e.resumeUnderSamePoolID()
			require.Contains(t, e.listMemberNames(), "later")
		})
	}
}

func TestRepeatedRestoreWithAnEmptyDiskKeepsThePoolID(t *testing.T) {
	t.Parallel()
	for name, repeatRestore := range repeatRestores {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, stopFunctions := startWithArchives(t, 3)
			backup := e.downloadBackup()
			e.JoinMember("later", protocol.RoleReader)
			memberships := e.GetDirectory().GetStorageMemberships()
			memberships.Revision++ // A directory can be ahead of every archive.
			e.stopAllCoordinators()
			e.saveProfileMemberships(0, memberships)
			stopFunctions[2]()
			content := e.restoreWithEmptyThirdDisk(backup)

			// The first restore has compared this node, so its loss hides no command.
			e.stopAllCoordinators()
			stopFunctions[1]()
			e.runEmptyStorageNode(1)
			repeatRestore(e, content)
			e.waitForCatchUp()
			e.resumeUnderSamePoolID()
			require.Contains(t, e.listMemberNames(), "later")
		})
	}
}

func TestRepeatedRestoreDoesNotCountTheArchiveThatAnAddedNodeCopied(t *testing.T) {
	t.Parallel()
	e, _ := startWithArchives(t, 1)
	node := e.createUnlistedProfile("replacement")
	lostMemberships := e.GetDirectory().GetStorageMemberships()
	lostMemberships.Revision++
	lostMemberships.NextStorageNodes = []protocol.Node{node}
	e.loseAndRestore(nil)
	e.waitForCatchUp()
	addition := protocol.StorageChange{Add: []protocol.Node{node}}
	coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, addition)
	e.runUnlistedStorageNode(node.Name)
	e.waitForReplacementArchive()

	e.stopAllCoordinators()
	e.saveProfileMemberships(0, lostMemberships)
	e.loseAndRestore(nil)
	e.waitForCatchUp()
	e.requireNewPoolID()
}

// restoreBeforeTwoReplacements commits the member "later" to the archives of the third storage node and of "lost",
// and restores an older backup with an empty third disk. Then "replacement" starts, with a newer archive that lacks
// that member. It returns the content of the backup.
func restoreBeforeTwoReplacements(t *testing.T) (*exchange, []byte) {
	e, stopFunctions := startWithArchives(t, 3)
	oldMemberships := e.GetDirectory().GetStorageMemberships()
	stopFunctions[0]()
	stopFunctions[1]()
	backup := e.downloadBackup()
	// The cleanup of t stops the new node.
	replaceNode := func(t *testing.T, index int, name string) {
		node := e.createUnlistedProfile(name)
		coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, protocol.StorageChange{
			Add: []protocol.Node{node}, Remove: []string{e.StorageNodes[index].Name},
		})
		(&exchange{Cluster: e.Cluster, t: t}).runUnlistedStorageNode(name)
		require.Eventually(t, func() bool { return len(e.GetDirectory().NextStorageNodes) == 0 },
			time.Minute, 10*time.Millisecond)
	}
	t.Run("first replacement", func(t *testing.T) {
		replaceNode(t, 0, "lost")
		t.Run("second replacement", func(t *testing.T) {
			replaceNode(t, 1, "replacement")
			e.waitForReplacementArchive()
		})
		e.JoinMember("later", protocol.RoleReader)
	})
	e.stopAllCoordinators()
	stopFunctions[2]()
	e.saveProfileMemberships(0, oldMemberships)
	e.runStorageNodeAt(0)
	e.runStorageNodeAt(1)
	content := e.restoreWithEmptyThirdDisk(backup)
	e.runUnlistedStorageNode("replacement")
	require.Eventually(t, e.Servers[0].HasReportedMemberships, time.Minute, 10*time.Millisecond)
	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.ErrorContains(t, err, "repeat 'cirrus alliance restore'")
	return e, content
}

// removeLostNode removes "lost" from a restore that waits for it.
func (e *exchange) removeLostNode() {
	e.waitForSilentNodes()
	removal := protocol.StorageChange{Remove: []string{"lost"}}
	coordinatortest.Call(e.t, e.OperatorClient, protocol.ChangeStorageNodes, removal)
	e.waitForCatchUp()
}

func TestCopiedArchiveDoesNotCountTowardTheMembershipOfANewerArchive(t *testing.T) {
	t.Parallel()
	for name, repeatRestore := range repeatRestores {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, backup := restoreBeforeTwoReplacements(t)
			repeatRestore(e, backup)
			e.removeLostNode()

			_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
			require.Error(t, err, "resume kept the pool ID without an acknowledged join")
			require.ErrorContains(t, err, "only a copy of an earlier restore")
			e.requireNewPoolID()
		})
	}
}

func TestCopiedArchiveKeepsThePoolIDOnceAMajorityAnswers(t *testing.T) {
	t.Parallel()
	e, _ := restoreBeforeTwoReplacements(t)
	e.loseAndRestore(nil)
	e.waitForSilentNodes()
	e.runUnlistedStorageNode("lost")
	require.Eventually(t, func() bool {
		status := coordinatortest.Call(t, e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{})
		return !status.HasMore && len(status.Problems) == 0
	}, time.Minute, 10*time.Millisecond)
	e.resumeUnderSamePoolID()
	require.Contains(t, e.listMemberNames(), "later")
}
