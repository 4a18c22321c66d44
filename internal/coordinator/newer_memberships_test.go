package coordinator_test

import (
	"context"
	"math"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/recovery/removed-nodes-confirm-old-disks.md and journal/bugs/recovery/removed-nodes-form-a-restore-quorum.md.

// saveProfileMemberships makes both storage node files of the coordinator at index list memberships.
func (e *exchange) saveProfileMemberships(index int, memberships protocol.StorageMemberships) {
	directory := e.GetProfileDirectory(e.Coordinators[index].Name)
	require.NoError(e.t, pki.SaveStorageAddresses(directory, rpc.ListAddresses(memberships.StorageNodes)))
	require.NoError(e.t, pki.SaveStorageMemberships(directory, memberships))
}

func (e *exchange) loadProfileMemberships(index int) protocol.StorageMemberships {
	saved, _ := pki.LoadStorageMemberships(e.GetProfileDirectory(e.Coordinators[index].Name))
	return saved
}

func (e *exchange) stopAllCoordinators() {
	for index := range e.Coordinators {
		e.StopCoordinator(index)
	}
}

func (e *exchange) restartAllCoordinators() {
	e.stopAllCoordinators()
	for index := range e.Coordinators {
		e.RestartCoordinator(index)
	}
}

// runUnlistedStorageNode runs the profile of a storage node that is no founder, until the test ends.
func (e *exchange) runUnlistedStorageNode(name string) {
	listener, err := net.Listen("tcp", e.OpenClient(name).Identity.Address)
	require.NoError(e.t, err)
	server, err := storage.Open(e.GetProfileDirectory(name), storage.Options{})
	require.NoError(e.t, err)
	runError := make(chan error, 1)
	go func() { runError <- server.Run(e.t.Context(), listener) }()
	e.t.Cleanup(func() { require.NoError(e.t, <-runError) })
}

// createUnlistedProfile leaves what an add-node whose command was never committed does.
func (e *exchange) createUnlistedProfile(name string) protocol.Node {
	listener, err := net.Listen("tcp", coordinatortest.DrawAddress())
	require.NoError(e.t, err)
	require.NoError(e.t, listener.Close())
	issuer, err := pki.LoadIssuer(e.GetProfileDirectory(e.Operator))
	require.NoError(e.t, err)
	profile := e.OperatorClient.Identity.Profile
	profile.Peer, profile.Address = protocol.Peer{Name: name, Role: protocol.RoleStorage}, listener.Addr().String()
	require.NoError(e.t, issuer.CreateProfile(e.GetProfileDirectory(name), profile))
	return protocol.Node{Name: name, Address: profile.Address}
}

// waitForReplacementArchive returns once the node of replaceSoleStorageNode has archived every command. The
// leader does not wait for a node that is still downloading its first snapshot.
func (e *exchange) waitForReplacementArchive() {
	coordinatorClient, node := e.OpenClient(e.Coordinators[0].Name), e.OpenClient("replacement")
	require.Eventually(e.t, func() bool {
		ctx := e.t.Context()
		end, err := rpc.Call(
			ctx,
			coordinatorClient,
			node.Identity.Address,
			protocol.GetArchivePosition,
			protocol.Empty{},
		)
		if err != nil {
			return false
		}
		poll := protocol.ArchiveRequest{Archive: end, IsImmediate: true}
		response, err := rpc.CallLeader(ctx, node, protocol.PollArchive, poll)
		return err == nil && !response.NeedsSnapshot && response.Frame == nil
	}, time.Minute, 10*time.Millisecond)
}

// rollBackPastReplacement replaces the only storage node and joins the member "later". It then stops every node,
// and returns the founders' data directories to their state before that. Their profiles stay current.
func rollBackPastReplacement(t *testing.T, coordinatorCount int) (e *exchange, old protocol.StorageMemberships) {
	e, stopFunctions := startCoordinatorsWithArchives(t, coordinatorCount, 1)
	old = e.GetDirectory().GetStorageMemberships()
	stopFunctions[0]()
	e.stopAllCoordinators()
	rollBackFunctions := []func(){e.saveDisk(e.StorageNodes[0].Name)}
	for _, node := range e.Coordinators {
		rollBackFunctions = append(rollBackFunctions, e.saveDisk(node.Name))
	}
	e.restartAllCoordinators()
	t.Run("replacement", func(t *testing.T) { // The subtest's cleanup stops both storage nodes.
		scoped := &exchange{Cluster: e.Cluster, t: t}
		scoped.runStorageNodeAt(0)
		scoped.replaceSoleStorageNode()
		e.JoinMember("later", protocol.RoleReader)
		scoped.waitForReplacementArchive()
	})
	for index := range e.Coordinators {
		require.Eventually(t, func() bool {
			saved := e.loadProfileMemberships(index)
			return len(saved.StorageNodes) == 1 && saved.StorageNodes[0].Name == "replacement"
		}, time.Minute, 10*time.Millisecond)
	}
	e.stopAllCoordinators()
	for _, rollBack := range rollBackFunctions {
		rollBack()
	}
	return e, old
}

// requireRefusedConfirmation polls as the first storage node until the leader refuses with message.
func (e *exchange) requireRefusedConfirmation(message string) {
	client := e.OpenClient(e.StorageNodes[0].Name)
	var err error
	require.Eventually(e.t, func() bool {
		for _, node := range e.Coordinators {
			_, err = rpc.Call(e.t.Context(), client, node.Address, protocol.PollArchive, protocol.ArchiveRequest{})
			if err == nil || strings.Contains(err.Error(), message) {
				return true
			}
		}
		return false
	}, time.Minute, 10*time.Millisecond)
	require.Error(e.t, err, "a removed storage node confirmed the old ledger")
}

func TestRemovedStorageNodesConfirmNoOldDisk(t *testing.T) {
	t.Parallel()
	e, _ := rollBackPastReplacement(t, 1)
	expected := e.loadProfileMemberships(0)
	e.RestartCoordinator(0)
	e.runStorageNodeAt(0)

	e.requireRefusedConfirmation("lists the storage nodes [replacement]")
	require.Never(t, func() bool {
		address := e.Coordinators[0].Address
		_, err := rpc.Call(t.Context(), e.auditor, address, protocol.GetLatest, protocol.LatestRequest{})
		return err == nil
	}, 10*time.Second, 10*time.Millisecond, "the leader serves a ledger older than its profile")
	require.Equal(t, expected, e.loadProfileMemberships(0))
}

func TestProfileOfAnotherCoordinatorBlocksAConfirmation(t *testing.T) {
	t.Parallel()
	e, old := rollBackPastReplacement(t, 3)
	current := e.loadProfileMemberships(0)
	for index := range e.Coordinators {
		e.saveProfileMemberships(index, old)
	}
	e.restartAllCoordinators()
	leader := coordinatortest.Call(t, e.OperatorClient, protocol.GetCoordinators, protocol.Empty{}).Leader
	e.saveProfileMemberships((slices.Index(e.Coordinators, leader)+1)%len(e.Coordinators), current)

	e.requireRefusedConfirmation("lists the storage nodes [replacement]")
}

func TestUnlistedStorageNodeReportsOldDisks(t *testing.T) {
	for name, isConfirmed := range map[string]bool{"before a confirmation": false, "after a confirmation": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, old := rollBackPastReplacement(t, 1)
			e.saveProfileMemberships(0, old)
			e.RestartCoordinator(0)
			if isConfirmed {
				e.ConfirmHistory()
			}
			e.runUnlistedStorageNode("replacement")

			e.waitForRefusal("holds committed changes that the coordinators lack")
		})
	}
}

func TestRemovedStorageNodesFormNoRestoreQuorumWithAProfileAsOldAsTheBackup(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 1)
	backup := e.downloadBackup()
	old := e.GetDirectory().GetStorageMemberships()
	stopFunctions[0]()
	e.replaceSoleStorageNode() // The replacement keeps running.
	e.JoinMember("later", protocol.RoleReader)
	e.waitForReplacementArchive()
	e.StopCoordinator(0)
	e.saveProfileMemberships(0, old)
	e.runStorageNodeAt(0)

	e.loseAndRestore(backup)
	require.Eventually(t, e.Servers[0].HasReportedMemberships, time.Minute, 10*time.Millisecond)
	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	if err != nil { // On a slow machine, the replacement calls only after the roll forward.
		require.ErrorContains(t, err, "repeat 'cirrus alliance restore'")
		e.loseAndRestore(nil)
	}
	e.resumeUnderSamePoolID()
	require.Contains(t, e.listMemberNames(), "later")
}

func TestProfileOfAnotherCoordinatorBlocksResumeUntilAnotherRestore(t *testing.T) {
	t.Parallel()
	e, old := rollBackPastReplacement(t, 3)
	e.saveProfileMemberships(0, old)
	e.runStorageNodeAt(0)
	e.loseAndRestore(nil)
	e.waitForCatchUp()
	e.RestartCoordinator(1)
	e.RestartCoordinator(2)

	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.ErrorContains(t, err, "storage node replacement: a directory newer than the restored ledger lists it")
	e.runUnlistedStorageNode("replacement")
	e.loseAndRestore(nil)
	e.waitForCatchUp()
	e.resumeUnderSamePoolID()
	require.Contains(t, e.listMemberNames(), "later")
}

func TestWaivedMembershipBlocksNoRestartOrRestore(t *testing.T) {
	for name, isClockAhead := range map[string]bool{"correct clock": false, "earlier clock ahead": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, _ := rollBackPastReplacement(t, 1)
			if saved := e.loadProfileMemberships(0); isClockAhead {
				saved.Revision = uint64(time.Now().Add(time.Hour).UnixMilli())
				e.saveProfileMemberships(0, saved)
			}
			waived := e.loadProfileMemberships(0)
			e.runStorageNodeAt(0)
			e.loseAndRestore(nil)
			request := protocol.ResumeRequest{AllowsNewPoolID: true}
			poolKey := coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request).NewPoolKey
			require.NotEmpty(t, poolKey)
			e.runUnlistedStorageNode("replacement")

			e.StopCoordinator(0)
			e.saveProfileMemberships(0, waived) // As on a coordinator that has not run since the restore.
			e.RestartCoordinator(0)
			e.JoinMember("after-restart", protocol.RoleReader)
			e.loseAndRestore(nil)
			response := coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
			require.Equal(t, poolKey, response.NewPoolKey)
		})
	}
}

func TestLostAddNodeBlocksNoRestartOrRestore(t *testing.T) {
	t.Parallel()
	e, _ := startWithArchives(t, 1)
	saved := e.GetDirectory().GetStorageMemberships()
	saved.Revision += 100
	saved.NextStorageNodes = []protocol.Node{e.StorageNodes[0], e.createUnlistedProfile("added")}
	e.runUnlistedStorageNode("added")
	e.StopCoordinator(0)
	e.saveProfileMemberships(0, saved)

	e.RestartCoordinator(0)
	e.JoinMember("later", protocol.RoleReader)
	require.Equal(t, saved.Revision, e.loadProfileMemberships(0).Revision, "an older revision replaced the file")
	refusal := getRefusal(t, e.OpenClient("added"), protocol.PollArchive, protocol.ArchiveRequest{})
	require.Equal(t, protocol.CodeForbidden, refusal)
	e.loseAndRestore(nil)
	e.resumeUnderSamePoolID()
}

func TestUnlistedStorageNodeNeedsASignedDirectory(t *testing.T) {
	t.Parallel()
	e, _ := startWithArchives(t, 1)
	node := e.createUnlistedProfile("unlisted")
	forged := e.GetDirectory()
	forged.Revision += 100
	forged.StorageNodes = []protocol.Node{node}
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.GetNodeDirectory,
		func(context.Context, protocol.Peer, protocol.DirectoryRequest) (protocol.Directory, error) {
			return *forged, nil
		})
	client := e.OpenClient(node.Name)
	listener, err := net.Listen("tcp", node.Address)
	require.NoError(t, err)
	serveError := make(chan error, 1)
	go func() { serveError <- rpc.Serve(t.Context(), listener, client.Identity.NewServerTLSConfig(), router) }()
	t.Cleanup(func() { require.NoError(t, <-serveError) })

	poll := protocol.ArchiveRequest{Address: node.Address, Archive: protocol.ArchivePosition{Epoch: math.MaxInt64}}
	require.Equal(t, protocol.CodeForbidden, getRefusal(t, client, protocol.PollArchive, poll))
	e.JoinMember("later", protocol.RoleReader)
}
