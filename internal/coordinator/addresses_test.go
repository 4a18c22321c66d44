package coordinator_test

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// addCoordinator starts a coordinator whose profile lists only the current ones, as add-node writes it.
func (e *exchange) addCoordinator(name string, listener net.Listener) (node protocol.Node, stop func()) {
	node = protocol.Node{Name: name, Address: listener.Addr().String()}
	issuer, err := pki.LoadIssuer(e.GetProfileDirectory(e.Operator))
	require.NoError(e.t, err)
	profile := e.OperatorClient.Identity.Profile
	profile.Peer, profile.Address = protocol.Peer{Name: name, Role: protocol.RoleCoordinator}, node.Address
	profile.Coordinators = rpc.ListAddresses(e.GetDirectory().Coordinators)
	require.NoError(e.t, issuer.CreateProfile(e.GetProfileDirectory(name), profile))
	coordinatortest.Call(e.t, e.OperatorClient, protocol.AddCoordinator, node)
	server, err := coordinator.Open(e.GetProfileDirectory(name), nil)
	require.NoError(e.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		assert.NoError(e.t, server.Run(ctx, listener))
		close(stopped)
	}()
	stop = func() {
		cancel()
		<-stopped
	}
	e.t.Cleanup(stop)
	return node, stop
}

// replaceFounder leaves only the named coordinators, and returns the function that stops the first.
func (e *exchange) replaceFounder(names ...string) (stopFirst func()) {
	var addresses []string
	for index, name := range names {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(e.t, err)
		node, stop := e.addCoordinator(name, listener)
		addresses = append(addresses, node.Address)
		if index == 0 {
			stopFirst = stop
		}
	}
	coordinatortest.Call(e.t, e.OperatorClient, protocol.RemoveCoordinator, e.Coordinators[0])
	_, err := e.OperatorClient.GetDirectory(e.t.Context(), 0)
	require.NoError(e.t, err)
	for _, name := range append(names, e.StorageNodes[0].Name) {
		require.Eventually(e.t, func() bool {
			profile, err := pki.LoadProfile(e.GetProfileDirectory(name))
			return err == nil && slices.Equal(addresses, profile.Coordinators)
		}, time.Minute, 10*time.Millisecond, "the profile of %s must list %v", name, addresses)
	}
	e.StopCoordinator(0)
	return stopFirst
}

func TestAddedCoordinatorKnowsItsSuccessors(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	stopFirst := e.replaceFounder("first", "second", "third")
	require.NoError(t, e.OperatorClient.RotateKeys(t.Context()))
	require.NoError(t, e.OpenClient("first").FollowRotation(t.Context()))

	backup := e.downloadBackup()
	stopFirst()
	require.NoError(t, os.RemoveAll(e.getDataDirectory("first")))
	require.ErrorContains(
		t,
		coordinator.RestoreLedger(t.Context(), e.GetProfileDirectory("first"), backup),
		"is running",
	)
}

func TestIdleMembersFindReplacedCoordinators(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	e.JoinMember("idle", protocol.RoleAuditor).Close()
	e.JoinMember("retired", protocol.RoleAuditor).Close()
	e.replaceFounder("replacement")
	expected := e.OperatorClient.GetCoordinators()
	requireConnection := func(name string) {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			_, err := e.OpenClient(name).GetDirectory(t.Context(), 0)
			require.NoError(c, err)
		}, time.Minute, 10*time.Millisecond)
		require.Equal(t, expected, e.OpenClient(name).GetCoordinators())
	}
	requireConnection("idle")
	rotateAndRetire(t, e.OperatorClient)
	requireConnection("retired")
}

func TestRebuiltSoleFounderDoesNotFoundTheAllianceAgain(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	e.waitForArchive()
	e.wipeCoordinators()
	markerPath := filepath.Join(e.GetProfileDirectory(e.Coordinators[0].Name), "replica-started")
	require.NoError(t, os.Remove(markerPath))
	// On a loaded machine, the storage node may miss one probe.
	require.Eventually(t, func() bool {
		server, err := coordinator.Open(filepath.Dir(markerPath), nil)
		require.NoError(t, err)
		_, markerError := os.Stat(markerPath)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, server.Run(ctx, listener))
		e.wipeCoordinators()
		return markerError == nil
	}, time.Minute, 10*time.Millisecond)
	e.RestartCoordinator(0)
	e.waitForRefusal("alliance restore")
}

func TestLeaderThatNoStorageNodeReachesStepsDown(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartWithoutStorage(t, 3, 1)
	leader := cluster.Coordinators[cluster.FindLeader()]
	storageNode := cluster.OpenClient(cluster.StorageNodes[0].Name)
	follower := slices.DeleteFunc(slices.Clone(cluster.Coordinators), func(n protocol.Node) bool { return n == leader })[0]
	require.Eventually(t, func() bool {
		current, err := rpc.Call(t.Context(), storageNode, follower.Address, protocol.WatchLeader, protocol.Leader{})
		return err == nil && current.Address != "" && current.Address != leader.Address
	}, time.Minute, 100*time.Millisecond)
}

// stallingListener answers no new connection once isStalled is set.
type stallingListener struct {
	net.Listener
	isStalled atomic.Bool
}

func (l *stallingListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || !l.isStalled.Load() {
			return connection, err
		}
		go func() {
			_, _ = io.Copy(io.Discard, connection)
			_ = connection.Close()
		}()
	}
}

func TestLeaderThatCompletesNoHandshakeStepsDown(t *testing.T) {
	e := startExchange(t, 1, 7)
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := &stallingListener{Listener: socket}
	added, _ := e.addCoordinator("added", listener)
	require.Eventually(t, func() bool {
		return len(coordinatortest.Call(t, e.OperatorClient, protocol.GetCoordinators, protocol.Empty{}).Learners) == 0
	}, time.Minute, 10*time.Millisecond)
	listener.isStalled.Store(true)
	require.Eventually(t, func() bool {
		leader, err := rpc.Call(
			t.Context(),
			e.auditor,
			e.Coordinators[0].Address,
			protocol.WatchLeader,
			protocol.Leader{},
		)
		return err == nil && leader.Address == added.Address
	}, time.Minute, 100*time.Millisecond)
}

func TestResumeAfterTheLossOfEveryDiskRequiresANewPoolID(t *testing.T) {
	e := startExchange(t, 1, 7)
	stopStorageNode := e.runStorageNode()
	backup := e.downloadBackup()
	e.makeLaterChanges()
	stopStorageNode()
	require.NoError(t, os.RemoveAll(e.getDataDirectory(e.StorageNodes[0].Name)))
	e.loseAndRestore(backup)
	e.runStorageNode()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
		require.ErrorContains(c, err, "disk is empty")
	}, time.Minute, 10*time.Millisecond)
	request := protocol.ResumeRequest{AllowsNewPoolID: true}
	require.NotEmpty(t, coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request).NewPoolKey)
}
