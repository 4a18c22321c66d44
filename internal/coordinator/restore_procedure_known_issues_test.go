package coordinator_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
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

// See journal/backup-restore-ignores-saved-storage-nodes.md.
func TestRestoreFromABackupAsksTheStorageNodesOfTheProfile(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 1)
	backup := e.downloadBackup()
	e.replaceSoleStorageNode()
	stopFunctions[0]()
	e.JoinMember("later", protocol.RoleReader)

	e.loseAndRestore(backup)
	coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{AllowsNewPoolID: true})
	names := e.listMemberNames()
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, names, "later") })
}

// See journal/resume-pool-key-after-retirement.md.
func TestCheckpointOfANewPoolIDStaysValidAfterARetirementAndARestore(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	stopFunctions[2]()
	e.loseAndRestore(nil)
	request := protocol.ResumeRequest{AllowsNewPoolID: true}
	firstKey := coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request).NewPoolKey
	checkpoint := e.getLatestCheckpoint()
	verifyCheckpoint := func(poolKey string) error {
		verifier, err := e.OperatorClient.Identity.PoolVerifier.WithPoolKey(poolKey)
		if err == nil {
			_, err = poollog.OpenCheckpoint(checkpoint, verifier.WithRetiredKeys())
		}
		return err
	}
	e.runStorageNodeAt(2)
	rotateAndRetire(t, e.OperatorClient)
	require.NoError(t, verifyCheckpoint(firstKey))

	e.loseAndRestore(nil)
	request = protocol.ResumeRequest{Checkpoints: []string{checkpoint}}
	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, request)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	secondKey := coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{}).NewPoolKey
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, verifyCheckpoint(secondKey)) })
}

// See journal/no-revocation-before-resume.md.
func TestInvitationsAndKeysCanBeRevokedBeforeResume(t *testing.T) {
	t.Parallel()
	e, _ := startWithArchives(t, 1)
	e.InviteMember("deputy", protocol.RoleOperator)
	e.loseAndRestore(nil)
	for hasMore := true; hasMore; {
		hasMore = coordinatortest.Call(t, e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{}).HasMore
	}

	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.CancelInvitation, "deputy")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	request := protocol.InviteRequest{Peer: e.auditor.Identity.Peer, TokenDigest: ledgertest.MakeDigest("new key")}
	_, err = rpc.CallLeader(t.Context(), e.OperatorClient, protocol.ReplaceKey, request)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
