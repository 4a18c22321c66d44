package coordinator_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/slowtest"
)

// The storage node calls the leader, and the only site calls the other coordinators.
func TestLeaderThatNoSiteReachesStepsDown(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// Package handover bounds the 10 s of each failover on a simulated clock.
	const failoverTimeout = time.Minute
	cluster := coordinatortest.Start(t, 3, 1)
	site := cluster.JoinMember("site", protocol.RoleSite)
	waitForFailover := func() (isServed bool) {
		leaderAddress := cluster.Coordinators[cluster.FindLeader()].Address
		ctx, cancel := context.WithTimeout(t.Context(), failoverTimeout)
		defer cancel()
		for !isServed && rpc.Sleep(ctx, 100*time.Millisecond) == nil {
			for _, node := range cluster.Coordinators {
				if node.Address != leaderAddress {
					_, err := rpc.Call(ctx, site, node.Address, protocol.GetAccount, protocol.Empty{})
					isServed = isServed || err == nil
				}
			}
		}
		return isServed
	}
	coordinatortest.Call(t, site, protocol.GetAccount, protocol.Empty{})
	// A loaded machine can cause an election, so one failover proves nothing.
	for range 10 {
		require.True(t, waitForFailover())
	}
}

func TestLeaderThatNoStorageNodeReachesStepsDown(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	cluster := coordinatortest.Start(t, 3, 1)
	leader := cluster.Coordinators[cluster.FindLeader()]
	cluster.Storage[0].Stop()
	storageNode := cluster.OpenClient(cluster.StorageNodes[0].Name)
	follower := slices.DeleteFunc(slices.Clone(cluster.Coordinators), func(n protocol.Node) bool { return n == leader })[0]
	require.Eventually(t, func() bool {
		current, err := rpc.Call(t.Context(), storageNode, follower.Address, protocol.WatchLeader, protocol.Leader{})
		return err == nil && current.Address != "" && current.Address != leader.Address
	}, time.Minute, 100*time.Millisecond)
}

func TestLeaderThatCompletesNoHandshakeStepsDown(t *testing.T) {
	slowtest.SkipIfShort(t)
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
			e.Auditor,
			e.Coordinators[0].Address,
			protocol.WatchLeader,
			protocol.Leader{},
		)
		return err == nil && leader.Address == added.Address
	}, time.Minute, 100*time.Millisecond)
}

func TestLeaderThatCannotDialTheStorageNodesStepsDown(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	cluster := coordinatortest.Start(t, 3, 1)
	cluster.GetDirectory()
	node := cluster.Storage[0]
	node.Stop()
	listener := &stallingListener{Listener: cluster.OpenListener(node.Address)}
	node.Serve(listener)
	// This command awaits the restart's epoch change, which would otherwise cause a transfer by another rule.
	cluster.InviteMember("reader-after-restart", protocol.RoleReader)
	listener.isStalled.Store(true)
	// A loaded machine can cause an election, so the report must show the reason.
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(cluster.Coordinators, func(coordinator protocol.Node) bool {
			report, _ := rpc.CallNode(
				t.Context(), cluster.OperatorClient, coordinator, protocol.GetNodeReport, protocol.Empty{})
			return report.WasUnreachable
		})
	}, time.Minute, 100*time.Millisecond)
}

// forwardingListener forwards new connections to target once that is set.
type forwardingListener struct {
	net.Listener
	target *atomic.Pointer[string]
}

func (l forwardingListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || l.target.Load() == nil {
			return connection, err
		}
		upstream, err := net.Dial("tcp", *l.target.Load())
		if err != nil {
			_ = connection.Close()
			continue
		}
		forwardBytes := func(destination, source net.Conn) {
			_, _ = io.Copy(destination, source)
			_ = destination.Close()
		}
		go forwardBytes(upstream, connection)
		go forwardBytes(connection, upstream)
	}
}

func TestLeaderWithAWrongClockStepsDown(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, offset := range map[string]time.Duration{"ahead": -pki.CertificateLifetime, "behind": 48 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			// This server answers for both followers, whose replication streams stay open.
			followerClock := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("Date", time.Now().Add(offset).UTC().Format(http.TimeFormat))
			}))
			t.Cleanup(followerClock.Close)
			e := startExchange(t, 1, 7)
			var target atomic.Pointer[string]
			for _, name := range []string{"first", "second"} {
				socket, err := net.Listen("tcp", "127.0.0.1:0")
				require.NoError(t, err)
				e.addCoordinator(name, forwardingListener{socket, &target})
				require.Eventually(t, func() bool {
					group := coordinatortest.Call(t, e.OperatorClient, protocol.GetCoordinators, protocol.Empty{})
					return len(group.Learners) == 0
				}, time.Minute, 10*time.Millisecond)
			}
			require.NoError(t, e.TakeStorageListener(0).Close()) // The storage node's clock would vote too.
			target.Store(new(followerClock.Listener.Addr().String()))
			founder := e.Coordinators[0].Address
			require.Eventually(t, func() bool {
				leader, err := rpc.Call(t.Context(), e.Auditor, founder, protocol.WatchLeader, protocol.Leader{})
				return err == nil && leader.Address != "" && leader.Address != founder
			}, time.Minute, 100*time.Millisecond)
		})
	}
}
