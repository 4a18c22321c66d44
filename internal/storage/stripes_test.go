package storage_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/operator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/slowtest"
)

// formStripe runs writes concurrently, of which fileCount must join a stripe of node. It calls onJoined, unless that is
// nil, before the stripe is written.
func (c *testCluster) formStripe(node *testNode, fileCount int, onJoined func(), writes ...func()) {
	c.t.Helper()
	countFiles, startWrite := node.Server.GetStore().HoldStripe()
	var group sync.WaitGroup
	for _, write := range writes {
		group.Go(write)
	}
	c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, fileCount, countFiles()) })
	if onJoined != nil {
		onJoined()
	}
	startWrite()
	group.Wait()
}

// newUploads has one upload for each of the first siteCount sites. Every second one is compressible.
func (c *testCluster) newUploads(siteCount int) (uploads []*coordinatortest.Upload) {
	c.RowCount = 20_000
	for siteIndex, site := range c.Sites[:siteCount] {
		u := c.NewUpload(site)
		for index := range 2 * c.RowCount * (siteIndex % 2) {
			u.Content[len(u.Content)-3*c.RowCount+index] %= 8
		}
		u.ContentDigest = digest.Sum(u.Content)
		uploads = append(uploads, u)
	}
	return uploads
}

// sendStripe packs all uploads into one stripe.
func (c *testCluster) sendStripe(node *testNode, uploads ...*coordinatortest.Upload) []protocol.Release {
	c.t.Helper()
	return c.sendWithStripe(node, len(uploads), nil, uploads...)
}

// sendWithStripe is formStripe for uploads. It returns their releases in order, and a zero one for a conflict.
func (c *testCluster) sendWithStripe(
	node *testNode, fileCount int, onJoined func(), uploads ...*coordinatortest.Upload,
) []protocol.Release {
	c.t.Helper()
	releases := make([]protocol.Release, len(uploads))
	var sends []func()
	for index, u := range uploads {
		sends = append(sends, func() {
			release, err := u.Send(c.t.Context(), node.Address)
			assert.Contains(c.t, []protocol.Code{"", protocol.CodeConflict}, protocol.GetCode(err), "%v", err)
			releases[index] = release
		})
	}
	c.formStripe(node, fileCount, onJoined, sends...)
	for _, release := range releases {
		if release.Sequence != 0 {
			c.acknowledged = append(c.acknowledged, release.FileDigest)
		}
	}
	return releases
}

// listStripes follows the pages of a sealed ledger.
func (c *testCluster) listStripes() (stripes []protocol.Layout) {
	client := c.OpenClient(c.Coordinators[0].Name)
	for request := (protocol.CatalogRequest{}); ; {
		layouts := coordinatortest.Call(c.t, client, protocol.GetCatalogChanges, request).Layouts
		if len(layouts) == 0 {
			return slices.DeleteFunc(stripes, func(layout protocol.Layout) bool { return !layout.IsStripe() })
		}
		stripes = append(stripes, layouts...)
		request.LayoutRevision = layouts[len(layouts)-1].Revision
	}
}

// getOnlyStripe requires that the exchange has one stripe, of fileCount files.
func (c *testCluster) getOnlyStripe(fileCount int) protocol.Layout {
	c.t.Helper()
	stripes := c.listStripes()
	require.Len(c.t, stripes, 1)
	require.Len(c.t, stripes[0].Options.PackedFiles, fileCount)
	return stripes[0]
}

func (c *testCluster) requireAccepted(uploads ...*coordinatortest.Upload) {
	for _, u := range uploads {
		release, err := u.Publisher.WaitForVerdict(c.t.Context(), u.ReleaseID)
		require.NoError(c.t, err)
		require.Equal(c.t, protocol.StateAccepted, release.State, release.Reason)
	}
}

// newConflict returns other content under the release ID of u.
func (c *testCluster) newConflict(u *coordinatortest.Upload) *coordinatortest.Upload {
	conflict := c.NewUpload(u.Publisher)
	conflict.ReleaseID = u.ReleaseID
	return conflict
}

// requireDownloadCode outlasts a node that lags behind the ledger.
func (c *testCluster) requireDownloadCode(
	expected protocol.Code, client *rpc.Client, node *testNode, fileDigest digest.Digest, ticket string,
) {
	c.t.Helper()
	_, err := rpc.RetryTransient(c.t.Context(), func(context.Context) (any, error) {
		return nil, c.downloadFile(client, node.Address, fileDigest, ticket)
	})
	requireCode(c.t, expected, err)
}

func TestEachBatchOfAStripeHasItsOwnAuthorization(t *testing.T) {
	c := startCluster(t, 3)
	node := c.Storage[1]
	c.StopValidators()
	uploads := c.newUploads(3)
	releases := c.sendStripe(node, uploads...)
	stripe := c.getOnlyStripe(3)
	for _, release := range releases {
		c.requireDownloadCode(protocol.CodeForbidden, c.Reader, node, release.FileDigest, "")
	}
	validator := c.Sites[4]
	ticket := c.OpenClient(node.Name).Identity.GetExchangeKey().IssueTicket(
		validator.Name, releases[0].FileDigest.String(), time.Now().Add(time.Hour))
	c.requireDownloadCode("", validator.Client, c.Storage[2], releases[0].FileDigest, ticket)
	requireCode(
		t,
		protocol.CodeForbidden,
		c.downloadFile(validator.Client, node.Address, releases[1].FileDigest, ticket),
	)

	// One recall rejects a pending batch, and the other covers an accepted one, which pinned versions keep.
	c.recallSite(c.Sites[0])
	c.StartValidators(c.Sites, nil)
	c.requireAccepted(uploads[1:]...)
	c.recallSite(c.Sites[1])
	c.waitForBackgroundPasses()
	for _, node := range c.Storage {
		c.requireDownloadCode("", c.Reader, node, releases[1].FileDigest, "")
		c.requireDownloadCode("", c.Reader, node, releases[2].FileDigest, "")
		c.requireDownloadCode(protocol.CodeForbidden, c.Reader, node, releases[0].FileDigest, "")
		c.requireDownloadCode(protocol.CodeForbidden, c.Reader, node, stripe.FileDigest, "")
		c.requireDownloadCode(protocol.CodeNotFound, c.Auditor, node, stripe.FileDigest, "")
	}
	c.requireAllFiles(c.Storage...)
	_, audited := c.VerifyTrail()
	for _, release := range releases {
		require.Contains(t, audited, release.ReleaseID)
	}
}

func TestStripeIsCollectedOnlyIfNoneOfItsBatchesIsRegistered(t *testing.T) {
	c := startCluster(t, 3)
	node := c.Storage[1]
	// The node ends between the write and the registrations.
	var unregistered protocol.Layout
	var writes []func()
	for index := range 2 {
		register := func(_ context.Context, layout protocol.Layout) (bool, error) {
			if index == 0 {
				unregistered = layout
			}
			return false, assert.AnError
		}
		writes = append(writes, func() {
			written := filestore.Batch{File: filecache.NewFile([]byte{byte(index)}), Register: register}
			assert.ErrorIs(t, node.Server.GetStore().StoreBatch(t.Context(), written), assert.AnError)
		})
	}
	c.formStripe(node, 2, nil, writes...)
	require.True(t, unregistered.IsStripe())
	node.Restart()
	for _, holder := range c.Storage {
		c.waitForDeletion(holder, unregistered.Attempt)
	}

	// One site sends two contents under one release ID.
	uploads := c.newUploads(2)
	c.sendStripe(node, uploads[0], uploads[1], c.newConflict(uploads[1]))
	c.getOnlyStripe(3)

	// The node ends between two registrations.
	uploads = c.newUploads(1)
	c.formStripe(node, 2, nil, func() {
		_, err := uploads[0].Send(t.Context(), node.Address)
		assert.NoError(t, err)
	}, writes[1])
	require.Len(t, c.listStripes(), 2)
	c.deleteData("", node)
	c.waitForBackgroundPasses()
	c.waitForFullRedundancy(c.Storage...)
	require.Equal(t, protocol.StateAccepted, c.publishUpload(c.Storage[0], uploads[0]).State)
	c.requireAllFiles(c.Storage...)
}

func TestSiteThatWastesSpaceInAStripeIsWrittenAlone(t *testing.T) {
	c := startCluster(t, 3)
	node := c.Storage[1]
	uploads := c.newUploads(3)
	// The third upload is registered through another node while it waits at this one.
	repeat := func() { c.PublishUpload(c.Storage[0], uploads[2]) }
	c.sendWithStripe(node, 4, repeat, append(uploads, c.newConflict(uploads[1]))...)
	c.getOnlyStripe(4)

	releases := c.sendWithStripe(node, 2, nil, c.newUploads(4)...)
	stripes := c.listStripes()
	require.Len(t, stripes, 2)
	for index, release := range releases {
		require.Equal(t, index == 0 || index == 3, stripes[1].FindFileIndex(release.FileDigest) >= 0, index)
	}
}

func TestPackedBatchIsReadFromItsOwnShardsOrFromAnyOthers(t *testing.T) {
	c := startCluster(t, 5)
	c.sendStripe(c.Storage[1], c.newUploads(6)...)
	c.waitForFullRedundancy(c.Storage...)
	stripe := c.getOnlyStripe(6)
	require.Equal(t, 2, stripe.DataShardCount)
	var holders []*testNode
	for _, name := range stripe.Nodes {
		holders = append(holders, c.Storage[slices.Index(protocol.ListNames(c.StorageNodes), name)])
	}
	first, last := stripe.Options.PackedFiles[0].FileDigest, stripe.Options.PackedFiles[5].FileDigest
	// Without the ledger, there is no scrub.
	c.StopValidators()
	c.StopCoordinator(0)
	// A read that takes over 100 ms also requests this shard, and must then recover from it. On a simulated clock,
	// filestore's TestPackedFileIsReadFromItsOwnShardsUnlessOneIsLateOrFails shows that no other read does.
	corruptShardsOfFile(t, holders[2], stripe.FileDigest)
	holders[2].Restart()
	require.NoError(t, c.downloadFile(c.Auditor, holders[2].Address, first, ""))
	for _, node := range holders[1:] {
		node.Stop()
	}
	require.NoError(t, c.downloadFile(c.Auditor, holders[0].Address, first, ""))
	requireCode(t, protocol.CodeUnavailable, c.downloadFile(c.Auditor, holders[0].Address, last, ""))

	// Two nodes are lost, and a third has a corrupt data shard.
	corruptShardsOfFile(t, holders[0], stripe.FileDigest)
	holders[3].Restart()
	holders[4].Restart()
	c.requireAllFiles(holders[4], holders[0])
}

func TestStripeIsReencodedRepairedAndMigratedAsOneFile(t *testing.T) {
	c := startCluster(t, 5)
	c.Storage[3].Stop()
	c.Storage[4].Stop()
	c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, 3, c.Storage[1].Server.CountWritableNodes()) })
	c.sendStripe(c.Storage[1], c.newUploads(4)...)
	degraded := c.getOnlyStripe(4)
	require.Equal(t, 1, degraded.DataShardCount)
	c.Storage[3].Restart()
	c.Storage[4].Restart()
	c.waitForDeletion(c.Storage[0], degraded.Attempt)
	reencoded := c.getOnlyStripe(4)
	require.Equal(t, 2, reencoded.DataShardCount)

	c.deleteData("", c.Storage[1:3]...)
	c.waitForFullRedundancy(c.Storage...)
	added := c.startNewNode()
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{added.Node}, Remove: []string{c.Storage[4].Name}})
	c.waitForFullRedundancy(c.Storage[1], added)
	require.Equal(t, reencoded.Attempt, c.getOnlyStripe(4).Attempt)
	for _, index := range []int{2, 3, 4} {
		c.Storage[index].Stop()
	}
	c.stopFirstNode()
	c.requireAllFiles(c.Storage[1], added)
}

func TestLostStripeRecallsEachBatchThatIsStoredNowhereElse(t *testing.T) {
	c := startCluster(t, 3)
	uploads := c.newUploads(4)
	repeat := func() { c.PublishUpload(c.Storage[0], uploads[3]) }
	releases := c.sendWithStripe(c.Storage[1], 4, repeat, uploads...)
	c.requireAccepted(uploads...)
	c.waitForFullRedundancy(c.Storage...)
	stripe := c.getOnlyStripe(4)
	for _, node := range c.Storage {
		node.Stop()
		corruptShardsOfFile(t, node, stripe.FileDigest)
	}
	for _, node := range c.Storage {
		node.Restart()
	}
	// The recall of one batch gives up none of its neighbours.
	c.recallSite(c.Sites[0])
	c.WaitUntil(func(t *assert.CollectT) { require.Len(t, c.getStatus(t, c.Storage[0]).LostBatches, 3) })
	c.waitForBackgroundPasses()
	require.False(t, c.getOnlyStripe(4).Options.IsAbandoned)

	var recalled []protocol.LostBatch
	require.NoError(t, operator.AbandonLostFiles(t.Context(), c.OperatorClient, func(file protocol.LostFile) {
		recalled = append(recalled, file.Batches...)
	}))
	require.ElementsMatch(t, []protocol.LostBatch{
		{Site: releases[1].Site, ReleaseID: releases[1].ReleaseID, FileDigest: releases[1].FileDigest},
		{Site: releases[2].Site, ReleaseID: releases[2].ReleaseID, FileDigest: releases[2].FileDigest},
	}, recalled)
	c.waitForFullRedundancy(c.Storage...)
	require.NoError(t, c.downloadFile(c.Reader, c.Storage[2].Address, releases[3].FileDigest, ""))
	version, err := c.openPool().GetLatest(t.Context())
	require.NoError(t, err)
	require.Equal(t, int64(len(releases)+3), version.Number, "the pool log has three recalls")
}

func TestPoolBackupAloneRestoresPackedBatches(t *testing.T) {
	c, location := startSealedCluster(t, 5), newBackupLocation(t)
	c.StopValidators()
	uploads := c.newUploads(3)
	c.sendStripe(c.Storage[1], append(uploads, c.newConflict(uploads[2]))...)
	c.getOnlyStripe(4)
	// The stripe gets a rejected, two accepted and an unregistered batch, and its layout is sealed.
	recall := protocol.RecallRequest{
		RequestID: "first", Site: uploads[0].Site, ReleaseID: uploads[0].ReleaseID, Reason: "test",
	}
	coordinatortest.Call(t, c.OperatorClient, protocol.Recall, recall)
	c.StartValidators(c.Sites, nil)
	c.requireAccepted(uploads[1:]...)
	c.publishAndSeal()
	c.createBackup(location)

	c.restoreFromBackupAlone(location)
	require.Empty(t, c.restoreFiles(location).Problems)
	require.Zero(t, c.restoreFiles(location).CopiedFileCount)
	c.requireAllFiles(c.Storage[4])
	c.waitForFullRedundancy(c.Storage...)
	// Neither a new catalog nor a migration waits for the lost stripe.
	c.deleteData("", c.Storage[2])
	c.changeNodes(protocol.StorageChange{Add: []protocol.Node{c.startNewNode().Node}})
	c.waitForFullRedundancy(c.Storage...)
	c.requireAllFiles(c.Storage[2])
}

func TestBackupReadsEveryLocationOfABatch(t *testing.T) {
	c, location := startCluster(t, 3), newBackupLocation(t)
	uploads := c.newUploads(2)
	// The second batch has a layout of its own, and a copy in the stripe.
	repeat := func() { c.PublishUpload(c.Storage[0], uploads[1]) }
	releases := c.sendWithStripe(c.Storage[1], 2, repeat, uploads...)
	c.requireAccepted(uploads...)
	c.waitForFullRedundancy(c.Storage...)
	for _, node := range c.Storage {
		node.Stop()
		corruptShardsOfFile(t, node, releases[1].FileDigest)
	}
	for _, node := range c.Storage {
		node.Restart()
	}
	c.WaitUntil(func(t *assert.CollectT) { require.Len(t, c.getStatus(t, c.Storage[0]).LostBatches, 1) })
	require.NoError(t, operator.AbandonLostFiles(t.Context(), c.OperatorClient, func(protocol.LostFile) {}))
	c.waitForFullRedundancy(c.Storage...)
	c.requireAllFiles(c.Storage...)
	require.Zero(t, c.createBackup(location).AbandonedFileCount)
}

func TestStripesNeedClusterVersion5AndCanBeWide(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	config := coordinatortest.Config{CoordinatorCount: 3, StorageCount: 3, Version: protocol.ClusterVersion4}
	c := &testCluster{Exchange: coordinatortest.StartExchange(t, config, testSchema, 6), t: t}
	// A silent coordinator keeps the cluster version.
	c.StopCoordinator(2)
	for _, node := range c.Storage {
		node.Mode = coordinatortest.FullStorage
		node.Options = storage.Options{CacheSize: 1, WideCodeRate: 1}
		node.Restart()
	}
	countFiles, _ := c.Storage[1].Server.GetStore().HoldStripe()
	_, err := c.NewUpload(c.Sites[0]).Send(t.Context(), c.Storage[1].Address)
	require.NoError(t, err)
	require.Zero(t, countFiles())
	require.Equal(t, protocol.ClusterVersion4, c.GetDirectory().ClusterVersion)

	c.RestartCoordinator(2)
	c.WaitUntil(
		func(t *assert.CollectT) {
			require.True(t, c.GetDirectory().HasClusterVersion(protocol.ClusterVersion5))
		},
	)
	c.Storage[1].Restart()
	// A node that is briefly slow narrows the code.
	isWide := func(stripe protocol.Layout) bool { return stripe.DataShardCount == 2 }
	for deadline := time.Now().Add(waitTimeout); !slices.ContainsFunc(c.listStripes(), isWide); {
		require.True(t, time.Now().Before(deadline), "no stripe got the wide code")
		c.sendStripe(c.Storage[1], c.newUploads(2)...)
	}
	c.Storage[1].Stop()
	c.requireAllFiles(c.Storage[2])
}
