package membership

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/slowtest"
)

var reader = protocol.Peer{Name: "reader", Role: protocol.RoleReader}

func newDirectory(revision uint64, isSuspended bool) *protocol.Directory {
	return &protocol.Directory{Revision: revision, Members: []protocol.Member{{Peer: reader, IsSuspended: isSuspended}}}
}

// startTracker returns a tracker whose leader serves the value of served, and is unavailable while that is nil.
func startTracker(t *testing.T) (_ *Tracker, served *atomic.Pointer[protocol.Directory]) {
	t.Parallel()
	served = new(atomic.Pointer[protocol.Directory])
	alliance := rpctest.StartAlliance(t, 1)
	rpc.Handle(alliance.Coordinators[0].Router, protocol.GetDirectory,
		func(ctx context.Context, _ protocol.Peer, _ protocol.DirectoryRequest) (protocol.Directory, error) {
			if directory := served.Load(); directory != nil {
				return *directory, rpc.Sleep(ctx, time.Millisecond)
			}
			return protocol.Directory{}, protocol.NewError(protocol.CodeUnavailable, "scripted partition")
		})
	return NewTracker(alliance.Operator, filepath.Join(t.TempDir(), "directory")), served
}

func TestStalledDiskDoesNotDelayASuspension(t *testing.T) {
	tracker, served := startTracker(t)
	served.Store(newDirectory(1, false))
	ctx, cancel := context.WithCancel(t.Context())
	var follower sync.WaitGroup
	defer follower.Wait()
	defer cancel()
	var lastSaved atomic.Pointer[Snapshot]
	follower.Go(func() {
		tracker.followDirectory(ctx, func(snapshot *Snapshot) error {
			lastSaved.Store(snapshot)
			<-ctx.Done()
			return nil
		})
	})
	require.Eventually(t, func() bool { return lastSaved.Load() != nil }, time.Minute, time.Millisecond)
	served.Store(newDirectory(2, true))
	require.Eventually(t, func() bool { return tracker.GetSnapshot().Revision == 2 }, time.Minute, time.Millisecond)
	cancel()
	follower.Wait()
	require.EqualValues(t, 2, lastSaved.Load().Revision)
}

func TestTrackerKeepsTheMembersThatAnAnswerOmits(t *testing.T) {
	tracker, served := startTracker(t)
	served.Store(newDirectory(1, false))
	require.NoError(t, tracker.Refresh(t.Context()))
	first := tracker.GetSnapshot()
	served.Store(&protocol.Directory{Revision: 2})
	require.NoError(t, tracker.Refresh(t.Context()))
	require.Equal(t, newDirectory(2, false), tracker.GetSnapshot().Directory)
	require.True(t, tracker.GetSnapshot().differsOnlyInThresholds(first))
	served.Store(newDirectory(3, true))
	require.NoError(t, tracker.Refresh(t.Context()))
	require.False(t, tracker.GetSnapshot().differsOnlyInThresholds(first))
}

func TestSuspensionIsFinalOnlyIfTheLeaderConfirmsIt(t *testing.T) {
	tracker, served := startTracker(t)
	caller := protocol.Caller{Peer: reader}
	served.Store(newDirectory(1, true))
	require.Eventually(t, func() bool {
		return protocol.GetCode(tracker.Authorize(t.Context(), caller)) == protocol.CodeForbidden
	}, time.Minute, time.Millisecond)
	served.Store(nil)
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(tracker.Authorize(t.Context(), caller)))
}

// A file in place of the data directory fails the save, as a full disk does.
func TestFailedSaveOfTheDirectoryIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dataDirectory := filepath.Join(t.TempDir(), "data")
		tracker := NewTracker(nil, filepath.Join(dataDirectory, "directory"))
		tracker.snapshot.Store(newSnapshot(newDirectory(1, false)))
		require.NoError(t, os.WriteFile(dataDirectory, nil, 0o600))
		polls := make(chan struct{})
		defer close(polls)
		go tracker.saveChanges(polls, tracker.saveSnapshot)
		polls <- struct{}{}
		synctest.Wait()

		require.NoError(t, os.Remove(dataDirectory))
		require.NoError(t, os.Mkdir(dataDirectory, 0o700))
		time.Sleep(time.Hour) // The clock is simulated.

		_, err := loadDirectory(tracker.path)
		require.NoError(t, err)
	})
}

// See journal/bugs/operations/large-directory-over-a-slow-link.md.
func TestTrackerFollowsTheDirectoryOverASlowLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	alliance := rpctest.StartAlliance(t, 1)
	alliance.Coordinators[0].Router.HandleFunc(protocol.GetDirectory.Path,
		func(writer http.ResponseWriter, request *http.Request) {
			rpctest.WriteSlowResponse(writer, request, newDirectory(1, true), 3*(protocol.PollTimeout+refreshTimeout))
		})
	tracker := NewTracker(alliance.Operator, filepath.Join(t.TempDir(), "directory"))
	_, err := tracker.pollLeader(t.Context(), 0)
	require.NoError(t, err)
}

// signSuspension returns revision 2, which suspends the reader.
func signSuspension(t *testing.T, alliance rpctest.Alliance) *protocol.Directory {
	directory := newDirectory(2, true)
	var err error
	directory.Signatures, err = alliance.Operator.Identity.SignDirectory(directory.ComputeDigest())
	require.NoError(t, err)
	return directory
}

// writeEndlessDirectory sends a byte about every 10 ms, for longer than any test runs.
func writeEndlessDirectory(writer http.ResponseWriter, request *http.Request) {
	directory := protocol.Directory{Tables: []protocol.Table{{Schema: strings.Repeat("x", 360_000)}}}
	rpctest.WriteSlowResponse(writer, request, directory, time.Hour)
}

// followUntilSuspensionIsSaved runs the tracker of storage-1 from revision 1, until it has saved revision 2.
func followUntilSuspensionIsSaved(t *testing.T, alliance rpctest.Alliance) {
	client, err := rpc.OpenClient(filepath.Join(alliance.Operator.Identity.Directory, "..", "storage-1"))
	require.NoError(t, err)
	t.Cleanup(client.Close)
	tracker := NewTracker(client, filepath.Join(t.TempDir(), "directory"))
	known := newDirectory(1, false)
	known.StorageNodes = []protocol.Node{
		{Name: "storage-2", Address: alliance.StorageNodes[1].Address},
		{Name: "storage-3", Address: alliance.StorageNodes[2].Address},
	}
	tracker.installDirectory(known)
	ctx, cancel := context.WithCancel(t.Context())
	var follower sync.WaitGroup
	defer follower.Wait()
	defer cancel()
	follower.Go(func() { tracker.Run(ctx) })
	require.Eventually(t, func() bool {
		saved, err := loadDirectory(tracker.path)
		return err == nil && saved.Directory.Revision == 2
	}, time.Minute, 10*time.Millisecond)
	// Authorize would also wait for the slow leader, in case the suspension has been lifted.
	require.Equal(
		t,
		protocol.CodeForbidden,
		protocol.GetCode(tracker.GetSnapshot().members[reader.Name].CheckPeer(reader)),
	)
}

func TestTrackerCopiesTheDirectoryOverASlowLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	alliance := rpctest.StartAlliance(t, 3)
	alliance.StorageNodes[1].Router.HandleFunc(protocol.CopyDirectory.Path,
		func(writer http.ResponseWriter, request *http.Request) {
			rpctest.WriteSlowResponse(writer, request, signSuspension(t, alliance), 3*refreshTimeout)
		})
	followUntilSuspensionIsSaved(t, alliance)
}

func TestSlowLeaderAndSlowPeerDoNotDelayASuspension(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	alliance := rpctest.StartAlliance(t, 3)
	for _, coordinator := range alliance.Coordinators {
		coordinator.Router.HandleFunc(protocol.GetDirectory.Path, writeEndlessDirectory)
	}
	alliance.StorageNodes[1].Router.HandleFunc(protocol.CopyDirectory.Path, writeEndlessDirectory)
	var requestCount atomic.Int64
	rpc.Handle(alliance.StorageNodes[2].Router, protocol.CopyDirectory,
		func(context.Context, protocol.Peer, protocol.DirectoryRequest) (protocol.Directory, error) {
			if requestCount.Add(1) == 1 {
				return protocol.Directory{}, nil // The suspension follows the start of both slow responses.
			}
			return *signSuspension(t, alliance), nil
		})
	followUntilSuspensionIsSaved(t, alliance)
}

// See journal/bugs/operations/large-directory-over-a-slow-link.md.
func TestTrackerRefreshesTheDirectoryOverASlowLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	alliance := rpctest.StartAlliance(t, 1)
	alliance.Coordinators[0].Router.HandleFunc(protocol.GetDirectory.Path,
		func(writer http.ResponseWriter, request *http.Request) {
			rpctest.WriteSlowResponse(writer, request, newDirectory(1, false), 10*refreshTimeout)
		})
	err := NewTracker(alliance.Operator, filepath.Join(t.TempDir(), "directory")).Refresh(t.Context())
	require.NoError(t, err)
}
