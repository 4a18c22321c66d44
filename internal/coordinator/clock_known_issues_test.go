package coordinator_test

import (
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
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/keys/future-dated-certificates.md.
func TestLeaderOfTwoCoordinatorsDetectsItsWrongClock(t *testing.T) {
	e := startExchange(t, 1, 7)
	var target atomic.Pointer[string]
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	e.addCoordinator("follower", forwardingListener{socket, &target})
	require.Eventually(t, func() bool {
		return len(coordinatortest.Call(t, e.OperatorClient, protocol.GetCoordinators, protocol.Empty{}).Learners) == 0
	}, time.Minute, 10*time.Millisecond)
	// This server answers for the follower and for the storage node, which could break the tie.
	correctClock := &httptest.Server{Listener: e.TakeStorageListener(0), Config: &http.Server{
		ReadHeaderTimeout: time.Minute,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Date", time.Now().Add(-pki.CertificateLifetime).UTC().Format(http.TimeFormat))
		}),
	}}
	correctClock.StartTLS()
	t.Cleanup(correctClock.Close)
	target.Store(new(correctClock.Listener.Addr().String()))

	hasWrongClock := e.Servers[0].IsLeaderWithWrongClock(t.Context())
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, hasWrongClock) })
}
