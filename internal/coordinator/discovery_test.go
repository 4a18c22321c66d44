package coordinator_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestInvitationOutlivesItsCoordinators(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	invitation := e.InviteMember("late", protocol.RoleReader)
	e.replaceFounder("replacement")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	err := rpc.JoinAlliance(ctx, e.GetProfileDirectory("late"), invitation, nil)
	require.NoError(t, err)
	require.Equal(t, e.OperatorClient.GetCoordinators(), e.OpenClient("late").GetCoordinators())
}

func TestIdleOperatorInvitesToTheCurrentCoordinators(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	e.JoinMember("idle", protocol.RoleOperator).Close()
	e.replaceFounder("replacement")
	peer := protocol.Peer{Name: "late", Role: protocol.RoleReader}
	invitation, err := e.OpenClient("idle").PrepareInvitation(t.Context(), peer)
	require.NoError(t, err)
	require.Equal(t, e.OperatorClient.GetCoordinators(), invitation.Profile.Coordinators)
	require.Equal(t, rpc.ListAddresses(e.StorageNodes), invitation.StorageAddresses)
}

func TestUnusedProfilesFindReplacedCoordinators(t *testing.T) {
	e := startExchange(t, 1, 7)
	issuer, err := pki.LoadIssuer(e.GetProfileDirectory(e.Operator))
	require.NoError(t, err)
	profile := e.OperatorClient.Identity.Profile
	require.NoError(t, issuer.CreateProfile(e.GetProfileDirectory("issued"), profile))
	founding := os.DirFS(e.GetProfileDirectory(e.StorageNodes[0].Name))
	require.NoError(t, os.CopyFS(e.GetProfileDirectory("founding"), founding))
	e.runStorageNode()
	e.replaceFounder("replacement")
	addresses, err := pki.LoadStorageAddresses(e.GetProfileDirectory("founding"))
	require.NoError(t, err)
	require.Equal(t, rpc.ListAddresses(e.StorageNodes), addresses)
	_, err = e.OpenClient("issued").GetDirectory(t.Context(), 0)
	require.NoError(t, err)
}

func TestAddedCoordinatorRestoresFromAnArchive(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	e.waitForArchive()
	stopReplacement := e.replaceFounder("replacement")
	stopReplacement()
	directory := e.GetProfileDirectory("replacement")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, pki.DataDirectory)))

	require.NoError(t, coordinator.RestoreLedger(t.Context(), directory, nil))
}

// waitForSavedStorageNodes returns once the profile of the first coordinator lists exactly nodes.
func (e *exchange) waitForSavedStorageNodes(nodes ...protocol.Node) {
	require.Eventually(e.t, func() bool {
		addresses, _ := pki.LoadStorageAddresses(e.GetProfileDirectory(e.Coordinators[0].Name))
		return slices.Equal(rpc.ListAddresses(nodes), addresses)
	}, 20*time.Second, 10*time.Millisecond)
}

func TestEmptyCoordinatorRestoresFromTheArchiveOfADrainingNode(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	stopValidators := e.StartValidators(e.sites, nil)
	e.publishRelease(e.sites[0], "undrained") // It has no shards, so it blocks the migration.
	stopValidators()
	added := protocol.Node{Name: "silent", Address: "127.0.0.1:1"}
	coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, protocol.StorageChange{
		Add: []protocol.Node{added}, Remove: []string{e.StorageNodes[0].Name},
	})
	e.waitForSavedStorageNodes(e.StorageNodes[0], added)
	e.waitForArchive()
	e.wipeCoordinators()
	require.NoError(t, coordinator.RestoreLedger(t.Context(), e.GetProfileDirectory(e.Coordinators[0].Name), nil))
}

func TestEmptyCoordinatorIgnoresTheArchiveOfARemovedFoundingNode(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	e.removeStorageNode(2)
	e.waitForSavedStorageNodes(e.StorageNodes[:2]...)
	require.False(t, e.getArchiveEnd(2).IsZero())
	stopFunctions[0]()
	stopFunctions[1]()
	e.wipeCoordinators()
	directory := e.GetProfileDirectory(e.Coordinators[0].Name)
	err := coordinator.RestoreLedger(t.Context(), directory, nil)
	require.ErrorContains(t, err, "no storage node supplied one")
	require.ErrorContains(t, err, e.StorageNodes[0].Name)
	e.runStorageNodeAt(0)
	require.NoError(t, coordinator.RestoreLedger(t.Context(), directory, nil))
}
