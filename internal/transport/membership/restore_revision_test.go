package membership

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// See journal/bugs/recovery/restore-on-another-host-lowers-directory-revision.md.
func TestTrackerFollowsALaterRestoreWithAnEarlierClock(t *testing.T) {
	tracker, served := startTracker(t)
	// ledger.BeginRestore derives both Revision and RestoreID from the clock of its host.
	const correctTimeMs, fastTimeMs = 1_000_000, 1_120_000
	unfinished, resumed := newDirectory(fastTimeMs+1, false), newDirectory(correctTimeMs+3, true)
	unfinished.RestoreID, unfinished.IsRestoring = fastTimeMs, true
	resumed.RestoreID = correctTimeMs
	for _, directory := range []*protocol.Directory{unfinished, resumed} {
		served.Store(directory)
		require.Eventually(t, func() bool { return tracker.Refresh(t.Context()) == nil }, time.Minute, time.Millisecond)
	}

	_, err := tracker.FindMember(t.Context(), reader)
	require.Error(t, err)
}

// newRestoredDirectories returns the directory of a lost restore whose clock was ahead, and that of the next
// restore, which suspends reader.
func newRestoredDirectories() (lost, resumed *protocol.Directory) {
	lost, resumed = newDirectory(2001, false), newDirectory(1003, true)
	lost.RestoreID, lost.IsRestoring = 2000, true
	resumed.RestoreID = 1000
	return lost, resumed
}

func TestDelayedAnswerOrCopyDoesNotReinstallALostRestore(t *testing.T) {
	tracker, _ := startTracker(t)
	lost, resumed := newRestoredDirectories()
	initial := tracker.GetSnapshot()
	require.False(t, tracker.installDirectory(lost, initial))
	require.True(t, tracker.installDirectory(resumed, initial))
	requestSnapshot := tracker.GetSnapshot()
	require.Same(t, lost, requestSnapshot.Directory)
	require.False(t, tracker.installDirectory(resumed, requestSnapshot))

	require.True(t, tracker.installDirectory(lost, requestSnapshot))
	require.NoError(t, tracker.installCopy(lost))
	require.Same(t, resumed, tracker.GetSnapshot().Directory)
}

func TestLeaderOfAReplacedLedgerDoesNotLowerTheRevision(t *testing.T) {
	unrestored, earlier := &protocol.Directory{Revision: 5}, &protocol.Directory{Revision: 1003, RestoreID: 1000}
	restoring := &protocol.Directory{Revision: 2001, RestoreID: 2000, IsRestoring: true}
	resumed := &protocol.Directory{Revision: 2002, RestoreID: 2000}
	for name, answers := range map[string][]*protocol.Directory{
		"never restored":  {restoring, unrestored},
		"followed before": {earlier, restoring, earlier},
		"after resume":    {resumed, earlier},
	} {
		t.Run(name, func(t *testing.T) {
			tracker, _ := startTracker(t)
			for _, directory := range answers {
				require.False(t, tracker.installDirectory(directory, tracker.GetSnapshot()))
			}
			require.Same(t, answers[len(answers)-2], tracker.GetSnapshot().Directory)
		})
	}
}

func TestUnchangedDirectoryOfTheLeaderReplacesTheCopyOfALostRestore(t *testing.T) {
	t.Parallel()
	t.Run("unordered copy", func(t *testing.T) { checkLeaderReplacesLostCopy(t, false) })
	t.Run("installed copy", func(t *testing.T) { checkLeaderReplacesLostCopy(t, true) })
}

// With isInstalled, the peer first sends a copy without a RestoreID, as release 0.5.0 does. Revisions order
// that copy with any other, so the lost directory becomes the snapshot.
func checkLeaderReplacesLostCopy(t *testing.T, isInstalled bool) {
	t.Parallel()
	alliance := rpctest.StartAlliance(t, 2)
	lost, resumed := newRestoredDirectories()
	resumed.StorageNodes = []protocol.Node{{Name: "storage-2", Address: alliance.StorageNodes[1].Address}}
	client, err := rpc.OpenClient(filepath.Join(alliance.Operator.Identity.Directory, "..", "storage-1"))
	require.NoError(t, err)
	t.Cleanup(client.Close)
	tracker := NewTracker(client, filepath.Join(t.TempDir(), "directory"))
	if isInstalled {
		// Only a restarted tracker accepts a copy without a RestoreID.
		require.NoError(t, tracker.saveSnapshot(newSnapshot(resumed, nil)))
		tracker = NewTracker(client, tracker.path)
	}
	rpc.Handle(alliance.StorageNodes[1].Router, protocol.CopyDirectory,
		func(_ context.Context, _ protocol.Peer, request protocol.DirectoryRequest) (protocol.Directory, error) {
			if isInstalled && request.KnownRevision == resumed.Revision {
				return protocol.Directory{Revision: lost.Revision - 1, StorageNodes: resumed.StorageNodes}, nil
			}
			return *lost, nil
		})
	var wasCopied atomic.Bool
	rpc.Handle(alliance.Coordinators[0].Router, protocol.GetDirectory,
		func(_ context.Context, _ protocol.Peer, request protocol.DirectoryRequest) (protocol.Directory, error) {
			snapshot := tracker.GetSnapshot()
			hasCopy := len(snapshot.unorderedCopies) > 0
			if isInstalled {
				hasCopy = snapshot.RestoreID == lost.RestoreID
			}
			if hasCopy {
				wasCopied.Store(true)
			}
			if request.KnownRevision == resumed.Revision {
				return protocol.Directory{}, protocol.NewError(protocol.CodeInvalid, "scripted failure")
			}
			return *resumed, nil
		})
	ctx, cancel := context.WithCancel(t.Context())
	var follower sync.WaitGroup
	defer follower.Wait()
	defer cancel()
	follower.Go(func() { tracker.Run(ctx) })
	require.Eventually(t, func() bool {
		return wasCopied.Load() && tracker.GetSnapshot().RestoreID == resumed.RestoreID &&
			len(tracker.GetSnapshot().unorderedCopies) == 0
	}, time.Minute, time.Millisecond)
}

func TestCopyOfAnUnknownLostRestoreLiftsNoSuspension(t *testing.T) {
	tracker, _ := startTracker(t)
	lost, resumed := newRestoredDirectories()
	tracker.installDirectory(resumed, tracker.GetSnapshot())
	require.NoError(t, tracker.installCopy(lost))

	_, err := tracker.FindMember(t.Context(), reader)
	require.Error(t, err)
}

func TestCopyOfALostRestoreHidesNoLaterMemberOrRevision(t *testing.T) {
	tracker, _ := startTracker(t)
	lost, resumed := newRestoredDirectories()
	joined := protocol.Peer{Name: "joined", Role: protocol.RoleReader}
	resumed.Members = append(resumed.Members, protocol.Member{Peer: joined})
	tracker.installDirectory(resumed, tracker.GetSnapshot())
	require.NoError(t, tracker.installCopy(lost))
	_, err := tracker.FindMember(t.Context(), joined)
	require.NoError(t, err)

	next := *resumed
	next.Revision++
	require.NoError(t, tracker.installCopy(&next))
	require.Same(t, &next, tracker.GetSnapshot().Directory)
}

func TestUnorderedCopyRefusesMembersAfterARestart(t *testing.T) {
	node := protocol.Peer{Name: "storage-9", Role: protocol.RoleStorage}
	for name, testCase := range map[string]struct {
		peer          protocol.Peer
		copiedMembers []protocol.Member
	}{
		"suspended": {reader, []protocol.Member{{Peer: reader, IsSuspended: true}}},
		"revoked":   {reader, []protocol.Member{{Peer: reader, KeyDigest: digest.Sum([]byte("new key"))}}},
		"removed":   {node, nil},
	} {
		t.Run(name, func(t *testing.T) {
			tracker, _ := startTracker(t)
			unresumed, held := newRestoredDirectories()
			unresumed.Members, held.Members = testCase.copiedMembers, []protocol.Member{{Peer: testCase.peer}}
			tracker.installDirectory(held, tracker.GetSnapshot())
			requestSnapshot := tracker.GetSnapshot()
			require.NoError(t, tracker.installCopy(unresumed))
			require.True(t, tracker.installDirectory(held, requestSnapshot), "the answer predates the copy")
			require.NoError(t, tracker.saveSnapshot(tracker.GetSnapshot()))

			tracker = NewTracker(tracker.client, tracker.path)
			caller := protocol.Caller{Peer: testCase.peer}
			require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(tracker.Authorize(t.Context(), caller)))

			resumed := &protocol.Directory{
				Revision: unresumed.Revision + 1, RestoreID: unresumed.RestoreID, Members: held.Members,
			}
			require.NoError(t, tracker.installCopy(resumed))
			require.NoError(t, tracker.Authorize(t.Context(), caller))
		})
	}
}

func TestHolderOfALostDirectoryCopiesASuspensionFromALowerRevision(t *testing.T) {
	n := startCopyingNode(t, protocol.ClusterVersion4)
	lost, resumed := newRestoredDirectories()
	lost.StorageNodes, lost.ClusterVersion = []protocol.Node{n.peer}, protocol.ClusterVersion4
	n.installDirectory(lost, n.GetSnapshot())
	require.Error(t, n.installCopy(resumed), "the copy is unsigned")

	var err error
	resumed.Signatures, err = n.signer.SignDirectory(resumed.ComputeDigest())
	require.NoError(t, err)
	require.NoError(t, n.installCopy(resumed))
	require.Same(t, lost, n.GetSnapshot().Directory)
	_, err = n.FindMember(t.Context(), reader)
	require.Error(t, err)
}
