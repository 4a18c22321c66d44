package membership

import (
	"context"
	"fmt"
	"net/http"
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

// See journal/bugs/operations/parallel-directory-copies-delay-a-suspension.md.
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
			sender.Go(
				func() { rpctest.WriteSlowResponse(writer, request, signSuspension(t, alliance), transferDuration) },
			)
			if rpc.Sleep(request.Context(), transferDuration/2) == nil {
				transferCount.Add(1)
			}
		})
	}
	tracker := NewTracker(client, filepath.Join(t.TempDir(), "directory"))
	tracker.installDirectory(known)
	for attempt := 0; tracker.GetSnapshot().Revision == 1; attempt++ {
		require.Less(t, attempt, 20, "the tracker has not copied revision 2")
		tracker.copyFromNodes(t.Context())
		tracker.copiers.Wait()
	}
	require.LessOrEqual(t, transferCount.Load(), int64(2))
}

// transferFixture is a transferSet with a simulated clock and responses of 1,000 bytes.
type transferFixture struct {
	transferSet
	t   *testing.T
	now time.Time
}

func (f *transferFixture) startResponse(address string, revision uint64, byteCount int) (context.Context, *transfer) {
	ctx, cancel := context.WithCancel(f.t.Context())
	started := f.startTransfer(address, revision, cancel, f.now)
	require.NotNil(f.t, started, "%s is skipped", address)
	started.recordProgress(byteCount, 1000)
	return ctx, started
}

func (f *transferFixture) advanceClock(duration time.Duration) {
	for range duration / time.Second {
		f.now = f.now.Add(time.Second)
		f.cancelSlowerTransfers(f.now)
	}
}

func TestNodeWithAUselessResponseCancelsOtherTransfersOnce(t *testing.T) {
	f := &transferFixture{t: t}
	for _, expected := range []error{context.Canceled, nil, nil} {
		_, stale := f.startResponse("stale", 1, 500)
		ctx, current := f.startResponse("current", 1, 100)
		f.advanceClock(time.Second)
		require.Equal(t, expected, ctx.Err())
		f.finishTransfer(stale)
		f.finishTransfer(current)
	}
}

func TestTransferThatSlowsDownIsReplaced(t *testing.T) {
	f := &transferFixture{t: t}
	stalledContext, stalled := f.startResponse("stalled", 1, 900)
	_, steady := f.startResponse("steady", 1, 100)
	f.advanceClock(time.Second)
	f.finishTransfer(steady)
	require.Nil(t, f.startTransfer("steady", 1, func() {}, f.now))
	f.advanceClock(maxTransferBackoff)
	steadyContext, _ := f.startResponse("steady", 1, 100)
	stalled.recordProgress(1, 1000)
	f.advanceClock(time.Second)
	require.NoError(t, steadyContext.Err())
	require.Error(t, stalledContext.Err())
}

func TestTransferOfAnEarlierRevisionDelaysNoOther(t *testing.T) {
	f := &transferFixture{t: t}
	f.startResponse("fast", 1, 900)
	_, slow := f.startResponse("slow", 1, 100)
	f.advanceClock(time.Second)
	f.finishTransfer(slow)
	ctx, _ := f.startResponse("slow", 2, 100)
	f.advanceClock(time.Second)
	require.NoError(t, ctx.Err())
}
