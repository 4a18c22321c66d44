package coordinator_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/slowtest"
)

func TestAcknowledgedCommandIsInAMajorityOfTheArchives(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 1, 7)
	client := cluster.OpenClient(cluster.Coordinators[0].Name)
	getEnd := func(node protocol.Node) protocol.ArchivePosition {
		return callWithRetries(t, client, node, protocol.Promise, protocol.PromiseRequest{}).End
	}
	for index := range 40 {
		cluster.GetDirectory()
		previous := getEnd(cluster.Coordinators[0])
		cluster.InviteMember(fmt.Sprint("reader-", index), protocol.RoleReader)
		holderCount := 0
		for _, node := range cluster.StorageNodes {
			if getEnd(node).CommandIndex > previous.Index {
				holderCount++
			}
		}
		require.Greater(t, 2*holderCount, len(cluster.StorageNodes))
	}
}

// With no other node running, the profile is indistinguishable from that of a new alliance.
func TestIsolatedFounderFromAnUnusedProfileAcknowledgesNothing(t *testing.T) {
	e := startExchange(t, 1, 7)
	expected := e.GetDirectory().Members
	e.StopAll()
	e.EraseCoordinators()
	require.NoError(t, os.Remove(filepath.Join(e.GetProfileDirectory(e.Coordinators[0].Name), "replica-started")))
	e.RestartCoordinator(0)
	invitation := e.OperatorClient.Identity.NewInvitation(protocol.Peer{Name: "late", Role: protocol.RoleSite}, nil)
	e.WaitUntil(func(collector *assert.CollectT) {
		request := invitation.NewRequest(ledgertest.SiteCap)
		_, err := rpc.CallNode(t.Context(), e.OperatorClient, e.Coordinators[0], protocol.Invite, request)
		require.Error(t, err)
		require.ErrorContains(collector, err, "no answer from storage-1")
	})
	e.Storage[0].Restart()
	require.Equal(t, expected, e.GetDirectory().Members)
}

func TestNoCoordinatorSignsAVersionThatTheArchivesLack(t *testing.T) {
	slowtest.SkipIfShort(t)
	e := startExchange(t, 3, 7)
	leaderIndex := e.FindLeader()
	client := e.OpenClient(e.Coordinators[0].Name)
	probe := func(node protocol.Node) protocol.LogReport {
		return callWithRetries(t, client, node, protocol.Promise, protocol.PromiseRequest{})
	}
	e.Storage[0].Stop()
	previous := probe(e.Coordinators[leaderIndex]).End
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	calls.Go(func() {
		// The recall becomes version 1. The leader neither acknowledges nor signs it.
		recall := protocol.RecallRequest{RequestID: "1", Site: e.Sites[0].Name, Reason: "test"}
		_, _ = rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Recall, recall)
	})
	checkpointRequest := protocol.CheckpointRequest{Version: 1}
	pageRequest := protocol.PageRequest{Version: 1}
	indexRequest := protocol.LogIndexRequest{Table: "labs"} // The index of version 0 lists later recalls.
	for _, node := range e.Coordinators {
		e.WaitUntil(func(t *assert.CollectT) { require.Greater(t, probe(node).End.Index, previous.Index) })
	}
	requireRefusals := func() {
		var reads sync.WaitGroup
		defer reads.Wait()
		for _, node := range e.Coordinators {
			reads.Go(func() { assertTransientError(t, e.Auditor, node, protocol.GetCheckpoint, checkpointRequest) })
			reads.Go(func() { assertTransientError(t, e.Auditor, node, protocol.GetPage, pageRequest) })
			reads.Go(func() {
				assertTransientError(t, e.Auditor, node, protocol.GetLatest, protocol.LatestRequest{MinVersion: 1})
			})
			reads.Go(func() {
				// The leader may answer with the last acknowledged version.
				latest, err := rpc.Call(
					t.Context(),
					e.Auditor,
					node.Address,
					protocol.GetLatest,
					protocol.LatestRequest{},
				)
				if !protocol.IsTransient(err) {
					assert.Zero(t, parseVersion(t, latest))
				}
			})
			reads.Go(func() {
				index, _ := rpc.CallNode(t.Context(), e.Auditor, node, protocol.GetLogIndex, indexRequest)
				assert.Empty(t, index.RecallIndexes)
			})
		}
	}
	requireRefusals()
	// The next leader must not serve what it cached as a follower.
	e.RestartCoordinator(leaderIndex)
	requireRefusals()

	e.Storage[0].Restart()
	for _, node := range e.Coordinators {
		require.NotEmpty(t, callWithRetries(t, e.Auditor, node, protocol.GetCheckpoint, checkpointRequest).Note)
		require.Len(t, callWithRetries(t, e.Auditor, node, protocol.GetPage, pageRequest).Leaves, 1)
		require.Len(t, callWithRetries(t, e.Auditor, node, protocol.GetLogIndex, indexRequest).RecallIndexes, 1)
	}
	latest := coordinatortest.Call(t, e.Auditor, protocol.GetLatest, protocol.LatestRequest{})
	require.EqualValues(t, 1, parseVersion(t, latest))
}

func parseVersion(t *testing.T, response protocol.CheckpointResponse) int64 {
	tree, err := poollog.ParseCheckpoint(response.Note)
	assert.NoError(t, err)
	return tree.N
}

func TestLatestVersionIsNeverOlderThanAnAcknowledgedOne(t *testing.T) {
	slowtest.SkipIfShort(t)
	e := startExchange(t, 3, 7)
	var version int64
	addVersions := func() {
		for range 5 {
			version++
			recall := protocol.RecallRequest{RequestID: fmt.Sprint(version), Site: e.Sites[0].Name, Reason: "test"}
			coordinatortest.Call(t, e.OperatorClient, protocol.Recall, recall)
			latest := coordinatortest.Call(t, e.Auditor, protocol.GetLatest, protocol.LatestRequest{})
			require.Equal(t, version, parseVersion(t, latest))
		}
	}
	addVersions()
	e.RestartCoordinator(e.FindLeader())
	latest := coordinatortest.Call(t, e.Auditor, protocol.GetLatest, protocol.LatestRequest{})
	require.Equal(t, version, parseVersion(t, latest))
	addVersions()

	// The leader cannot distinguish stopped followers from ones that have elected another leader.
	leaderIndex := e.FindLeader()
	for index := range e.Coordinators {
		if index != leaderIndex {
			e.StopCoordinator(index)
		}
	}
	assertTransientError(t, e.Auditor, e.Coordinators[leaderIndex], protocol.GetLatest, protocol.LatestRequest{})
}

// A node answers a repeated upload with the release that check-upload returns.
func TestCheckUploadDisclosesNoReleaseThatTheArchivesLack(t *testing.T) {
	slowtest.SkipIfShort(t)
	e := startExchange(t, 1, 7)
	leader, site := e.Coordinators[0], e.Sites[0]
	manifest := ledgertest.NewManifest(site.Name, site.Table, "1")
	e.Storage[0].Stop()
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	calls.Go(func() { _, _ = e.Registrar.RegisterRelease(t.Context(), manifest) })
	e.WaitUntil(func(collector *assert.CollectT) {
		request := []protocol.Manifest{manifest}
		isAdmitted, err := rpc.Call(t.Context(), e.Registrar.Client, leader.Address, protocol.AdmitUploads, request)
		require.NoError(collector, err)
		require.False(collector, isAdmitted[0], "the leader has not applied the registration")
	})
	assertTransientError(t, e.Registrar.Client, leader, protocol.CheckUpload, manifest)

	e.Storage[0].Restart()
	require.NotNil(t, callWithRetries(t, e.Registrar.Client, leader, protocol.CheckUpload, manifest).Release)
}

func TestFollowerRelaysOnlyAcknowledgedChanges(t *testing.T) {
	slowtest.SkipIfShort(t)
	e := startExchange(t, 3, 7)
	leaderIndex := e.FindLeader()
	leader, follower := e.Coordinators[leaderIndex], e.Coordinators[(leaderIndex+1)%3]
	stopValidators := e.StartValidators(e.Sites, nil)
	_, err := e.Sites[0].WaitForVerdict(t.Context(), e.registerRelease(e.Sites[0], "first").ReleaseID)
	require.NoError(t, err)
	stopValidators()
	request := protocol.CatalogRequest{}
	for request.Version == 0 {
		changes := callWithRetries(t, e.Registrar.Client, follower, protocol.GetRelayedChanges, request)
		if len(changes.Leaves) > 0 {
			tree, err := poollog.OpenCheckpoint(changes.Note, e.Auditor.Identity.PoolVerifier)
			require.NoError(t, err)
			require.Equal(t, changes.Tree, tree)
		}
		request.Version, request.LayoutRevision = changes.Tree.N, request.LayoutRevision+uint64(len(changes.Layouts))
	}

	e.Storage[0].Stop()
	manifest := ledgertest.NewManifest(e.Sites[0].Name, e.Sites[0].Table, "second")
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	calls.Go(func() { _, _ = e.Registrar.RegisterRelease(t.Context(), manifest) })
	e.WaitUntil(func(collector *assert.CollectT) {
		isAdmitted, err := rpc.Call(
			t.Context(), e.Registrar.Client, leader.Address, protocol.AdmitUploads, []protocol.Manifest{manifest})
		require.NoError(collector, err)
		require.False(collector, isAdmitted[0], "the leader has not applied the registration")
	})
	assertTransientError(t, e.Registrar.Client, follower, protocol.GetRelayedChanges, request)
	e.Storage[0].Restart()
	require.Len(t, callWithRetries(t, e.Registrar.Client, follower, protocol.GetRelayedChanges, request).Layouts, 1)
}

func callWithRetries[Request, Response any](
	t *testing.T, client *rpc.Client, node protocol.Node,
	endpoint protocol.Endpoint[Request, Response], request Request,
) Response {
	t.Helper()
	response, err := rpc.RetryTransient(t.Context(), func(ctx context.Context) (Response, error) {
		return rpc.Call(ctx, client, node.Address, endpoint, request)
	})
	require.NoError(t, err)
	return response
}

func assertTransientError[Request, Response any](
	t *testing.T, client *rpc.Client, node protocol.Node,
	endpoint protocol.Endpoint[Request, Response], request Request,
) {
	t.Helper()
	for range 2 { // A refusal must not let its repeat succeed.
		_, err := rpc.Call(t.Context(), client, node.Address, endpoint, request)
		assert.True(t, protocol.IsTransient(err), "%s at %s returned error %v", endpoint.Path, node.Name, err)
	}
}

func TestChangeOfCoordinatorsWaitsForTheArchives(t *testing.T) {
	slowtest.SkipIfShort(t)
	e := startExchange(t, 3, 7)
	leaderIndex := e.FindLeader()
	leader, removed := e.Coordinators[leaderIndex], e.Coordinators[(leaderIndex+1)%len(e.Coordinators)]
	e.Storage[0].Stop()
	assertTransientError(t, e.OperatorClient, leader, protocol.RemoveCoordinator, removed)
	added := protocol.Node{Name: "added", Address: "127.0.0.1:1"}
	assertTransientError(t, e.OperatorClient, leader, protocol.AddCoordinator, added)
}
