package archive

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/mux"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// fakeLeader commits one entry for each poll, and asks for its sync.
type fakeLeader struct {
	lastIndex, syncedIndex atomic.Uint64
	// hasRegressed reports a poll whose archive was shorter than an earlier one.
	hasRegressed atomic.Bool
	// beforeSnapshot runs once the position of a snapshot is fixed.
	beforeSnapshot func(context.Context)
	router         *rpc.Router
	// pollConnection holds the context of the last poll's connection.
	pollConnection atomic.Value
}

// startLeader returns an archive that follows leader, whose file ends at index 3.
func startLeader(t *testing.T, leader *fakeLeader) *Archive {
	alliance := rpctest.StartAlliance(t, 1)
	server := alliance.Coordinators[0]
	leader.router = server.Router
	leader.lastIndex.Store(3)
	rpc.Handle(server.Router, protocol.PollArchive,
		func(ctx context.Context, _ protocol.Peer, request protocol.ArchiveRequest) (protocol.ArchiveResponse, error) {
			leader.pollConnection.Store(mux.GetConnectionContext(ctx))
			if request.HasRelay {
				<-ctx.Done()
				return protocol.ArchiveResponse{}, ctx.Err()
			}
			if leader.syncedIndex.Swap(request.SyncedIndex) > request.SyncedIndex {
				leader.hasRegressed.Store(true)
			}
			time.Sleep(time.Millisecond)
			leader.lastIndex.Store(max(leader.lastIndex.Load(), request.Archive.Index+1))
			frame := encodeFrame(request.Archive.Index + 1)
			return protocol.ArchiveResponse{Address: server.Address, Frame: frame, NeedsSync: true}, nil
		})
	rpc.Handle(
		server.Router,
		protocol.GetArchiveFrame,
		func(_ context.Context, _ protocol.Peer, end protocol.ArchivePosition) (response protocol.ArchiveResponse, _ error) {
			if end.Index < leader.lastIndex.Load() {
				response.Frame = encodeFrame(end.Index + 1)
			}
			return response, nil
		},
	)
	server.Router.HandleRoute(http.MethodGet, protocol.ArchiveSnapshotRoute,
		func(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
			snapshot := Frame{
				End:     protocol.ArchivePosition{Index: leader.lastIndex.Load()},
				Payload: make([]byte, 1<<20),
			}
			leader.beforeSnapshot(request.Context())
			_, err := writer.Write(snapshot.Encode())
			return err
		})
	client, err := rpc.OpenClient(filepath.Join(filepath.Dir(alliance.Operator.Identity.Directory), "storage-1"))
	require.NoError(t, err)
	t.Cleanup(client.Close)
	getCatalogPosition := func() (position protocol.CatalogPosition, _ error) { return position, nil }
	a := New(filepath.Dir(writeArchive(t).path), client, getCatalogPosition)
	_, err = a.copyChanges(t.Context())
	require.NoError(t, err)
	return a
}

func runArchive(t *testing.T, a *Archive) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { a.Run(ctx) })
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// waitForSyncs returns once the archive has synced several more entries.
func (l *fakeLeader) waitForSyncs(t *testing.T) {
	expected := l.lastIndex.Load() + 10
	require.Eventually(t, func() bool { return l.syncedIndex.Load() >= expected }, time.Minute, time.Millisecond)
}

// newPause returns a function that blocks from the closing of started until resume is called.
func newPause() (pause func(context.Context), started <-chan struct{}, resume func()) {
	startSignal, resumeSignal := make(chan struct{}), make(chan struct{})
	signalStart := sync.OnceFunc(func() { close(startSignal) })
	pause = func(ctx context.Context) {
		signalStart()
		select {
		case <-resumeSignal:
		case <-ctx.Done():
		}
	}
	return pause, startSignal, func() { close(resumeSignal) }
}

// Many archives may download a snapshot at once, and the leader waits for no silent one.
func TestArchiveSyncsCommandsWhileItDownloadsASnapshot(t *testing.T) {
	t.Parallel()
	pause, started, resume := newPause()
	var hasDownloadEnded atomic.Bool
	leader := &fakeLeader{beforeSnapshot: func(ctx context.Context) {
		pause(ctx)
		hasDownloadEnded.Store(true)
	}}
	a := startLeader(t, leader)
	a.minCommandBytes = 1
	stop := runArchive(t, a)
	<-started
	leader.waitForSyncs(t)
	require.False(t, hasDownloadEnded.Load())
	resume()
	require.Eventually(t, func() bool { return a.published.Load().snapshotSize > 1<<20 }, time.Minute, time.Millisecond)
	leader.waitForSyncs(t)
	stop()

	require.False(t, leader.hasRegressed.Load())
	expected := a.file.extent
	require.NoError(t, a.file.load())
	require.Equal(t, expected, a.file.extent)
}

func TestCompactionsOfDifferentRanksFallDueApart(t *testing.T) {
	const nodeCount, stepSize = 15, 16 << 20
	dueRanks := map[int]bool{}
	for size := int64(minCommandBytes); size <= minCommandBytes*3/2; size += stepSize {
		previousCount := len(dueRanks)
		for rank := 1; rank <= nodeCount; rank++ {
			a := &Archive{minCommandBytes: minCommandBytes, rank: rank}
			if a.file.size = size; a.isCompactionDue() {
				dueRanks[rank] = true
			}
		}
		require.LessOrEqual(t, len(dueRanks), previousCount+1, "at %d bytes", size)
	}
	require.Len(t, dueRanks, nodeCount)
}

func TestArchiveSyncsCommandsDuringAScrub(t *testing.T) {
	t.Parallel()
	leader := new(fakeLeader)
	a := startLeader(t, leader)
	pause, started, resume := newPause()
	a.file.beforeScan = func() { pause(t.Context()) }
	a.nextScrubTime = time.Time{}
	runArchive(t, a)
	<-started
	leader.waitForSyncs(t)
	resume()
	leader.waitForSyncs(t)
	require.False(t, leader.hasRegressed.Load())
}

func TestScrubFetchesADamagedFrameAgain(t *testing.T) {
	t.Parallel()
	a := startLeader(t, new(fakeLeader))
	intact, err := os.ReadFile(a.file.path)
	require.NoError(t, err)
	damaged := append([]byte(nil), intact...)
	damaged[len(damaged)-1] ^= 1
	require.NoError(t, os.WriteFile(a.file.path, damaged, 0o600))
	a.nextScrubTime = time.Time{}
	runArchive(t, a)
	require.Eventually(t, func() bool {
		actual, _ := os.ReadFile(a.file.path)
		return len(actual) > len(intact) && string(actual[:len(intact)]) == string(intact)
	}, time.Minute, time.Millisecond)
}

// Coordinators of release 0.6.0 ask for the position during a rolling upgrade.
func TestPositionIsServedOnlyOnceTheArchiveIsVerified(t *testing.T) {
	a := new(Archive)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err := a.getPosition(ctx, protocol.Peer{}, protocol.Empty{})
	require.Error(t, err)

	expected := protocol.ArchivePosition{Index: 7}
	a.published.Store(&extent{end: expected})
	actual, err := a.getPosition(t.Context(), protocol.Peer{}, protocol.Empty{})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestCompactionKeepsTheFileIfTheLeadersLogEndsBeforeIt(t *testing.T) {
	t.Parallel()
	leader := &fakeLeader{beforeSnapshot: func(context.Context) {}}
	a := startLeader(t, leader)
	expected, address := a.file.extent, a.client.GetCoordinators()[0]
	leader.lastIndex.Store(expected.end.Index - 1)
	a.startCompaction(t.Context(), address)
	<-a.task.done
	a.advanceMaintenance(t.Context(), address)

	require.Nil(t, a.task)
	require.False(t, a.nextCompactionTime.IsZero(), "the next attempt has no backoff")
	require.NoFileExists(t, a.file.path+".next")
	require.NoError(t, a.file.load())
	require.Equal(t, expected, a.file.extent)
}

func TestSnapshotThatIsOlderThanTheArchiveIsRefused(t *testing.T) {
	t.Parallel()
	leader := &fakeLeader{beforeSnapshot: func(context.Context) {}}
	a := startLeader(t, leader)
	expected := a.file.extent
	response := protocol.ArchiveResponse{Address: a.client.GetCoordinators()[0]}
	leader.lastIndex.Store(expected.end.Index - 1)
	_, err := a.replaceFile(t.Context(), response)
	require.ErrorContains(t, err, "older")
	require.Equal(t, expected, a.file.extent)

	// A failure of the disk, unlike one of the leader, delays the next download.
	leader.lastIndex.Store(expected.end.Index + 1)
	directory := filepath.Dir(a.file.path)
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	_, diskError := a.replaceFile(t.Context(), response)
	require.Error(t, diskError)
	require.False(t, a.nextSnapshotTime.IsZero())
	a.nextSnapshotTime = time.Now().Add(time.Hour)
	_, err = a.replaceFile(t.Context(), protocol.ArchiveResponse{})
	require.Equal(t, diskError, err)
	_, err = a.copyChanges(t.Context())
	require.Error(t, err)
	require.False(t, a.IsCurrent())
}

// The follower still runs in an epoch that the node has promised to leave.
func TestRelayedFrameOfAnEarlierEpochIsNotAppended(t *testing.T) {
	t.Parallel()
	leader := new(fakeLeader)
	a := startLeader(t, leader)
	expected := a.file.end
	leader.router.HandleRoute(http.MethodGet, protocol.RelayedFramesRoute,
		func(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
			frame := Frame{End: protocol.ArchivePosition{Term: recovery.GetFirstTerm(6), Index: expected.Index + 1}}
			_, _ = writer.Write(frame.Encode())
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
			return nil
		})
	require.True(t, requestPromise(t, a, 7, 1).IsGranted)
	require.NoError(t, a.followRelay(t.Context(), a.client.GetCoordinators()[0]))
	require.Equal(t, expected, a.file.end)
}

// The window of small calls would bound the ledger's rate between regions.
func TestPollDoesNotUseTheConnectionOfSmallCalls(t *testing.T) {
	t.Parallel()
	leader := new(fakeLeader)
	a := startLeader(t, leader)
	connections := make(chan context.Context, 1)
	rpc.Handle(
		leader.router,
		protocol.GetLatest,
		func(ctx context.Context, _ protocol.Peer, _ protocol.LatestRequest) (latest protocol.CheckpointResponse, _ error) {
			connections <- mux.GetConnectionContext(ctx)
			return latest, nil
		},
	)
	_, err := rpc.CallLeader(t.Context(), a.client, protocol.GetLatest, protocol.LatestRequest{})
	require.NoError(t, err)
	require.NotSame(t, <-connections, leader.pollConnection.Load())
}

type streamRecorder struct{ *httptest.ResponseRecorder }

func (streamRecorder) SetWriteDeadline(time.Time) error { return nil }

func TestArchiveThatServesADamagedFrameTruncatesIt(t *testing.T) {
	t.Parallel()
	a := startLeader(t, new(fakeLeader))
	intact := a.file.extent
	damaged, err := os.ReadFile(a.file.path)
	require.NoError(t, err)
	damaged[len(damaged)-1] ^= 1
	require.NoError(t, os.WriteFile(a.file.path, damaged, 0o600))
	require.PanicsWithValue(t, http.ErrAbortHandler, func() {
		_ = a.serveFile(streamRecorder{httptest.NewRecorder()}, nil, protocol.Peer{})
	})

	withoutLeader, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = a.copyChanges(withoutLeader)
	require.NoError(t, err)
	require.Equal(t, intact.end.Index-1, a.published.Load().end.Index)
}
