package coordinator_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// replaceSoleStorageNode returns once a new, running storage node is the only one in the coordinator's profile.
func (e *exchange) replaceSoleStorageNode() {
	listener, err := net.Listen("tcp", coordinatortest.DrawAddress())
	require.NoError(e.t, err)
	node := protocol.Node{Name: "replacement", Address: listener.Addr().String()}
	issuer, err := pki.LoadIssuer(e.GetProfileDirectory(e.Operator))
	require.NoError(e.t, err)
	profile := e.OperatorClient.Identity.Profile
	profile.Peer, profile.Address = protocol.Peer{Name: node.Name, Role: protocol.RoleStorage}, node.Address
	require.NoError(e.t, issuer.CreateProfile(e.GetProfileDirectory(node.Name), profile))
	coordinatortest.Call(e.t, e.OperatorClient, protocol.ChangeStorageNodes, protocol.StorageChange{
		Add: []protocol.Node{node}, Remove: []string{e.StorageNodes[0].Name},
	})
	server, err := storage.Open(e.GetProfileDirectory(node.Name), storage.Options{})
	require.NoError(e.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	runError := make(chan error, 1)
	go func() { runError <- server.Run(ctx, listener) }()
	e.t.Cleanup(func() {
		cancel()
		require.NoError(e.t, <-runError)
	})
	e.waitForSavedStorageNodes(node)
}

func TestRestoreFromABackupAsksTheStorageNodesOfTheProfile(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 1)
	backup := e.downloadBackup()
	e.replaceSoleStorageNode()
	stopFunctions[0]()
	e.JoinMember("later", protocol.RoleReader)

	e.loseAndRestore(backup)
	e.resumeUnderSamePoolID()
	require.Contains(t, e.listMemberNames(), "later")
}

func TestSilentNodeOfTheProfileBlocksARestoreOnlyWithoutAnArchiveQuorum(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 1)
	backup := e.downloadBackup()
	stopFunctions[0]()
	e.StopCoordinator(0)
	const silentAddress = "127.0.0.1:1"
	require.NoError(t, pki.SaveStorageAddresses(e.GetProfileDirectory(e.Coordinators[0].Name), []string{silentAddress}))

	e.loseAndRestore(backup)
	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.ErrorContains(t, err, "storage node "+silentAddress)
	e.runStorageNode()
	e.resumeUnderSamePoolID()
}
