package coordinator_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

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
			target.Store(new(followerClock.Listener.Addr().String()))
			founder := e.Coordinators[0].Address
			require.Eventually(t, func() bool {
				leader, err := rpc.Call(t.Context(), e.Auditor, founder, protocol.WatchLeader, protocol.Leader{})
				return err == nil && leader.Address != "" && leader.Address != founder
			}, time.Minute, 100*time.Millisecond)
		})
	}
}
