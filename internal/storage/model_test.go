package storage_test

import (
	"bytes"
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// registerModelCopy registers model again, as a node of another release would have fitted it.
func (c *testCluster) registerModelCopy(model *protocol.Entry, fitVersion int) {
	ctx := c.t.Context()
	node := c.Storage[0]
	content, err := downloadPath(ctx, c.Reader, node.Address, rpc.ExpandPath(protocol.FileRoute, model.FileDigest), "")
	require.NoError(c.t, err)
	content, err = aggregate.AddFitVersion(content, fitVersion)
	require.NoError(c.t, err)
	c.registerModelFile(model, filecache.NewFile(content))
}

// registerModelFile registers file as the successor of model, with the same sources.
func (c *testCluster) registerModelFile(model *protocol.Entry, file filecache.File) {
	node := c.Storage[0]
	require.NoError(
		c.t,
		node.Server.StoreFile(c.t.Context(), file, func(ctx context.Context, layout protocol.Layout) error {
			_, err := rpc.CallLeader(ctx, c.OpenClient(node.Name), protocol.RegisterModel, protocol.ModelRegistration{
				Table:              model.Table,
				Layout:             layout,
				SourceIndexes:      model.SourceIndexes,
				ColluderCount:      model.ColluderCount,
				PreviousModelIndex: model.Index,
			})
			return err
		}),
	)
}

func TestOnlyModelsOfEarlierReleasesAreRefitted(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.Storage[0], minPublisherCount)
	first := c.waitForModel(minPublisherCount)
	c.registerModelCopy(first, aggregate.FitVersion-1)
	c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, first.Index+3, c.getStatus(t, c.Storage[0]).Version) })
	refitted := c.waitForModel(minPublisherCount)
	require.Equal(t, first.FileDigest, refitted.FileDigest)

	c.registerModelCopy(refitted, aggregate.FitVersion+1)
	c.waitForBackgroundPasses()
	require.Equal(t, refitted.Index+1, c.waitForModel(minPublisherCount).Index)
}

func TestModelIsCompressedOnlyForAClientThatAsks(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.Storage[0], minPublisherCount)
	model := c.waitForModel(minPublisherCount)
	path := rpc.ExpandPath(protocol.FileRoute, model.FileDigest)
	getSize := func(header http.Header) int64 {
		response, err := c.Reader.Send(t.Context(), http.MethodGet, c.Storage[1].Address, path, header, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, header.Get("Accept-Encoding"), response.Header.Get("Content-Encoding"))
		return response.ContentLength
	}
	require.Equal(t, model.FileSize, getSize(nil))
	require.Less(t, getSize(http.Header{"Accept-Encoding": {protocol.ModelEncoding}}), model.FileSize)
	require.NoError(t, c.openLatestView())
}

func TestWaitingReaderGetsAModelOfTheCurrentPublishers(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.Storage[0], minPublisherCount+1)
	pool, err := client.Open(c.GetProfileDirectory("reader"))
	require.NoError(t, err)
	defer pool.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	// The rate limit would delay each model after the 16th by a minute.
	for index := range 20 {
		coordinatortest.Call(
			t,
			c.OperatorClient,
			protocol.SetSuspension,
			protocol.Suspension{Name: c.Sites[0].Name, IsSuspended: index%2 == 1, Reason: "test"},
		)
		isUpToDate, err := pool.WaitForModel(ctx, testSchema.Name)
		require.NoError(t, err)
		require.True(t, isUpToDate)
		version, err := pool.GetLatest(ctx)
		require.NoError(t, err)
		card, err := version.BuildCard(ctx, testSchema.Name)
		require.NoError(t, err)
		require.Equal(t, minPublisherCount+1-index%2, card.ConsensusSiteCount)
	}
}

func (c *testCluster) listPendingModels(node *testNode, request protocol.PendingModelsRequest) protocol.PendingModels {
	pending, err := rpc.RetryTransient(c.t.Context(), func(ctx context.Context) (protocol.PendingModels, error) {
		return rpc.Call(ctx, c.Reader, node.Address, protocol.ListPendingModels, request)
	})
	require.NoError(c.t, err)
	return pending
}

func (c *testCluster) openLatestView() error {
	pool, err := client.Open(c.GetProfileDirectory("reader"))
	require.NoError(c.t, err)
	defer pool.Close()
	version, err := pool.GetLatestWithModel(c.t.Context(), testSchema.Name)
	require.NoError(c.t, err)
	_, err = version.OpenView(c.t.Context(), testSchema.Name, client.ViewConsensus)
	return err
}

func (c *testCluster) checkFunctions() error {
	report, err := health.Probe(c.t.Context(), c.OperatorClient, waitTimeout)
	require.NoError(c.t, err)
	return report.CheckFunctions()
}

func TestViewIsRefusedWhileItHasTooFewPublishers(t *testing.T) {
	c := startClusterWithSites(t, 1, 7)
	// The leader learns from the storage nodes' next reports that the validators are online.
	c.WaitUntil(func(t *assert.CollectT) {
		require.NoError(t, c.checkFunctions(), "a table without a batch needs no view")
	})
	c.publishBatches(c.Storage[0], 1)
	require.ErrorContains(t, c.checkFunctions(), "has those of 1")
	c.publishBatches(c.Storage[0], minPublisherCount-1)
	requireCode(t, protocol.CodeNotReady, c.openLatestView())
	require.ErrorContains(
		t,
		c.checkFunctions(),
		"batches of 5 active sites at a colluder count of 1, and has those of 4",
	)

	c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[minPublisherCount-1]))
	require.NoError(t, c.checkFunctions(), "the status waits for the fit")
	require.NoError(t, c.openLatestView())

	suspension := protocol.Suspension{Name: c.Sites[0].Name, IsSuspended: true, Reason: "test"}
	coordinatortest.Call(t, c.OperatorClient, protocol.SetSuspension, suspension)
	requireCode(t, protocol.CodeNotReady, c.openLatestView())
	require.ErrorContains(t, c.checkFunctions(), "the suspended site "+suspension.Name)
}

func TestFailingFitStopsNoNodeAndIsReported(t *testing.T) {
	c := startCluster(t, 3)
	for _, node := range c.Storage {
		node.Options.FitMemoryLimit = 1 << 20
		node.Restart()
	}
	c.publishBatches(c.Storage[0], minPublisherCount)
	for _, node := range c.Storage {
		c.WaitUntil(func(t *assert.CollectT) {
			pending := c.listPendingModels(node, protocol.PendingModelsRequest{})
			require.Contains(t, pending.Problems[testSchema.Name], "raise --fit-memory-mib")
			require.Empty(t, pending.Tables, "readers do not wait for a failing fit")
		})
	}
	require.ErrorContains(t, c.checkFunctions(), "its fit fails at storage-")
	c.requireAllFiles(c.Storage...)

	for _, node := range c.Storage {
		node.Options.FitMemoryLimit = 0
		node.Restart()
	}
	c.waitForModel(minPublisherCount)
}

// One more publisher leaves the coverage of nine at its limit, so the view stays served.
func TestLaterPublishersDoNotExtendAWait(t *testing.T) {
	c := startClusterWithSites(t, 1, 10)
	c.publishBatches(c.Storage[0], 9)
	request := protocol.PendingModelsRequest{Table: testSchema.Name, Version: c.waitForModel(9).Index + 1}
	c.publishUpload(c.Storage[0], c.NewUpload(c.Sites[9]))
	require.Empty(t, c.listPendingModels(c.Storage[0], request).Tables)
}

func TestLongPollEndsWithTheRefit(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.Storage[0], minPublisherCount+1)
	c.waitForModel(minPublisherCount + 1)
	coordinatortest.Call(
		t,
		c.OperatorClient,
		protocol.Recall,
		protocol.RecallRequest{RequestID: "recall", Site: c.Sites[0].Name, Reason: "test"},
	)
	request := protocol.PendingModelsRequest{Table: testSchema.Name, Wait: true}
	for {
		start := time.Now()
		pending := c.listPendingModels(c.Storage[1], request)
		if len(pending.Tables) == 0 {
			break
		}
		require.GreaterOrEqual(t, time.Since(start), protocol.PollTimeout, "a pending table holds the call")
		request.Version = pending.Version
	}
	logIndex := coordinatortest.Call(t, c.Reader, protocol.GetLogIndex, protocol.LogIndexRequest{
		Table: testSchema.Name, Version: c.getStatus(t, c.Storage[1]).Version,
	})
	require.Empty(t, logIndex.Refusal)
}

func TestBoundAndDeviationsReachReadersOperatorsAndAuditors(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], minPublisherCount)
	c.waitForModel(minPublisherCount)
	// This site gives half of the patients of 80 years or more the second label.
	poisoned := c.NewUpload(c.Sites[minPublisherCount])
	rows, err := batch.Parse(testSchema, poisoned.Content)
	require.NoError(t, err)
	for row, age := range rows.Columns[0] {
		if age >= 80 && row%2 == 0 {
			rows.Labels()[row] = 1
		}
	}
	poisoned.ContentDigest = digest.Sum(poisoned.Content)
	require.Equal(t, protocol.StateAccepted, c.publishUpload(c.Storage[0], poisoned).State)
	model := c.waitForModel(minPublisherCount + 1)
	require.NotEmpty(t, model.ShiftBounds)

	view := coordinatortest.Call(t, c.OperatorClient, protocol.GetStatus, protocol.Empty{}).Tables[0].View
	require.Equal(t, model.ShiftBounds, view.ShiftBounds)
	require.Len(t, view.Deviations, minPublisherCount+1)
	largest := view.Deviations[0]
	require.Equal(t, poisoned.Site, largest.Site)
	require.Contains(t, largest.DescribeValues(), "age")

	var export bytes.Buffer
	_, err = audit.Export(t.Context(), c.Auditor, &export)
	require.NoError(t, err)
	report, err := audit.Verify(&export, c.Auditor.Identity.PoolVerifier, nil)
	require.NoError(t, err)
	scores := map[string]float64{}
	for _, site := range report.Sites {
		for _, artifact := range site.Artifacts {
			if artifact.Deviation != nil {
				scores[site.Name] = artifact.Deviation.Score
			}
		}
	}
	for _, deviation := range view.Deviations {
		require.Contains(t, scores, deviation.Site)
		require.Equal(t, deviation.Score, scores[deviation.Site])
	}
}

func TestSlowFitIsHedgedAtAnotherNode(t *testing.T) {
	c := startCluster(t, 3)
	for _, node := range c.Storage {
		node.Options.FitHedgeDelay = 100 * time.Millisecond
		node.Restart()
	}
	c.waitForFullRedundancy(c.Storage...)
	c.WaitUntil(func(t *assert.CollectT) {
		for _, node := range c.Storage {
			status := c.getStatus(t, node)
			require.False(t, status.IsLagging || len(status.UnwritableNodes) > 0)
		}
	})
	c.waitForBackgroundPasses()
	suspendedCount := 0
	for _, node := range c.Storage {
		if node.Server.SuspendFitsIfResponsible(t.Context(), testSchema.Name) {
			suspendedCount++
		}
	}
	require.Equal(t, 1, suspendedCount)
	c.publishBatches(c.Storage[0], minPublisherCount)
	c.waitForModel(minPublisherCount)
}

// See journal/bugs/readers/model-deadline-not-unavailable.md.
func TestDeadlineDuringAModelDownloadIsUnavailable(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], minPublisherCount)
	view, batches := c.openView(c.openPool(), client.Selection{})
	c.Storage[0].Stop()
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	_, err := view.ReadBatch(ctx, batches[0], nil)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorIs(t, err, client.ErrUnavailable)
	_, err = view.HasSiteRows(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorIs(t, err, client.ErrUnavailable)
}
