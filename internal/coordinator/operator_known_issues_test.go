package coordinator_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

func TestStolenAuthorityCannotReplaceTheKeyOfAStorageNode(t *testing.T) {
	e := startExchange(t, 1, 7)
	stopStorageNode := e.runStorageNode()
	rotateAndRetire(t, e.OperatorClient)
	peer := protocol.Peer{Name: e.StorageNodes[0].Name, Role: protocol.RoleStorage}
	require.Eventually(t, func() bool {
		identity, err := pki.LoadIdentity(e.GetProfileDirectory(peer.Name))
		return err == nil && len(identity.GetKeyHistory()) == 2 && !identity.IsConfirmationDue()
	}, time.Minute, 10*time.Millisecond)
	stopStorageNode()

	issuer, err := pki.LoadIssuer(e.GetProfileDirectory(e.Coordinators[0].Name))
	require.NoError(t, err)
	impostor := openImpostor(t, e.Cluster, issuer, peer)
	_, _ = rpc.CallLeader(t.Context(), impostor, protocol.ConfirmGeneration, protocol.Empty{}) // A fix may refuse it.
	rotateAndRetire(t, e.OperatorClient)

	request, err := impostor.Identity.CreateReissueRequest()
	require.NoError(t, err)
	_, err = rpc.CallLeader(t.Context(), openAnonymousClient(t, e.Cluster), protocol.ReissueCertificate, request)
	require.False(t, err != nil && protocol.IsTransient(err), "%v", err)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err))
	})
}

func TestAddedCoordinatorRestoresFromAnArchive(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	e.waitForArchive()
	stopReplacement := e.replaceFounder("replacement")
	stopReplacement()
	directory := e.GetProfileDirectory("replacement")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, pki.DataDirectory)))

	err := coordinator.RestoreLedger(t.Context(), directory, nil)
	if err != nil {
		require.ErrorContains(t, err, "no storage node supplied one")
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
