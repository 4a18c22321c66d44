package storage_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/scoring"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/slowtest"
)

// sendPendingReleases stops the validators, and uploads releaseCount batches of the first site.
func (c *testCluster) sendPendingReleases(releaseCount int) (releases []protocol.Release) {
	c.StopValidators()
	for range releaseCount {
		release, err := c.NewUpload(c.Sites[0]).Send(c.t.Context(), c.Storage[0].Address)
		require.NoError(c.t, err)
		require.Equal(c.t, protocol.StatePending, release.State)
		releases = append(releases, release)
	}
	c.waitForFullRedundancy(c.Storage...)
	return releases
}

func (c *testCluster) requireVerdict(release protocol.Release, expected protocol.ReleaseState) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	decided, err := c.Sites[0].WaitForVerdict(ctx, release.ReleaseID)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, decided.State)
}

func (c *testCluster) listRecalledReleaseIDs() (releaseIDs []string) {
	report, _ := c.VerifyTrail()
	for _, site := range report.Sites {
		releaseIDs = append(releaseIDs, site.RecalledReleaseIDs...)
	}
	return releaseIDs
}

func TestAbandonmentOmitsFilesThatWereRestoredAfterItsListing(t *testing.T) {
	c, location := startCluster(t, 3), newBackupLocation(t)
	for range 6 {
		c.publishBatches(c.Storage[0], 4) // With five sites, a model would be another file.
	}
	c.waitForFullRedundancy(c.Storage...)
	c.createBackup(location)
	c.detachDisks(c.Storage...)
	for _, node := range c.Storage {
		c.waitForLostFiles(node, len(c.acknowledged))
	}
	var recalledIDs []string
	isRestored := false
	require.NoError(t, operator.AbandonLostFiles(t.Context(), c.OperatorClient, func(protocol.LostFile) {
		if !isRestored {
			recalledIDs, isRestored = c.listRecalledReleaseIDs(), true
			c.restoreFiles(location)
		}
	}))
	require.NotEmpty(t, recalledIDs)
	require.Less(t, len(recalledIDs), len(c.acknowledged)-calibrationCount)
	require.ElementsMatch(t, recalledIDs, c.listRecalledReleaseIDs())
	c.requireAllFiles(c.Storage[1])
}

func TestAbandonmentRejectsPendingReleases(t *testing.T) {
	c := startCluster(t, 3)
	pending := c.sendPendingReleases(1)[0]
	c.detachDisks(c.Storage...)
	c.waitForLostFiles(c.Storage[0], calibrationCount+1)
	problems := fmt.Sprint(c.getStatus(t, c.Storage[0]).LostBatches)
	c.abandonFiles(c.Storage[0], calibrationCount+1)
	c.requireVerdict(pending, protocol.StateRejected)
	require.Empty(t, c.listRecalledReleaseIDs())
	require.Regexp(t, "pending release "+pending.ReleaseID+" .*restore-files.*abandon-lost-files", problems)
}

// Release 0.7.0 abandoned a file without regard to a release that was pending, or was accepted later.
func TestAbandonedFileIsListedWhileAReleaseNeedsIt(t *testing.T) {
	c := startCluster(t, 3)
	accepted := c.publishBatches(c.Storage[0], 1)
	pending := c.sendPendingReleases(1)[0]
	c.detachDisks(c.Storage...)
	coordinatortest.Call(t, c.OperatorClient, protocol.AbandonFiles, c.listAttempts())
	c.Storage[0].Restart()
	c.abandonFiles(c.Storage[0], 2)
	c.requireVerdict(pending, protocol.StateRejected)
	require.Equal(t, []string{accepted.ReleaseID}, c.listRecalledReleaseIDs())
	c.WaitUntil(func(t *assert.CollectT) { require.Empty(t, c.getStatus(t, c.Storage[0]).LostBatches) })
}

// startDownloadingValidators starts validators that retry the download of each assignment until it is canceled.
func (c *testCluster) startDownloadingValidators() {
	ctx, cancel := context.WithCancel(c.t.Context())
	var validators sync.WaitGroup
	c.t.Cleanup(func() {
		cancel()
		validators.Wait()
	})
	addresses := rpc.ListAddresses(c.GetDirectory().StorageNodes)
	for _, site := range c.Sites {
		measure := func(ctx context.Context, assignment *protocol.Assignment) (scoring.Measurement, error) {
			path := rpc.ExpandPath(protocol.FileRoute, assignment.FileDigest)
			for ; ctx.Err() == nil; _ = rpc.Sleep(ctx, 10*waitInterval) {
				if _, err := downloadPath(ctx, site.Client, assignment.Source, path, assignment.Ticket); err == nil {
					break
				}
			}
			return scoring.Measurement{Statistics: ledgertest.NewStatistics(assignment.CheckCount, true)}, ctx.Err()
		}
		validators.Go(func() {
			scoring.ServeAssignments(ctx, scoring.Config{
				Client: site.Client, SigningKey: site.SigningKey, Scorer: scoring.Scorer{Measure: measure},
				ListAddresses: func() []string { return addresses },
			})
		})
	}
}

func TestUnreadablePendingReleasesBlockNoOtherVerdict(t *testing.T) {
	c := startCluster(t, 3)
	unreadable := c.sendPendingReleases(24)
	c.detachDisks(c.Storage...)
	c.startDownloadingValidators()
	c.waitForLostFiles(c.Storage[0], calibrationCount+len(unreadable))
	// Meanwhile the leases of the restarted nodes end, and the panels are resumed without their summaries.
	c.waitForBackgroundPasses()
	c.waitForBackgroundPasses()
	for _, node := range c.Storage {
		release, err := c.NewUpload(c.Sites[0]).Send(t.Context(), node.Address)
		require.NoError(t, err)
		c.requireVerdict(release, protocol.StateAccepted)
	}

	for _, node := range c.Storage {
		c.attachDisk(node)
	}
	for _, release := range unreadable {
		c.requireVerdict(release, protocol.StateAccepted)
	}
}

func TestRestoreFilesReplacesShardsWhoseCorruptionIsUndetected(t *testing.T) {
	c, location := startCluster(t, 3), newBackupLocation(t)
	release := c.publishBatches(c.Storage[0], 1)
	c.waitForFullRedundancy(c.Storage...)
	c.createBackup(location)
	for _, node := range c.Storage {
		corruptShardsOfFile(t, node, release.FileDigest)
	}
	require.EqualValues(t, 1, c.restoreFiles(location).CopiedFileCount)
	c.requireAllFiles(c.Storage...)
	require.Zero(t, c.restoreFiles(location).CopiedFileCount)
}

func TestAbandonmentAtClusterVersion5IsCompletedAfterTheUpgrade(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	config := coordinatortest.Config{CoordinatorCount: 3, StorageCount: 3, Version: protocol.ClusterVersion5}
	c := &testCluster{Exchange: coordinatortest.StartExchange(t, config, testSchema, 6), t: t}
	// A silent coordinator keeps the cluster version.
	c.StopCoordinator(2)
	for _, node := range c.Storage {
		node.Mode = coordinatortest.FullStorage
		node.Options = storage.Options{CacheSize: 1}
		node.Restart()
	}
	// The calibration releases of this cluster have no shards.
	c.abandonFiles(c.Storage[0], calibrationCount)
	accepted := c.publishBatches(c.Storage[0], 1)
	pending := c.sendPendingReleases(1)[0]
	c.detachDisks(c.Storage...)
	c.abandonFiles(c.Storage[0], 2)
	require.Equal(t, protocol.ClusterVersion5, c.GetDirectory().ClusterVersion)
	require.Equal(t, []string{accepted.ReleaseID}, c.listRecalledReleaseIDs())

	c.RestartCoordinator(2)
	c.abandonFiles(c.Storage[0], 1)
	c.requireVerdict(pending, protocol.StateRejected)
}

func TestNoFileIsAbandonedWhileItsHolderCannotOpenItsSegments(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.Storage[0], 1)
	c.waitForFullRedundancy(c.Storage...)
	segmentPaths, err := filepath.Glob(filepath.Join(c.Storage[0].DataDirectory, "shards", "*.segment"))
	require.NoError(t, err)
	for _, path := range segmentPaths {
		// Unlike a file mode, a loop of links also stops the superuser.
		require.NoError(t, errors.Join(os.Rename(path, path+".moved"), os.Symlink(path, path)))
	}
	c.detachDisks(c.Storage[1:]...)
	c.WaitUntil(func(t *assert.CollectT) { require.Positive(t, c.getStatus(t, c.Storage[0]).MissingShardCount) })
	c.waitForBackgroundPasses()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, operator.AbandonLostFiles(ctx, c.OperatorClient, func(file protocol.LostFile) {
		t.Errorf("%s was abandoned", file.Description)
	}))

	for _, path := range segmentPaths {
		require.NoError(t, os.Rename(path+".moved", path))
	}
	c.waitForFullRedundancy(c.Storage...)
	require.Empty(t, c.listRecalledReleaseIDs())
	c.requireAllFiles(c.Storage[1])
}
