package replication

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/archive"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const testTimeout = 60 * time.Second

var countKey = []byte("count")

func getCommandCount(state kv.Reader) uint64 {
	if value := state.Get(countKey); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// applyCommand adds command to a set, and returns the size of the set.
func applyCommand(state kv.ReadWriter, command []byte) any {
	if key := slices.Concat([]byte("set/"), command); state.Get(key) == nil {
		state.Set(key, nil)
		state.Set(countKey, binary.BigEndian.AppendUint64(nil, getCommandCount(state)+1))
	}
	return getCommandCount(state)
}

// testMember is a replica with its own TLS server. Its socket outlives restarts.
type testMember struct {
	*Replica
	directory string
	socket    *net.TCPListener
	stop      func()
	// applyGate blocks the replica's goroutine while it is locked, as a stalled disk would.
	applyGate     sync.RWMutex
	snapshotCount atomic.Int32
	// prefetchedCommands is a set of strings.
	prefetchedCommands sync.Map
	runError           atomic.Pointer[error]
	hasSlowLink        bool
}

type testGroup struct {
	t                  testing.TB
	directory          string
	members            []*testMember
	retainedEntryCount uint64
	storageNode        protocol.Node
	archiveClient      *rpc.Client
}

func newTestGroup(t testing.TB, size int, retainedEntryCount uint64) *testGroup {
	group := &testGroup{t: t, directory: t.TempDir(), retainedEntryCount: retainedEntryCount}
	var addresses []string
	for range size {
		addresses = append(addresses, group.createMember().socket.Addr().String())
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	genesis, err := pki.CreateAlliance(group.directory, addresses, []string{listener.Addr().String()})
	require.NoError(t, err)
	group.storageNode = genesis.StorageNodes[0]
	group.startArchive(listener)
	for _, member := range group.members {
		group.startMember(member)
	}
	require.NoError(t, group.callLeader(func(ctx context.Context, leader *Replica) error {
		return leader.ViewAgreed(ctx, func(kv.Reader) {})
	}))
	return group
}

func (g *testGroup) startArchive(listener net.Listener) {
	directory := filepath.Join(g.directory, g.storageNode.Name)
	client, err := rpc.OpenClient(directory)
	require.NoError(g.t, err)
	g.archiveClient = client
	getCatalogPosition := func() (position protocol.CatalogPosition, _ error) { return position, nil }
	follower := archive.New(filepath.Join(directory, "archive"), client, getCatalogPosition)
	router := rpc.NewRouter(nil)
	follower.RegisterRoutes(router)
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { follower.Run(ctx) })
	goroutines.Go(
		func() { assert.NoError(g.t, rpc.Serve(ctx, listener, client.Identity.NewServerTLSConfig(), router)) },
	)
	g.t.Cleanup(func() {
		cancel()
		goroutines.Wait()
		client.Close()
	})
}

func (g *testGroup) createMember() *testMember {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(g.t, err)
	name := fmt.Sprintf("coordinator-%d", len(g.members)+1)
	member := &testMember{directory: filepath.Join(g.directory, name), socket: socket, stop: func() {}}
	g.t.Cleanup(func() {
		member.stop()
		assert.NoError(g.t, socket.Close())
	})
	g.members = append(g.members, member)
	return member
}

// startNewMember starts a replica that is not in the genesis.
func (g *testGroup) startNewMember() *testMember {
	member := g.createMember()
	issuer, err := pki.LoadIssuer(filepath.Join(g.directory, pki.OperatorName))
	require.NoError(g.t, err)
	profile, err := profilestore.Load(g.members[0].directory)
	require.NoError(g.t, err)
	profile.Name, profile.Address, profile.Genesis = filepath.Base(member.directory), member.socket.Addr().String(), nil
	require.NoError(g.t, issuer.CreateProfile(member.directory, profile))
	g.startMember(member)
	g.archiveClient.SetCoordinators(append(g.archiveClient.GetCoordinators(), profile.Address))
	return member
}

func (m *testMember) getDataDirectory() string {
	return filepath.Join(m.directory, profilestore.DataDirectory)
}

func (g *testGroup) makeConfig(member *testMember) Config {
	client, err := rpc.OpenClient(member.directory)
	require.NoError(g.t, err)
	return Config{
		Directory: member.getDataDirectory(), Client: client, RetainedEntryCount: g.retainedEntryCount,
		OnSnapshot: func() { member.snapshotCount.Add(1) },
		Machine: StateMachine{
			Initialize: func(kv.ReadWriter) {},
			SetMembers: func(kv.ReadWriter, []protocol.Node, protocol.Attribution) {},
			ListStorageNodes: func(kv.Reader) (current, targets []protocol.Node) {
				return []protocol.Node{g.storageNode}, []protocol.Node{g.storageNode}
			},
			Prefetch: func(command []byte) { member.prefetchedCommands.Store(string(command), nil) },
			Apply: func(state kv.ReadWriter, command []byte) any {
				member.applyGate.RLock()
				defer member.applyGate.RUnlock()
				return applyCommand(state, command)
			},
		},
	}
}

func (g *testGroup) startMember(member *testMember) {
	config := g.makeConfig(member)
	replica, err := Open(config)
	require.NoError(g.t, err)
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	replica.RegisterRoutes(router)
	rpc.Handle(
		router,
		protocol.PollArchive,
		func(ctx context.Context, peer protocol.Peer, request protocol.ArchiveRequest) (protocol.ArchiveResponse, error) {
			return replica.PollArchive(ctx, peer.Name, request, false)
		},
	)
	rpc.Handle(
		router,
		protocol.WatchLeader,
		func(context.Context, protocol.Peer, protocol.Leader) (protocol.Leader, error) {
			status, _ := replica.GetStatus()
			return protocol.Leader{Address: status.Leader.Address}, nil
		},
	)
	file, err := member.socket.File()
	require.NoError(g.t, err)
	listener, err := net.FileListener(file)
	require.NoError(g.t, err)
	require.NoError(g.t, file.Close())
	if member.hasSlowLink {
		listener = slowListener{listener}
	}

	runContext, stopRun := context.WithCancel(context.Background())
	serveContext, stopServing := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		member.runError.Store(new(replica.Run(runContext)))
		stopServing()
	})
	goroutines.Go(func() {
		assert.NoError(g.t, rpc.Serve(serveContext, listener, config.Client.Identity.NewServerTLSConfig(), router))
	})
	member.Replica = replica
	member.stop = sync.OnceFunc(func() {
		stopRun()
		goroutines.Wait()
		assert.NoError(g.t, replica.Close())
		config.Client.Close()
	})
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (g *testGroup) waitForLeader() *testMember {
	var index int
	waitUntil(g.t, "a leader is elected", func() bool {
		index = slices.IndexFunc(
			g.members,
			func(member *testMember) bool { return member.Replica != nil && member.readStatus().IsLeader },
		)
		return index >= 0
	})
	return g.members[index]
}

func (m *testMember) readStatus() Status {
	status, _ := m.GetStatus()
	return status
}

func (g *testGroup) callLeader(call func(context.Context, *Replica) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	_, err := rpc.RetryTransient(
		ctx,
		func(ctx context.Context) (any, error) { return nil, call(ctx, g.waitForLeader().Replica) },
	)
	return err
}

// commitCommands adds the commands numbered start to end-1, and checks that all earlier ones survive.
func (g *testGroup) commitCommands(start, end uint64) {
	for number := start; number < end; number++ {
		var result any
		require.NoError(g.t, g.callLeader(func(ctx context.Context, leader *Replica) (err error) {
			result, err = leader.Propose(ctx, fmt.Appendf(nil, "command-%d", number))
			return err
		}))
		require.Equal(g.t, number+1, result)
	}
}

func (g *testGroup) waitForCommandCount(member *testMember, expected uint64) {
	waitUntil(g.t, fmt.Sprintf("%s holds %d commands", member.self.Name, expected), func() bool {
		var count uint64
		member.View(func(state kv.Reader) {
			for range state.Scan([]byte("set/"), nil) {
				count++
			}
		})
		return count == expected && member.readStatus().IsRecovered
	})
}
