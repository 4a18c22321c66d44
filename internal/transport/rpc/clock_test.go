package rpc_test

import (
	"context"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// serveWithClockOffset serves a profile with an empty router, and verifies certificates at the time plus offset.
func serveWithClockOffset(t *testing.T, profileDirectory string, offset time.Duration) (address string) {
	identity, err := pki.LoadIdentity(profileDirectory)
	require.NoError(t, err)
	config := identity.NewServerTLSConfig()
	config.GetConfigForClient = nil
	config.Time = func() time.Time { return time.Now().Add(offset) }
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	serveError := make(chan error, 1)
	go func() { serveError <- rpc.Serve(t.Context(), listener, config, router) }()
	t.Cleanup(func() { require.NoError(t, <-serveError) })
	return listener.Addr().String()
}

func TestCallFailsOverFromANodeWithAWrongClock(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 1)
	leader := alliance.Coordinators[0]
	rpc.Handle(leader.Router, protocol.GetAccountPage, acceptCall[protocol.AccountPageRequest, protocol.Account])
	callFollowerFirst := func(offset time.Duration) error {
		directory := alliance.Operator.Identity.Directory
		follower := serveWithClockOffset(t, filepath.Join(filepath.Dir(directory), "coordinator-1"), offset)
		identity, err := pki.LoadIdentity(directory)
		require.NoError(t, err)
		identity.Coordinators = []string{follower}
		client := rpc.NewClient(identity)
		defer client.Close()
		client.SetCoordinators([]string{follower, leader.Address})
		_, err = rpc.CallLeader(t.Context(), client, protocol.GetAccountPage, protocol.AccountPageRequest{})
		return err
	}
	require.NoError(t, callFollowerFirst(0))
	// A connection reset can overtake the TLS alert, and is retried.
	for _, offset := range []time.Duration{-48 * time.Hour, -2 * pki.CertificateLifetime, 2 * pki.CertificateLifetime} {
		for range 20 {
			require.NoError(t, callFollowerFirst(offset), "offset %s", offset)
		}
	}
}
