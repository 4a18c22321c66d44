package membership

import (
	"context"
	"math"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// copyingNode is a restarted storage node without a leader. Its only peer serves the value of offered.
type copyingNode struct {
	*Tracker
	t       *testing.T
	signer  *pki.Identity
	peer    protocol.Node
	offered atomic.Pointer[protocol.Directory]
}

func startCopyingNode(t *testing.T) *copyingNode {
	t.Parallel()
	alliance := rpctest.StartAlliance(t, 2)
	n := &copyingNode{t: t, signer: alliance.Operator.Identity}
	n.peer = protocol.Node{Name: "storage-2", Address: alliance.StorageNodes[1].Address}
	rpc.Handle(alliance.StorageNodes[1].Router, protocol.CopyDirectory,
		func(context.Context, protocol.Peer, protocol.DirectoryRequest) (protocol.Directory, error) {
			if directory := n.offered.Load(); directory != nil {
				return *directory, nil
			}
			return protocol.Directory{}, protocol.NewError(protocol.CodeUnavailable, "scripted partition")
		})
	client, err := rpc.OpenClient(filepath.Join(n.signer.Directory, "..", "storage-1"))
	require.NoError(t, err)
	t.Cleanup(client.Close)
	path := filepath.Join(t.TempDir(), "directory")
	saved := n.signDirectory(5, false)
	require.NoError(t, NewTracker(client, path).saveSnapshot(newSnapshot(saved)))
	n.Tracker = NewTracker(client, path)
	return n
}

func (n *copyingNode) signDirectory(revision uint64, isSuspended bool) *protocol.Directory {
	directory := newDirectory(revision, isSuspended)
	directory.StorageNodes = []protocol.Node{n.peer}
	directory.ClusterVersion = protocol.ClusterVersion4
	var err error
	directory.Signatures, err = n.signer.SignDirectory(directory.ComputeDigest())
	require.NoError(n.t, err)
	return directory
}

func (n *copyingNode) copyDirectory(offered *protocol.Directory) (revision uint64) {
	// An earlier call has opened the connection, so that the copy does not time out on a loaded machine.
	_, err := rpc.RetryTransient(n.t.Context(), func(ctx context.Context) (protocol.Directory, error) {
		n.offered.Store(offered)
		return rpc.Call(ctx, n.client, n.peer.Address, protocol.CopyDirectory, protocol.DirectoryRequest{})
	})
	require.NoError(n.t, err)
	n.copyFromNodes(n.t.Context())
	return n.GetSnapshot().Revision
}

func (n *copyingNode) waitUntilCopied(offered *protocol.Directory) {
	for attempt := 0; n.copyDirectory(offered) != offered.Revision; attempt++ {
		require.Less(n.t, attempt, 60, "revision %d was not copied", offered.Revision)
	}
}

func TestForgedOrOutdatedDirectoryIsNotCopied(t *testing.T) {
	n := startCopyingNode(t)
	require.EqualValues(t, 5, n.copyDirectory(n.signDirectory(4, false)))
	for _, forge := range []func(*protocol.Directory){
		func(d *protocol.Directory) { d.Revision = math.MaxInt64 },
		func(d *protocol.Directory) { d.Members[0].IsSuspended = false },
		func(d *protocol.Directory) { d.Signatures = nil },
		func(d *protocol.Directory) { d.Signatures, d.ClusterVersion = nil, protocol.ClusterVersion3 },
	} {
		forged := n.signDirectory(6, true)
		forge(forged)
		require.EqualValues(t, 5, n.copyDirectory(forged))
	}
	n.waitUntilCopied(n.signDirectory(6, true))
}

func TestCopiedDirectoryNeedsAnAuthorityThatIsNotRetired(t *testing.T) {
	n := startCopyingNode(t)
	retired := n.signDirectory(7, false)
	generation, err := n.signer.CreateGeneration()
	require.NoError(t, err)
	require.NoError(t, n.signer.AppendKeyChanges([]protocol.KeyChange{generation.Introduction}))
	retirement, err := n.signer.CreateRetirement()
	require.NoError(t, err)
	require.NoError(t, n.signer.AppendKeyChanges([]protocol.KeyChange{retirement}))

	current := n.signDirectory(6, true)
	current.KeyHistory = n.signer.GetKeyHistory()
	current.Signatures, err = n.signer.SignDirectory(current.ComputeDigest())
	require.NoError(t, err)
	require.NoError(t, n.installCopy(current))
	require.Error(t, n.installCopy(retired))
	require.EqualValues(t, 6, n.GetSnapshot().Revision)
}

// Pinned reads must outlast every coordinator, so an isolated node cannot learn of a suspension.
func TestIsolatedNodeKeepsServingItsKnownMembers(t *testing.T) {
	tracker, served := startTracker(t)
	served.Store(newDirectory(1, false))
	_, err := rpc.RetryTransient(t.Context(), func(ctx context.Context) (protocol.Empty, error) {
		return protocol.Empty{}, tracker.Refresh(ctx)
	})
	require.NoError(t, err)
	// To this node, an outage of every coordinator and a partition that hides a suspension are the same.
	served.Store(nil)
	require.Error(t, tracker.CatchUp(t.Context()))
	require.NoError(t, tracker.Authorize(t.Context(), protocol.Caller{Peer: reader}))
}
