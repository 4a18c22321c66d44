package membership

import (
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/parallel-directory-copies-delay-a-suspension.md.
func TestTrackerDoesNotCopyASlowDirectoryFromEveryNode(t *testing.T) {
	t.Parallel()
	const transferDuration = 3 * refreshTimeout
	alliance := rpctest.StartAlliance(t, 5)
	client, err := rpc.OpenClient(filepath.Join(alliance.Operator.Identity.Directory, "..", "storage-1"))
	require.NoError(t, err)
	t.Cleanup(client.Close)
	known := newDirectory(1, false)
	// transferCount counts the responses of which at least half was sent.
	var transferCount atomic.Int64
	for index, node := range alliance.StorageNodes[1:] {
		known.StorageNodes = append(known.StorageNodes,
			protocol.Node{Name: fmt.Sprintf("storage-%d", index+2), Address: node.Address})
		node.Router.HandleFunc(protocol.CopyDirectory.Path, func(writer http.ResponseWriter, request *http.Request) {
			var sender sync.WaitGroup
			defer sender.Wait()
			sender.Go(func() { rpctest.WriteSlowResponse(writer, request, newDirectory(2, true), transferDuration) })
			if rpc.Sleep(request.Context(), transferDuration/2) == nil {
				transferCount.Add(1)
			}
		})
	}
	tracker := NewTracker(client, filepath.Join(t.TempDir(), "directory"))
	tracker.installDirectory(known, tracker.GetSnapshot())
	for attempt := 0; tracker.GetSnapshot().Revision == 1; attempt++ {
		require.Less(t, attempt, 20, "the tracker has not copied revision 2")
		tracker.copyFromNodes(t.Context())
		tracker.copiers.Wait()
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, transferCount.Load(), int64(2)) })
}
