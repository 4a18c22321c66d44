package coordinator_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func (e *exchange) waitForStorageConfirmation() {
	require.Eventually(e.t, func() bool {
		identity, err := pki.LoadIdentity(e.GetProfileDirectory(e.StorageNodes[0].Name))
		return err == nil && !identity.IsConfirmationDue() &&
			len(identity.GetKeyHistory()) == len(e.OperatorClient.Identity.GetKeyHistory())
	}, time.Minute, 10*time.Millisecond)
}

func TestStorageNodeConfirmsOnlyTheKeyAtItsAddress(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	rotateAndRetire(t, e.OperatorClient)
	e.waitForStorageConfirmation()
	issuer, err := pki.LoadIssuer(e.GetProfileDirectory(e.Coordinators[0].Name))
	require.NoError(t, err)
	peer := protocol.Peer{Name: e.StorageNodes[0].Name, Role: protocol.RoleStorage}
	impostor := openImpostor(t, e.Cluster, issuer, peer)
	require.Equal(t, protocol.CodeForbidden, getRefusal(t, impostor, protocol.ConfirmGeneration, protocol.Empty{}))
	rotateAndRetire(t, e.OperatorClient)
	e.waitForStorageConfirmation()
}

// A repeated 'alliance add-node' with another --output creates such a profile.
func TestNewKeyAtAStorageAddressIsAuditedAndFollowsARotation(t *testing.T) {
	e := startExchange(t, 1, 7)
	stopStorageNode := e.runStorageNode()
	rotateAndRetire(t, e.OperatorClient)
	e.waitForStorageConfirmation()
	stopStorageNode()

	directory := e.GetProfileDirectory(e.StorageNodes[0].Name)
	profile, err := pki.LoadProfile(directory)
	require.NoError(t, err)
	issuer, err := pki.LoadIssuer(e.OperatorClient.Identity.Directory)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, issuer.CreateProfile(directory, profile))
	e.runStorageNode()
	e.waitForStorageConfirmation()

	var export bytes.Buffer
	_, err = audit.Export(t.Context(), e.Auditor, &export)
	require.NoError(t, err)
	report, err := audit.Verify(&export, e.Auditor.Identity.PoolVerifier, nil)
	require.NoError(t, err)
	action := report.Actions[len(report.Actions)-1]
	require.Equal(t, profile.Name, action.Actor)
	require.Contains(t, action.Description, "another certificate key")
	rotateAndRetire(t, e.OperatorClient)
	e.waitForStorageConfirmation()
}

func TestJoinWithANewKeyResumesAfterEachWrite(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	operator, reader := cluster.OperatorClient, cluster.JoinMember("reader", protocol.RoleReader).Identity
	revokedKey, err := os.ReadFile(filepath.Join(reader.Directory, "key.pem"))
	require.NoError(t, err)
	invitation := operator.Identity.NewInvitation(reader.Peer, operator.GetCoordinators())
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	coordinatortest.Call(t, operator, protocol.ReplaceKey, invitation.NewRequest(budget.Budget{}))

	// The first attempt ends before its request, so key.pem still holds the revoked key.
	_, err = pki.PrepareIdentity(reader.Directory, invitation)
	require.NoError(t, err)
	pendingPaths, err := filepath.Glob(filepath.Join(reader.Directory, "key-*.pem"))
	require.NoError(t, err)
	require.Len(t, pendingPaths, 1)
	newKey, err := os.ReadFile(pendingPaths[0])
	require.NoError(t, err)
	repeatJoin := func() {
		require.NoError(t, rpc.JoinAlliance(t.Context(), reader.Directory, invitation, nil))
		require.NoError(t, callOnce(t, cluster, cluster.OpenClient("reader")))
		require.NoFileExists(t, pendingPaths[0])
	}
	repeatJoin()

	require.NoError(t, os.Remove(filepath.Join(reader.Directory, "profile.json")))
	repeatJoin()
	for _, installedKey := range [][]byte{revokedKey, newKey} {
		require.NoError(t, os.WriteFile(pendingPaths[0], newKey, 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(reader.Directory, "key.pem"), installedKey, 0o600))
		repeatJoin()
	}
}

func TestStolenAuthorityCannotReplaceTheKeyOfAStorageNode(t *testing.T) {
	t.Parallel()
	e := &exchange{&coordinatortest.Exchange{Cluster: coordinatortest.Start(t, 1, 3)}, t}
	stopStorageNode := e.runStorageNode()
	rotateAndRetire(t, e.OperatorClient)
	peer := protocol.Peer{Name: e.StorageNodes[0].Name, Role: protocol.RoleStorage}
	e.waitForStorageConfirmation()
	stopStorageNode()

	issuer, err := pki.LoadIssuer(e.GetProfileDirectory(e.Coordinators[0].Name))
	require.NoError(t, err)
	impostor := openImpostor(t, e.Cluster, issuer, peer)
	_, err = rpc.Call(t.Context(), impostor, e.Coordinators[0].Address, protocol.ConfirmGeneration, protocol.Empty{})
	require.ErrorContains(t, err, "must answer at")
	rotateAndRetire(t, e.OperatorClient)

	request, err := impostor.Identity.CreateReissueRequest()
	require.NoError(t, err)
	_, err = rpc.CallLeader(t.Context(), openAnonymousClient(t, e.Cluster), protocol.ReissueCertificate, request)
	require.False(t, err != nil && protocol.IsTransient(err), "%v", err)
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err))
}

func TestJoinWithANewKeyCanBeRepeated(t *testing.T) {
	e := startExchange(t, 1, 7)
	reader := e.JoinMember("rekeyed", protocol.RoleReader).Identity
	invitation := e.OperatorClient.Identity.NewInvitation(reader.Peer, e.OperatorClient.GetCoordinators())
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	coordinatortest.Call(t, e.OperatorClient, protocol.ReplaceKey, invitation.NewRequest(budget.Budget{}))
	// The caller is interrupted after this call has saved the certificate.
	require.NoError(t, rpc.JoinAlliance(t.Context(), reader.Directory, invitation, nil))
	err := rpc.JoinAlliance(t.Context(), reader.Directory, invitation, nil)
	require.NoError(t, err)
}
