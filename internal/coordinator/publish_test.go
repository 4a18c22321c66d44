package coordinator_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/slowtest"
)

func TestOnlyAcceptedReleasesEnterThePool(t *testing.T) {
	e := startExchange(t, 3, 8)
	e.StartValidators(e.Sites, func(_ *coordinatortest.Site, assignment protocol.Assignment) bool {
		return assignment.Publisher != e.Sites[1].Name
	})
	rejected := e.PublishRelease(e.Sites[1], "poisoned")
	accepted := e.PublishRelease(e.Sites[0], "honest")
	require.Equal(t, protocol.StateRejected, rejected.State)
	require.Contains(t, rejected.Reason, e.GetDirectory().Tables[0].ReferenceChecks[0].Advice)
	require.Equal(t, protocol.StateAccepted, accepted.State)

	reader := e.Reader
	latest := coordinatortest.Call(t, reader, protocol.GetLatest, protocol.LatestRequest{})
	tree, err := poollog.OpenCheckpoint(latest.Note, reader.Identity.PoolVerifier)
	require.NoError(t, err)
	require.Equal(t, accepted.Version, tree.N)
	page := coordinatortest.Call(t, reader, protocol.GetPage, protocol.PageRequest{Version: tree.N})
	require.Len(t, page.Leaves, 1)
	require.Contains(t, page.Leaves[0], accepted.FileDigest.String())

	status := coordinatortest.Call(t, e.Auditor, protocol.GetStatus, protocol.Empty{})
	require.Equal(t, []protocol.Release{rejected}, status.RecentRejections)
	require.Equal(
		t,
		protocol.ReleaseCounts{AcceptedCount: 1, RejectedCount: 1, AcceptedRowCount: ledgertest.RowCount},
		status.Tables[0].ReleaseCounts,
	)
	require.EqualValues(t, 1, status.Sites[1].RejectedCount)
	require.Len(t, status.Nodes, 4)
}

func TestConcurrentRetriesAcrossFailoversAcceptOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	e := startExchange(t, 3, 7)
	e.StartValidators(e.Sites, nil)
	var isFinished atomic.Bool
	var attemptCount atomic.Int64
	var publishers errgroup.Group
	const attemptsPerRelease = 3
	for range 6 {
		publishers.Go(func() (err error) {
			for err == nil && !isFinished.Load() {
				index := (attemptCount.Add(1) - 1) / attemptsPerRelease
				site := e.Sites[index%7]
				releaseID := fmt.Sprint(index)
				_, err = e.Registrar.RegisterRelease(
					t.Context(),
					ledgertest.NewManifest(site.Name, site.Table, releaseID),
				)
				if err == nil {
					_, err = site.WaitForVerdict(t.Context(), releaseID)
				}
			}
			return err
		})
	}
	const failoverCount = 3
	for index := range failoverCount {
		e.PublishRelease(e.Sites[0], fmt.Sprint("before-failover-", index))
		e.RestartCoordinator(e.FindLeader())
	}
	isFinished.Store(true)
	require.NoError(t, publishers.Wait())
	report, _ := e.VerifyTrail()
	require.Equal(t, failoverCount+(attemptCount.Load()+attemptsPerRelease-1)/attemptsPerRelease, report.Version)
}

func TestLaggingCoordinatorNeverRefusesAMember(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 3, 1)
	index := (cluster.FindLeader() + 1) % 3
	follower := cluster.Coordinators[index]
	for _, node := range cluster.Coordinators {
		require.NoError(t, readCheckpoint(t, cluster.OperatorClient, node))
	}
	cluster.StopCoordinator(index)
	require.NoError(
		t,
		os.RemoveAll(filepath.Join(cluster.GetProfileDirectory(follower.Name), profilestore.DataDirectory)),
	)
	reader := cluster.JoinMember("reader", protocol.RoleReader)
	cluster.RestartCoordinator(index)
	require.NoError(t, readCheckpoint(t, reader, follower))
}

func readCheckpoint(t *testing.T, client *rpc.Client, node protocol.Node) error {
	_, err := rpc.RetryTransient(t.Context(), func(ctx context.Context) (protocol.CheckpointResponse, error) {
		return rpc.Call(ctx, client, node.Address, protocol.GetCheckpoint, protocol.CheckpointRequest{})
	})
	return err
}

func TestConcurrentRegistrationsStayWithinThePendingLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	const pendingLimit, blockCount, blockSize = 1024, 12, 100
	e := startExchange(t, 1, 7)
	site := e.Sites[0]
	directory := e.GetDirectory()
	submitBlock := func(name string) error {
		items := make([]protocol.BlockItem, blockSize)
		for index := range items {
			manifest := ledgertest.NewManifest(site.Name, site.Table, fmt.Sprint(name, "-", index))
			items[index].Registration = new(
				ledgertest.NewRegistration(directory, protocol.Sign(site.SigningKey, manifest)),
			)
		}
		outcomes, err := rpc.CallLeader(t.Context(), e.Registrar.Client, protocol.SubmitBlock, items)
		for index, outcome := range outcomes {
			isRefused := outcome.Refusal != nil && outcome.Refusal.Code == protocol.CodeOverloaded
			if !isRefused &&
				(outcome.Release == nil || outcome.Release.Manifest != items[index].Registration.Manifest.Statement) {
				return fmt.Errorf("item %d of block %s has the outcome %+v", index, name, outcome)
			}
		}
		return err
	}
	var group errgroup.Group
	for index := range blockCount {
		group.Go(func() error { return submitBlock(fmt.Sprint(index)) })
	}
	require.NoError(t, group.Wait())
	getPendingCount := func() int {
		return coordinatortest.Call(t, e.OperatorClient, protocol.GetStatus, protocol.Empty{}).PendingCount
	}
	require.LessOrEqual(t, getPendingCount(), pendingLimit)

	// A release counts twice between its commit and the end of its reservation, so the limit may not be reached yet.
	for index := 0; index < blockCount && getPendingCount() < pendingLimit; index++ {
		require.NoError(t, submitBlock(fmt.Sprint("later-", index)))
	}
	require.Equal(t, pendingLimit, getPendingCount())
}

func TestOvertakenExportReportsNoRestore(t *testing.T) {
	e := startExchange(t, 1, 7)
	directory := t.TempDir()
	openTrail := func() (audit.Trail, error) { return audit.OpenTrail(t.Context(), e.Auditor) }
	_, err := audit.WritePart(directory, func() (audit.Trail, error) {
		earlier, err := openTrail()
		e.InviteMember("guest", protocol.RoleReader)
		_, laterError := audit.WritePart(directory, openTrail, io.Discard)
		require.ErrorContains(t, laterError, "another export")
		return earlier, err
	}, io.Discard)
	require.NoError(t, err)

	later, err := audit.WritePart(directory, openTrail, io.Discard)
	require.NoError(t, err)
	require.NotEmpty(t, later.Path)
}
