package coordinator_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// exchange is a cluster with a calibrated table, whose validators are stopped.
type exchange struct {
	*coordinatortest.Cluster
	t         *testing.T
	sites     []*coordinatortest.Site
	registrar *coordinatortest.Registrar
	auditor   *rpc.Client
}

func startExchange(t *testing.T, coordinatorCount, siteCount int) *exchange {
	t.Parallel()
	cluster := coordinatortest.StartWithoutStorage(t, coordinatorCount, 1)
	sites := cluster.AddSites(simulator.LabSchema(), siteCount)
	stopValidators := cluster.StartValidators(sites, nil)
	cluster.CalibrateTable(sites)
	stopValidators()
	return &exchange{cluster, t, sites, cluster.NewRegistrar(), cluster.JoinMember("auditor", protocol.RoleAuditor)}
}

func (e *exchange) registerRelease(site *coordinatortest.Site, releaseID string) protocol.Release {
	release, err := e.registrar.RegisterRelease(e.t.Context(), ledgertest.NewManifest(site.Name, site.Table, releaseID))
	require.NoError(e.t, err)
	return release
}

func (e *exchange) publishRelease(site *coordinatortest.Site, releaseID string) protocol.Release {
	e.registerRelease(site, releaseID)
	release, err := site.WaitForVerdict(e.t.Context(), releaseID)
	require.NoError(e.t, err)
	return release
}

func (e *exchange) verifyTrail() (*audit.Report, map[string]*audit.Release) {
	var export bytes.Buffer
	_, err := audit.Export(e.t.Context(), e.auditor, &export)
	require.NoError(e.t, err)
	releases := map[string]*audit.Release{}
	report, err := audit.Verify(
		&export,
		e.auditor.Identity.PoolVerifier,
		func(release *audit.Release) { releases[release.Manifest.ReleaseID] = release },
	)
	require.NoError(e.t, err)
	return report, releases
}

func getRefusal[Request, Response any](
	t *testing.T,
	client *rpc.Client,
	endpoint protocol.Endpoint[Request, Response],
	request Request,
) protocol.Code {
	_, err := rpc.CallLeader(t.Context(), client, endpoint, request)
	return protocol.GetCode(err)
}

func TestOnlyAcceptedReleasesEnterThePool(t *testing.T) {
	e := startExchange(t, 3, 8)
	e.StartValidators(e.sites, func(_ *coordinatortest.Site, assignment protocol.Assignment) bool {
		return assignment.Publisher != e.sites[1].Name
	})
	rejected := e.publishRelease(e.sites[1], "poisoned")
	accepted := e.publishRelease(e.sites[0], "honest")
	require.Equal(t, protocol.StateRejected, rejected.State)
	require.Contains(t, rejected.Reason, e.GetDirectory().Tables[0].ReferenceChecks[0].Advice)
	require.Equal(t, protocol.StateAccepted, accepted.State)

	reader := e.JoinMember("reader", protocol.RoleReader)
	latest := coordinatortest.Call(t, reader, protocol.GetLatest, protocol.LatestRequest{})
	tree, err := poollog.OpenCheckpoint(latest.Note, reader.Identity.PoolVerifier)
	require.NoError(t, err)
	require.Equal(t, accepted.Version, tree.N)
	page := coordinatortest.Call(t, reader, protocol.GetPage, protocol.PageRequest{Version: tree.N})
	require.Len(t, page.Leaves, 1)
	require.Contains(t, page.Leaves[0], accepted.FileDigest.String())

	status := coordinatortest.Call(t, e.auditor, protocol.GetStatus, protocol.Empty{})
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
	e := startExchange(t, 3, 7)
	e.StartValidators(e.sites, nil)
	var isFinished atomic.Bool
	var attemptCount atomic.Int64
	var publishers errgroup.Group
	const attemptsPerRelease = 3
	for range 6 {
		publishers.Go(func() (err error) {
			for err == nil && !isFinished.Load() {
				index := (attemptCount.Add(1) - 1) / attemptsPerRelease
				site := e.sites[index%7]
				releaseID := fmt.Sprint(index)
				_, err = e.registrar.RegisterRelease(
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
		e.publishRelease(e.sites[0], fmt.Sprint("before-failover-", index))
		e.RestartCoordinator(e.FindLeader())
	}
	isFinished.Store(true)
	require.NoError(t, publishers.Wait())
	report, _ := e.verifyTrail()
	require.Equal(t, failoverCount+(attemptCount.Load()+attemptsPerRelease-1)/attemptsPerRelease, report.Version)
}

func TestLaggingCoordinatorNeverRefusesAMember(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartWithoutStorage(t, 3, 1)
	index := (cluster.FindLeader() + 1) % 3
	follower := cluster.Coordinators[index]
	for _, node := range cluster.Coordinators {
		require.NoError(t, readCheckpoint(t, cluster.OperatorClient, node))
	}
	cluster.StopCoordinator(index)
	require.NoError(t, os.RemoveAll(filepath.Join(cluster.GetProfileDirectory(follower.Name), pki.DataDirectory)))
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
