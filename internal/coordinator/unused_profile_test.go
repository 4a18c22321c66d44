package coordinator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// With no other node running, the profile is indistinguishable from that of a new alliance.
func TestIsolatedFounderFromAnUnusedProfileAcknowledgesNothing(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.wipeCoordinators()
	require.NoError(t, os.Remove(filepath.Join(e.GetProfileDirectory(e.Coordinators[0].Name), "replica-started")))
	e.RestartCoordinator(0)
	peer := protocol.Peer{Name: "late", Role: protocol.RoleSite}
	_, err := e.OperatorClient.InviteMember(t.Context(), peer, ledgertest.SiteCap)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}
