package membership

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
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
