package membership

import (
	"context"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// See journal/bugs/recovery/large-directory-over-a-slow-link.md.
func TestTrackerFollowsTheDirectoryOverASlowLink(t *testing.T) {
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
	require.Error(t, tracker.Authorize(t.Context(), protocol.Caller{Peer: reader}))
}

func TestTrackerCopiesTheDirectoryOverASlowLink(t *testing.T) {
	t.Parallel()
	alliance := rpctest.StartAlliance(t, 3)
	alliance.StorageNodes[1].Router.HandleFunc(protocol.CopyDirectory.Path,
		func(writer http.ResponseWriter, request *http.Request) {
			rpctest.WriteSlowResponse(writer, request, newDirectory(2, true), 3*refreshTimeout)
		})
	followUntilSuspensionIsSaved(t, alliance)
}

func TestSlowLeaderAndSlowPeerDoNotDelayASuspension(t *testing.T) {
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
			return *newDirectory(2, true), nil
		})
	followUntilSuspensionIsSaved(t, alliance)
}
