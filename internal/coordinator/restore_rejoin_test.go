package coordinator_test

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/keys/join-before-resume-readmits-a-lost-join.md.
func TestJoinBeforeResumeAdmitsNoKeyOfALostJoin(t *testing.T) {
	e := startExchange(t, 1, 7)
	backup := e.downloadBackup()
	lost := e.JoinMember("deputy", protocol.RoleOperator)
	e.copyToStorageNode(0)
	e.deleteArchive()
	e.loseAndRestore(backup)
	e.runStorageNode()
	coordinatortest.Call(t, e.OperatorClient, protocol.ListMembers, protocol.Empty{})
	require.NoError(t, os.RemoveAll(e.GetProfileDirectory("deputy")))
	rejoined := e.JoinMember("deputy", protocol.RoleOperator)
	require.Equal(t, protocol.CodeForbidden, getRefusal(t, lost, protocol.ListMembers, protocol.Empty{}))
	e.resumeUnderSamePoolID()

	require.Empty(t, getRefusal(t, rejoined, protocol.ListMembers, protocol.Empty{}))
	code := getRefusal(t, lost, protocol.ListMembers, protocol.Empty{})
	require.Equal(t, protocol.CodeForbidden, code)
}

var deputyPeer = protocol.Peer{Name: "deputy", Role: protocol.RoleOperator}

// redeemInvitation joins in the named profile directory, with a new key unless that directory has one.
func (e *exchange) redeemInvitation(invitation pki.Invitation, profileName string) *rpc.Client {
	require.NoError(e.t, rpc.JoinAlliance(e.t.Context(), e.GetProfileDirectory(profileName), invitation, nil))
	return e.OpenClient(profileName)
}

// beginRestoreWithoutArchives returns once the storage node has the restored directory.
func (e *exchange) beginRestoreWithoutArchives(backup io.Reader) (stopStorageNode func()) {
	e.copyToStorageNode(0)
	e.deleteArchive()
	e.loseAndRestore(backup)
	stopStorageNode = e.runStorageNode()
	coordinatortest.Call(e.t, e.OperatorClient, protocol.ListMembers, protocol.Empty{})
	client := e.OpenClient(e.Coordinators[0].Name)
	_, err := rpc.Call(e.t.Context(), client, e.StorageNodes[0].Address, protocol.ListLostDecisions, protocol.Empty{})
	require.NoError(e.t, err)
	return stopStorageNode
}

// loseRedemption begins a restore from a backup in which the returned invitation is open.
func (e *exchange) loseRedemption() pki.Invitation {
	invitation, err := e.OperatorClient.InviteMember(e.t.Context(), deputyPeer, budget.Budget{})
	require.NoError(e.t, err)
	backup := e.downloadBackup()
	e.redeemInvitation(invitation, "first")
	e.beginRestoreWithoutArchives(backup)
	return invitation
}

func (e *exchange) replaceDeputyKey(profileName string) *rpc.Client {
	invitation := e.OperatorClient.Identity.NewInvitation(deputyPeer, e.OperatorClient.GetCoordinators())
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	coordinatortest.Call(e.t, e.OperatorClient, protocol.ReplaceKey, invitation.NewRequest(budget.Budget{}))
	return e.redeemInvitation(invitation, profileName)
}

// See journal/bugs/keys/used-invitation-redeemed-before-resume.md.
func TestResumeRevokesASecondRedemptionWithAnotherKey(t *testing.T) {
	e := startExchange(t, 1, 7)
	invitation := e.loseRedemption()
	second := e.redeemInvitation(invitation, "second")
	changes := e.resumeUnderSamePoolID()

	require.Equal(t, protocol.CodeForbidden, getRefusal(t, second, protocol.ListMembers, protocol.Empty{}))
	require.Contains(t, changes, "revoked the keys of deputy")
	require.Empty(t, getRefusal(t, e.replaceDeputyKey("third"), protocol.ListMembers, protocol.Empty{}))
}

func TestResumeKeepsASecondRedemptionWithTheSameKey(t *testing.T) {
	e := startExchange(t, 1, 7)
	invitation := e.loseRedemption()
	key, err := os.ReadFile(pki.GetKeyPath(e.GetProfileDirectory("first")))
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(e.GetProfileDirectory("second"), 0o700))
	require.NoError(t, os.WriteFile(pki.GetKeyPath(e.GetProfileDirectory("second")), key, 0o600))
	second := e.redeemInvitation(invitation, "second")

	require.NotContains(t, e.resumeUnderSamePoolID(), "deputy")
	require.Empty(t, getRefusal(t, second, protocol.ListMembers, protocol.Empty{}))
}

// See journal/bugs/recovery/resume-revokes-a-replaced-key-again.md.
func TestResumeKeepsAKeyReplacementThatAStorageNodeMissed(t *testing.T) {
	e := startExchange(t, 1, 7)
	backup := e.downloadBackup()
	refused := []*rpc.Client{e.JoinMember("deputy", protocol.RoleOperator), e.replaceDeputyKey("lost")}
	stopStorageNode := e.beginRestoreWithoutArchives(backup)
	stopStorageNode()
	invitation, err := e.OperatorClient.InviteMember(t.Context(), deputyPeer, budget.Budget{})
	require.NoError(t, err)
	refused = append(refused, e.redeemInvitation(invitation, "rejoined"))
	replacement := e.replaceDeputyKey("replacement")
	e.runStorageNode()

	require.NotContains(t, e.resumeUnderSamePoolID(), "deputy")
	require.Empty(t, getRefusal(t, replacement, protocol.ListMembers, protocol.Empty{}))
	for _, client := range refused {
		require.Equal(t, protocol.CodeForbidden, getRefusal(t, client, protocol.ListMembers, protocol.Empty{}))
	}
}
