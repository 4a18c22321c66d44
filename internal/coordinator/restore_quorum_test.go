package coordinator_test

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// waitForSilentNodes returns after an attempt of the roll forward that some storage node did not answer.
func (e *exchange) waitForSilentNodes() {
	require.NotEmpty(
		e.t,
		coordinatortest.Call(e.t, e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{}).Problems,
	)
}

func (e *exchange) runEmptyStorageNode(index int) {
	require.NoError(e.t, os.RemoveAll(e.getDataDirectory(e.StorageNodes[index].Name)))
	e.runStorageNodeAt(index)
}

func (e *exchange) listMemberNames() (names []string) {
	for _, member := range e.GetDirectory().Members {
		names = append(names, member.Name)
	}
	return names
}

func TestRevokedOperatorChangesNoRestoreBeforeTheArchivesAnswer(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	revoked := e.JoinMember("deputy", protocol.RoleOperator)
	backup := e.downloadBackup()
	coordinatortest.Call(t, e.OperatorClient, protocol.ReplaceKey, protocol.InviteRequest{
		Peer: revoked.Identity.Peer, TokenDigest: ledgertest.MakeDigest("new key"),
	})
	for _, stop := range stopFunctions {
		stop()
	}
	e.loseAndRestore(backup)
	e.waitForSilentNodes()

	address := e.Coordinators[0].Address
	removal := protocol.StorageChange{Remove: []string{e.StorageNodes[2].Name}}
	_, err := rpc.Call(t.Context(), revoked, address, protocol.ChangeStorageNodes, removal)
	require.ErrorContains(t, err, "founding operator")
	_, err = rpc.Call(t.Context(), revoked, address, protocol.CatchUp, protocol.CatchUpRequest{AllowsNewPoolID: true})
	require.ErrorContains(t, err, "founding operator")

	for index := range e.StorageNodes {
		e.runStorageNodeAt(index)
	}
	e.resumeUnderSamePoolID()
	require.Equal(t, e.StorageNodes, e.GetDirectory().GetTargetNodes())
	require.Equal(t, protocol.CodeForbidden, getRefusal(t, revoked, protocol.GetStatus, protocol.Empty{}))
}

func TestRestoreWithoutArchivesRefusesARevokedKeyBeforeResume(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 1)
	revoked := e.JoinMember("deputy", protocol.RoleOperator)
	backup := e.downloadBackup()
	coordinatortest.Call(t, e.OperatorClient, protocol.ReplaceKey, protocol.InviteRequest{
		Peer: revoked.Identity.Peer, TokenDigest: ledgertest.MakeDigest("new key"),
	})
	stopFunctions[0]()
	e.copyToStorageNode(0)
	e.deleteArchive()
	e.loseAndRestore(backup)
	e.runStorageNode()
	coordinatortest.Call(t, e.OperatorClient, protocol.ListMembers, protocol.Empty{})
	code := getRefusal(t, revoked, protocol.ListMembers, protocol.Empty{})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, code) })
}

func TestSecondOperatorFinishesARestoreWithAMajorityOfTheArchives(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	backup := e.downloadBackup()
	e.OperatorClient = e.JoinMember("deputy", protocol.RoleOperator)
	stopFunctions[2]()
	e.loseAndRestore(backup)
	e.removeStorageNode(2)
	e.resumeUnderSamePoolID()
}

func TestSecondOperatorWaivesArchivesInPlaceOfASuspendedFounder(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 1)
	e.OperatorClient = e.JoinMember("deputy", protocol.RoleOperator)
	e.setSuspension(e.Operator, true)
	stopFunctions[0]()
	e.loseAndRestore(nil)
	e.requireNewPoolID()
}

func TestRestoreFromHalfOfTheArchivesRequiresANewPoolID(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 4)
	backup := e.downloadBackup()
	stopFunctions[0]()
	stopFunctions[1]()
	e.JoinMember("later", protocol.RoleReader)
	stopFunctions[2]()
	stopFunctions[3]()
	e.loseAndRestore(backup)
	e.runStorageNodeAt(0)
	e.runStorageNodeAt(1)
	e.runEmptyStorageNode(2)
	e.runEmptyStorageNode(3)
	e.requireNewPoolID()
}

func TestRestoreFromAMinorityOfTheEarlierMembershipRequiresANewPoolID(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartWithoutStorage(t, 1, 5)
	e := &exchange{Cluster: cluster, t: t}
	sites := cluster.AddSites(simulator.LabSchema(), 7)
	cluster.StartValidators(sites, nil)
	cluster.CalibrateTable(sites)
	e.registrar = cluster.NewRegistrar()
	e.publishRelease(sites[0], "undrained") // It has no shards, so it blocks the migration.
	for _, node := range e.Storage {
		node.Stop()
	}
	e.removeStorageNode(3)
	e.removeStorageNode(4)
	for index := range 2 {
		e.runStorageNodeAt(index)
		require.Eventually(t, func() bool { return !e.getArchiveEnd(index).IsZero() }, time.Minute, 10*time.Millisecond)
	}
	require.Len(t, e.GetDirectory().StorageNodes, 5)
	e.loseAndRestore(e.downloadBackup())
	e.runEmptyStorageNode(2)
	e.requireNewPoolID()
}

func TestRepeatedRestoreKeepsAnArchiveThatReturnedBeforeResume(t *testing.T) {
	for name, usesOwnDisk := range map[string]bool{"own disk": true, "backup": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, stopFunctions := startWithArchives(t, 3)
			backup, secondBackup := e.downloadBackup(), e.downloadBackup()
			stopFunctions[0]()
			stopFunctions[1]()
			e.JoinMember("later", protocol.RoleReader)
			stopFunctions[2]()
			e.loseAndRestore(backup)
			e.runStorageNodeAt(0)
			e.runStorageNodeAt(1)
			e.removeStorageNode(2)
			require.Eventually(t, func() bool {
				return !coordinatortest.Call(t, e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{}).HasMore
			}, time.Minute, 10*time.Millisecond)
			e.runStorageNodeAt(2)
			e.waitForLossReport()

			if usesOwnDisk {
				secondBackup = nil
			}
			e.loseAndRestore(secondBackup)
			changes := e.resumeUnderSamePoolID()
			require.Contains(t, e.listMemberNames(), "later")
			require.Contains(t, changes, "was not resumed")
			require.Equal(t, e.StorageNodes[:2], e.GetDirectory().GetTargetNodes())
		})
	}
}

func TestArchiveOfAnEarlierEpochDoesNotReplaceAResumedLedger(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	backup := e.downloadBackup()
	stopFunctions[0]()
	stopFunctions[1]()
	e.JoinMember("lost", protocol.RoleReader)
	stopFunctions[2]()
	e.loseAndRestore(backup)
	e.runStorageNodeAt(0)
	e.runStorageNodeAt(1)
	e.requireNewPoolID()
	e.JoinMember("later", protocol.RoleReader)
	e.StopCoordinator(0)
	e.runStorageNodeAt(2)
	e.loseAndRestore(nil)
	coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.Contains(t, e.listMemberNames(), "later")
}

func TestRestoreReissuesNoCertificateFromADirectoryThatPredatesTheRotation(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 2)
	backup := e.downloadBackup()
	stopFunctions[1]()
	e.removeStorageNode(1)
	rotateAndRetire(t, e.OperatorClient)
	identity, err := pki.PrepareIdentity(t.TempDir(), e.InviteMember("invited", protocol.RoleReader))
	require.NoError(t, err)
	identity.Role = protocol.RoleAnonymous
	anonymous := rpc.NewClient(identity)
	defer anonymous.Close()
	stopFunctions[0]()
	e.loseAndRestore(backup)
	e.runStorageNodeAt(1)
	e.waitForSilentNodes()

	removed := e.OpenClient(e.StorageNodes[1].Name)
	require.NoError(t, removed.Identity.AppendKeyChanges(e.OperatorClient.Identity.GetKeyHistory()))
	request, err := removed.Identity.CreateReissueRequest()
	require.NoError(t, err)
	_, err = rpc.Call(t.Context(), anonymous, e.Coordinators[0].Address, protocol.ReissueCertificate, request)
	require.ErrorContains(t, err, "serves no member")
}

func TestRestoreThatRelease050BeganCountsTheRemovedNodes(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	backup := e.downloadBackup()
	stopFunctions[0]()
	e.JoinMember("later", protocol.RoleReader)
	stopFunctions[1]()
	stopFunctions[2]()
	e.wipeCoordinators()
	require.NoError(t, coordinator.RestoreWithoutBaseline(e.GetProfileDirectory(e.Coordinators[0].Name), backup))
	e.RestartCoordinator(0)
	e.removeStorageNode(1)
	e.removeStorageNode(2)
	e.runStorageNode()
	e.requireNewPoolID()
}

// serveRelease050 answers at the first storage node's address as that release would without an archive.
// It serves neither GetCatalogTree nor ListLostDecisions.
func (e *exchange) serveRelease050(catalogError error) {
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.GetArchivePosition,
		func(context.Context, protocol.Peer, protocol.Empty) (protocol.ArchivePosition, error) {
			return protocol.ArchivePosition{}, nil
		})
	rpc.Handle(router, protocol.GetCatalogChanges,
		func(context.Context, protocol.Peer, protocol.CatalogRequest) (protocol.CatalogChanges, error) {
			return protocol.CatalogChanges{}, catalogError
		})
	rpc.Handle(router, protocol.ListLostSuspensions,
		func(context.Context, protocol.Peer, protocol.Empty) ([]string, error) { return nil, nil })
	config := e.OpenClient(e.StorageNodes[0].Name).Identity.NewServerTLSConfig()
	listener := e.TakeStorageListener(0)
	serveError := make(chan error, 1)
	go func() { serveError <- rpc.Serve(e.t.Context(), listener, config, router) }()
	e.t.Cleanup(func() { require.NoError(e.t, <-serveError) })
}

func TestRestoreTellsAnIntactStorageNodeOfRelease050FromAnEmptyOne(t *testing.T) {
	// A node without a saved directory refuses each call but those of the archive.
	catalogErrors := map[string]error{
		"intact": nil,
		"empty":  protocol.NewError(protocol.CodeUnavailable, "no directory"),
	}
	for name, catalogError := range catalogErrors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, stopFunctions := startWithArchives(t, 1)
			backup := e.downloadBackup()
			stopFunctions[0]()
			e.serveRelease050(catalogError)
			e.loseAndRestore(backup)
			problems := coordinatortest.Call(t, e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{}).Problems
			if catalogError == nil {
				require.Empty(t, problems)
			} else {
				require.Contains(t, fmt.Sprint(problems), "disk is empty")
			}
		})
	}
}
