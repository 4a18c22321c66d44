package replication

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/slowtest"
)

func TestCommandsSurviveARestartOfEveryMember(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		group := newTestGroup(t, size, 0)
		group.commitCommands(0, 10)
		for _, member := range group.members {
			member.stop()
		}
		for _, member := range group.members {
			group.startMember(member)
		}
		group.commitCommands(10, 20)
		require.NoError(
			t,
			group.callLeader(func(ctx context.Context, leader *Replica) error { return leader.WaitForReadIndex(ctx) }),
		)
	}
}

func TestRollingRestartCopiesOnlyTheLog(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	group := newTestGroup(t, 3, 0)
	var count uint64
	for _, member := range group.members {
		for _, other := range group.members {
			group.waitForCommandCount(other, count)
		}
		member.stop()
		group.commitCommands(count, count+5)
		count += 5
		group.startMember(member)
		group.waitForCommandCount(member, count)
		require.Zero(t, member.snapshotCount.Load())
		prefetchedCount := uint64(0)
		for range member.prefetchedCommands.Range {
			prefetchedCount++
		}
		require.Equal(t, count, prefetchedCount, "copied entries are prefetched too")
	}
}

func (g *testGroup) waitForFollower() *testMember {
	for _, member := range g.members {
		waitUntil(g.t, "every member has recovered", func() bool { return member.readStatus().IsRecovered })
	}
	return g.members[(slices.Index(g.members, g.waitForLeader())+1)%len(g.members)]
}

func TestFollowerRefusesWithALeaderHint(t *testing.T) {
	t.Parallel()
	group := newTestGroup(t, 3, 0)
	waitUntil(t, "a follower names the leader", func() bool {
		_, err := group.waitForFollower().Propose(t.Context(), nil)
		return protocol.GetCode(err) == protocol.CodeNotLeader &&
			protocol.ConvertError(err).Leader == group.waitForLeader().self.Address
	})
	_, err := group.waitForLeader().Propose(t.Context(), make([]byte, MaxCommandSize+1))
	require.Equal(t, protocol.CodeTooLarge, protocol.GetCode(err))
}

func TestDamagedDiskIsRebuiltFromAPeer(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(t *testing.T, directory string){
		"old":   func(*testing.T, string) {},
		"empty": func(t *testing.T, directory string) { require.NoError(t, os.RemoveAll(directory)) },
		"corrupt": func(t *testing.T, directory string) {
			paths, err := filepath.Glob(filepath.Join(directory, "replica", "MANIFEST-*"))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, os.WriteFile(path, []byte("these bytes are not a manifest"), 0o600))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			group := newTestGroup(t, 3, 1)
			group.commitCommands(0, 5)
			member := group.waitForFollower()
			member.stop()
			damage(t, member.getDataDirectory())
			group.commitCommands(5, 100)
			group.waitForCompaction()
			group.startMember(member)
			group.waitForCommandCount(member, 100)
			require.NotZero(t, member.snapshotCount.Load())

			group.members[(slices.Index(group.members, member)+1)%3].stop()
			group.commitCommands(100, 105)
		})
	}
}

// waitForCompaction delivers a tick, which compacts the log, to every running member.
func (g *testGroup) waitForCompaction() {
	for _, member := range g.members {
		done := make(chan struct{})
		member.events <- func() {
			member.node.Tick()
			close(done)
		}
		select {
		case <-done:
		case <-member.stopped:
		}
	}
}

func TestBlockedLeaderIsReplacedAndRefusesRequests(t *testing.T) {
	t.Parallel()
	group := newTestGroup(t, 3, 0)
	group.waitForFollower()
	blocked := group.waitForLeader()
	func() {
		blocked.applyGate.Lock()
		defer blocked.applyGate.Unlock()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		_, err := blocked.Propose(ctx, []byte("command-0"))
		require.True(t, protocol.IsTransient(err))
		waitUntil(t, "the blocked member stops leading", func() bool { return !blocked.readStatus().IsLeader })
		group.commitCommands(0, 5)
		require.Equal(t, protocol.CodeNotLeader, protocol.GetCode(blocked.WaitForReadIndex(t.Context())))
	}()
	group.waitForCommandCount(blocked, 5)
}

func TestLeaderIsReplacedByANewMemberWhileServing(t *testing.T) {
	t.Parallel()
	group := newTestGroup(t, 1, 0)
	group.commitCommands(0, 5)
	founder := group.members[0]
	successor := group.startNewMember()
	removeFounder := func(ctx context.Context, leader *Replica) error {
		return leader.RemoveMember(ctx, founder.self.Name, "")
	}
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(group.callLeader(removeFounder)))
	for range 2 {
		require.NoError(
			t,
			group.callLeader(
				func(ctx context.Context, leader *Replica) error { return leader.AddMember(ctx, successor.self, "") },
			),
		)
		require.NoError(t, group.callLeader(removeFounder))
	}
	founder.stop()
	group.commitCommands(5, 10)
	require.Equal(t, []protocol.Node{successor.self}, successor.readStatus().Members)
	err := group.callLeader(
		func(ctx context.Context, leader *Replica) error { return leader.AddMember(ctx, founder.self, "") },
	)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))
}

// slowListener's connections receive at most 1.6 Mbit/s, at which a chunk takes over 5 s.
type slowListener struct{ net.Listener }

type slowConnection struct{ net.Conn }

func (l slowListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return slowConnection{connection}, err
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), 8<<10)])
	time.Sleep(time.Duration(byteCount) * 5 * time.Microsecond)
	return byteCount, err
}

func TestEmptyReplicaCopiesAFullChunkOverASlowLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	group := newTestGroup(t, 3, 0)
	member := group.waitForFollower()
	require.NoError(t, group.callLeader(func(ctx context.Context, leader *Replica) error {
		_, err := leader.Propose(ctx, make([]byte, chunkSize))
		return err
	}))
	member.stop()
	require.NoError(t, os.RemoveAll(member.getDataDirectory()))
	member.hasSlowLink = true
	group.startMember(member)
	group.waitForCommandCount(member, 1)
}

// The one archive is a majority, so each acknowledgment shows that it has synced the command.
func TestBusyLeaderSendsNoFrameAndReplacesAStalledRelay(t *testing.T) {
	t.Parallel()
	group := newTestGroup(t, 5, 0)
	group.commitCommands(0, 1)
	leader := group.waitForLeader()
	leader.directBytes.SetBurst(0)
	// commitCommand returns the member that has encoded the command's frame.
	commitCommand := func() *testMember {
		require.NoError(t, group.callLeader(func(ctx context.Context, leader *Replica) error {
			_, err := leader.Propose(ctx, []byte(rand.Text()))
			return err
		}))
		var source *testMember
		var lastIndex uint64
		for _, member := range group.members {
			member.recentFrames.mutex.Lock()
			for key := range member.recentFrames.frames {
				if key.start.Index > lastIndex {
					source, lastIndex = member, key.start.Index
				}
			}
			member.recentFrames.mutex.Unlock()
		}
		return source
	}
	waitForRelay := func(excluded *testMember) (relay *testMember) {
		waitUntil(t, "a follower relays the frames", func() bool {
			relay = commitCommand()
			return relay != leader && relay != excluded
		})
		return relay
	}
	stalled := waitForRelay(nil)
	stalled.applyGate.Lock()
	next := waitForRelay(stalled)
	stalled.applyGate.Unlock()
	next.stop()
	waitForRelay(next)
}

func TestIdleClockWakesLessOftenForTheSameTicks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expectedTickCount = 30
		clock := newTickClock()
		countWakeUps := func(hasEvents bool) (wakeUpCount int) {
			startTime, tickCount := time.Now(), 0
			for ; tickCount < expectedTickCount; wakeUpCount++ {
				clock.hasEvent = clock.hasEvent || hasEvents
				<-clock.C
				tickCount += clock.takeTicks(true)
			}
			require.Equal(t, time.Duration(tickCount)*core.TickInterval, time.Since(startTime))
			return wakeUpCount
		}
		require.Equal(t, expectedTickCount, countWakeUps(true))
		countWakeUps(true)
		require.Equal(t, expectedTickCount/idleTickCount, countWakeUps(true))
		require.Equal(t, expectedTickCount-idleTickCount+1, countWakeUps(false), "the leader has fallen silent")
		countWakeUps(true)
		clock.recordWork()
		require.Equal(t, expectedTickCount, countWakeUps(true))
	})
}

// A compaction builds its second file from these two calls.
func TestFramesContinueASnapshotWithoutGaps(t *testing.T) {
	t.Parallel()
	group := newTestGroup(t, 1, 0)
	leader, client := group.waitForLeader(), group.archiveClient
	var end protocol.ArchivePosition
	require.NoError(t, client.ReadStream(t.Context(), leader.self.Address, protocol.ArchiveSnapshotRoute,
		func(input io.Reader) error {
			for chunk, err := range readArchive(input) {
				require.NoError(t, err)
				end = chunk.End
			}
			return nil
		}))
	group.commitCommands(0, 3)
	for lastIndex := end.Index + 3; end.Index < lastIndex; {
		response, err := rpc.Call(t.Context(), client, leader.self.Address, protocol.GetArchiveFrame, end)
		require.NoError(t, err)
		require.NotEmpty(t, response.Frame)
		for chunk, err := range readArchive(bytes.NewReader(response.Frame)) {
			require.NoError(t, err)
			require.Equal(t, end.Index+uint64(len(chunk.Entries)), chunk.End.Index)
			end = chunk.End
		}
	}

	end.Term, end.Index = end.Term+1, end.Index-1
	_, err := rpc.Call(t.Context(), client, leader.self.Address, protocol.GetArchiveFrame, end)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err), "a position of another log")
	header := http.Header{protocol.ArchiveEndHeader: {rpc.EncodeHeader(end)}}
	response, err := client.Send(
		t.Context(),
		http.MethodGet,
		leader.self.Address,
		protocol.RelayedFramesRoute.Path,
		header,
		nil,
	)
	require.NoError(t, err)
	relayed, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	require.Empty(t, relayed)
}

func TestBlockedReplicaRefusesWhatItCannotQueue(t *testing.T) {
	t.Parallel()
	group := newTestGroup(t, 1, 0)
	leader := group.waitForLeader()
	isBlocked, resume := make(chan struct{}), make(chan struct{})
	defer close(resume)
	leader.events <- func() {
		close(isBlocked)
		<-resume
	}
	<-isBlocked
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(leader.EndEpoch(ctx)))
	for len(leader.events) < queueLength {
		leader.events <- func() {}
	}
	_, err := leader.joinReadGroup()
	require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
}
