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
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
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
			profile, err := profilestore.Load(e.GetProfileDirectory(name))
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
	require.NoError(t, enrollment.RotateKeys(t.Context(), e.OperatorClient))
	require.NoError(t, enrollment.FollowRotation(t.Context(), e.OpenClient("first")))

	stopFirst()
	e.EraseDisk("first")
	// The other coordinators are a majority, and may begin their own epoch first.
	var report *restore.Report
	e.WaitUntil(func(collector *assert.CollectT) {
		var err error
		report, err = coordinator.RestoreLedger(t.Context(), e.GetProfileDirectory("first"), restore.Options{})
		require.NoError(collector, err)
	})
	require.Empty(t, report.SilentCoordinators)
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

func TestInvitationOutlivesItsCoordinators(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	invitation := e.InviteMember("late", protocol.RoleReader)
	e.replaceFounder("replacement")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	err := enrollment.JoinAlliance(ctx, e.GetProfileDirectory("late"), invitation, nil)
	require.NoError(t, err)
	require.Equal(t, e.OperatorClient.GetCoordinators(), e.OpenClient("late").GetCoordinators())
}

func TestIdleOperatorInvitesToTheCurrentCoordinators(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	e.JoinMember("idle", protocol.RoleOperator).Close()
	e.replaceFounder("replacement")
	peer := protocol.Peer{Name: "late", Role: protocol.RoleReader}
	invitation, err := enrollment.PrepareInvitation(t.Context(), e.OpenClient("idle"), peer)
	require.NoError(t, err)
	require.Equal(t, e.OperatorClient.GetCoordinators(), invitation.Profile.Coordinators)
	require.Equal(t, rpc.ListAddresses(e.StorageNodes), invitation.StorageAddresses)
}

func TestUnusedProfilesFindReplacedCoordinators(t *testing.T) {
	e := startExchange(t, 1, 7)
	issuer, err := pki.LoadIssuer(e.GetProfileDirectory(e.Operator))
	require.NoError(t, err)
	profile := e.OperatorClient.Identity.Profile
	require.NoError(t, issuer.CreateProfile(e.GetProfileDirectory("issued"), profile))
	founding := os.DirFS(e.GetProfileDirectory(e.StorageNodes[0].Name))
	require.NoError(t, os.CopyFS(e.GetProfileDirectory("founding"), founding))
	e.runStorageNode()
	e.replaceFounder("replacement")
	addresses, err := profilestore.LoadStorageAddresses(e.GetProfileDirectory("founding"))
	require.NoError(t, err)
	require.Equal(t, rpc.ListAddresses(e.StorageNodes), addresses)
	_, err = e.OpenClient("issued").GetDirectory(t.Context(), 0)
	require.NoError(t, err)
}

func TestAddedCoordinatorRestoresFromAnArchive(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	stopReplacement := e.replaceFounder("replacement")
	stopReplacement()
	directory := e.GetProfileDirectory("replacement")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, profilestore.DataDirectory)))

	_, err := coordinator.RestoreLedger(t.Context(), directory, restore.Options{})
	require.NoError(t, err)
}

func TestMemberFindsCoordinatorsDespiteAnOutdatedStorageNode(t *testing.T) {
	const trialCount = 100
	cluster := coordinatortest.Start(t, 1, 3)
	operator := cluster.JoinMember("deputy", protocol.RoleOperator)
	removedAddresses := []string{coordinatortest.DrawAddress()}
	for index, node := range cluster.StorageNodes {
		client := cluster.OpenClient(node.Name)
		if index == 0 {
			client.SetCoordinators(removedAddresses)
		}
		router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
		rpc.ServeCoordinatorAddresses(router, client)
		listener := cluster.TakeStorageListener(index)
		serveError := make(chan error, 1)
		go func() { serveError <- rpc.Serve(t.Context(), listener, client.Identity.NewServerTLSConfig(), router) }()
		t.Cleanup(func() { require.NoError(t, <-serveError) })
	}
	operator.RecordStorageNodes(cluster.StorageNodes)
	operator.SetCoordinators(removedAddresses)

	successCount := 0
	for range trialCount {
		if slices.Contains(operator.FindCoordinators(t.Context()), cluster.Coordinators[0].Address) {
			successCount++
		}
	}
	require.Positive(t, successCount)
	require.Equal(t, trialCount, successCount)
}
