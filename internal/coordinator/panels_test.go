package coordinator

import (
	"context"
	"net"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/leader"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// A leader that was paused still has its state, while another may have decided the release.
func TestPollReportsPendingOnlyWithConfirmedLeadership(t *testing.T) {
	t.Parallel()
	var listeners []net.Listener
	var addresses []string
	for range 4 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	directory := t.TempDir()
	genesis, err := pki.CreateAlliance(directory, addresses[:3], addresses[3:])
	require.NoError(t, err)
	server, err := Open(filepath.Join(directory, genesis.Coordinators[0].Name), nil)
	require.NoError(t, err)
	runError := make(chan error, 1)
	go func() { runError <- server.Run(t.Context(), listeners[0]) }()
	t.Cleanup(func() { require.NoError(t, <-runError) })

	deposed := &leadership{ctx: context.Background()}
	_, err = server.waitForVerdict(
		t.Context(),
		deposed,
		&leader.VerdictWait{Pending: protocol.Release{State: protocol.StatePending}},
	)
	require.Equal(t, protocol.CodeNotLeader, protocol.GetCode(err))
}
