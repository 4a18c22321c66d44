package storage_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/slowtest"
)

// waitForModel returns the last entry of the pool log, once that is a model of sourceCount batches.
func (c *testCluster) waitForModel(sourceCount int) (model *protocol.Entry) {
	client := c.OpenClient(c.Storage[0].Name)
	c.WaitUntil(func(t *assert.CollectT) {
		changes, err := rpc.CallLeader(c.t.Context(), client, protocol.GetCatalogChanges, protocol.CatalogRequest{})
		require.NoError(t, err)
		model, err = poollog.ParseLeaf(changes.Leaves[changes.Tree.N-1], changes.Tree.N-1)
		require.NoError(t, err)
		require.Len(t, model.SourceIndexes, sourceCount)
	})
	return model
}

func TestModelsFollowPublishersAndRecalls(t *testing.T) {
	c := startCluster(t, 3)
	release := c.publishBatches(c.Storage[0], minPublisherCount)
	downloadView := func(node *testNode, model *protocol.Entry) []byte {
		view, err := downloadPath(
			t.Context(),
			c.Reader,
			node.Address,
			rpc.ExpandPath(protocol.ViewRoute, model.FileDigest, release.FileDigest),
			"",
		)
		require.NoError(t, err)
		return view
	}
	first := c.waitForModel(minPublisherCount)
	firstView := downloadView(c.Storage[0], first)
	rows, err := batchfile.Decode(testSchema, firstView)
	require.NoError(t, err)
	require.Equal(t, release.RowCount, rows.RowCount)

	c.publishUpload(c.Storage[1], c.NewUpload(c.Sites[minPublisherCount]))
	second := c.waitForModel(minPublisherCount + 1)
	coordinatortest.Call(
		t,
		c.OperatorClient,
		protocol.Recall,
		protocol.RecallRequest{RequestID: "recall", Site: c.Sites[0].Name, Reason: "test"},
	)
	third := c.waitForModel(minPublisherCount)
	require.Equal(t, second.SourceIndexes[1:], third.SourceIndexes)
	require.NotEqual(t, firstView, downloadView(c.Storage[0], third))
	for _, node := range c.Storage {
		require.Equal(t, firstView, downloadView(node, first))
	}

	// A fit that overlapped the recall is refused.
	_, err = rpc.CallLeader(
		t.Context(),
		c.OpenClient(c.Storage[0].Name),
		protocol.RegisterModel,
		protocol.ModelRegistration{
			Table:              testSchema.Name,
			Layout:             c.listLayouts()[0],
			SourceIndexes:      second.SourceIndexes,
			ColluderCount:      1,
			PreviousModelIndex: third.Index,
		},
	)
	require.ErrorContains(t, err, "recalled")

	var export bytes.Buffer
	_, err = audit.Export(t.Context(), c.Auditor, &export)
	require.NoError(t, err)
	_, err = audit.Verify(&export, c.Auditor.Identity.PoolVerifier, nil)
	require.NoError(t, err)
}

func TestSuspendedSiteHasNoWeightInLaterModels(t *testing.T) {
	c := startCluster(t, 3)
	c.publishBatches(c.Storage[0], minPublisherCount+1)
	first := c.waitForModel(minPublisherCount + 1)
	coordinatortest.Call(
		t,
		c.OperatorClient,
		protocol.SetSuspension,
		protocol.Suspension{Name: c.Sites[0].Name, IsSuspended: true, Reason: "test"},
	)
	require.Greater(t, c.waitForModel(minPublisherCount).Index, first.Index)
}

var constrainedSchema = schema.MustParse(`{name: visits, kind: table, one_row_per_patient: true, label: label,
	columns: [{name: systolic, type: integer, min: 50, max: 250}, {name: diastolic, type: integer, min: 50, max: 250},
		{name: label, type: category, values: ["0", "1"]}],
	constraints: ["systolic > diastolic"]}`)

func TestConstraintsAndTimesNeedClusterVersion5(t *testing.T) {
	config := coordinatortest.Config{CoordinatorCount: 1, StorageCount: 1, Version: protocol.ClusterVersion4}
	c := coordinatortest.StartWithConfig(t, config)
	_, err := rpc.CallLeader(t.Context(), c.OperatorClient, protocol.AddTable,
		protocol.AddTableRequest{Schema: constrainedSchema.Document()})
	require.ErrorContains(t, err, "a table with constraints needs cluster version 5")
	timed := strings.Replace(string(constrainedSchema.Document()), `"constraints":["systolic \u003e diastolic"]`,
		`"time":{"name":"hour"}`, 1)
	_, err = rpc.CallLeader(t.Context(), c.OperatorClient, protocol.AddTable,
		protocol.AddTableRequest{Schema: schema.MustParse(timed).Document()})
	require.ErrorContains(t, err, "a table with a time needs cluster version 5")
}

func TestNoPublishedOrConsensusRowBreaksAConstraint(t *testing.T) {
	config := coordinatortest.Config{CoordinatorCount: 1, StorageCount: 1, StorageMode: coordinatortest.FullStorage}
	c := &coordinatortest.Exchange{Cluster: coordinatortest.StartWithConfig(t, config), Schema: constrainedSchema}
	sites := c.AddSites(constrainedSchema, 7)
	c.StartValidators(sites, nil)
	// The first row of a valid upload has systolic 51 and diastolic 50.
	newUpload := func(site *coordinatortest.Site, firstDiastolic byte) *coordinatortest.Upload {
		upload := c.NewUpload(site)
		rows, err := batch.Parse(constrainedSchema, upload.Content)
		require.NoError(t, err)
		for row, systolic := range rows.Columns[0] {
			diastolic := rows.Columns[1][row]
			larger := max(systolic, diastolic, 1)
			rows.Columns[0][row], rows.Columns[1][row] = larger, min(systolic, diastolic, larger-1)
		}
		rows.Columns[0][0], rows.Columns[1][0] = 1, firstDiastolic
		upload.ContentDigest = digest.Sum(upload.Content)
		return upload
	}
	for _, site := range sites[:3] {
		calibration := newUpload(site, 0)
		calibration.IsCalibration = true
		require.Equal(t, protocol.StateCalibrated, c.PublishUpload(c.Storage[0], calibration).State)
	}
	_, err := newUpload(sites[0], 1).Send(t.Context(), c.Storage[0].Address)
	requireCode(t, protocol.CodeInvalid, err)
	require.ErrorContains(t, err, `row 0 breaks the constraint "systolic > diastolic"`)
	for _, site := range sites[:minPublisherCount] {
		require.Equal(t, protocol.StateAccepted, c.PublishUpload(c.Storage[0], newUpload(site, 0)).State)
	}

	c.JoinMember("reader", protocol.RoleReader)
	pool, err := client.Open(c.GetProfileDirectory("reader"))
	require.NoError(t, err)
	defer pool.Close()
	version, err := pool.GetLatestWithModel(t.Context(), "visits")
	require.NoError(t, err)
	view, err := version.OpenSelection(t.Context(), client.Selection{Table: "visits", DrawnRowCount: 20_000})
	require.NoError(t, err)
	batches, err := view.GetBatches(t.Context(), []int64{0})
	require.NoError(t, err)
	rows, err := view.ReadRows(t.Context(), batches[0])
	require.NoError(t, err)
	require.Equal(t, 20_000, rows.RowCount)
	const missingCode = 201
	for row, systolic := range rows.Columns[0] {
		diastolic := rows.Columns[1][row]
		require.True(t, systolic > diastolic || diastolic == missingCode, "row %d", row)
	}
}

// publishScans publishes random images, whose labels cycle through the first classCount.
func publishScans(t *testing.T, e *coordinatortest.Exchange, siteIndex, classCount int) {
	u := e.NewUpload(e.Sites[siteIndex])
	rows := batch.New(e.Schema, u.RowCount)
	_, _ = rand.NewChaCha8([32]byte{byte(siteIndex)}).Read(rows.Pixels()) // It never fails.
	for row := range rows.Labels() {
		rows.Labels()[row] = byte(row % classCount)
	}
	u.Content, u.ContentDigest = rows.Bytes(), digest.Sum(rows.Bytes())
	release := e.PublishUpload(e.Storage[0], u)
	require.Equal(t, protocol.StateAccepted, release.State, release.Reason)
}

func TestScanViewServesOnlyClassesWithEnoughHolders(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	ctx := t.Context()
	tableSchema := schema.MustParse(`{name: scans, kind: scan, one_row_per_patient: true, label: label, columns: [
		{name: image, type: image, height: 28, width: 28, encoding: raw},
		{name: label, type: category, values: [normal, pneumonia, effusion, cardiomegaly]}]}`)
	config := coordinatortest.Config{CoordinatorCount: 1, StorageCount: 1, StorageMode: coordinatortest.FullStorage}
	e := coordinatortest.StartExchange(t, config, tableSchema, 7)
	pool, err := client.Open(e.GetProfileDirectory("reader"))
	require.NoError(t, err)
	defer pool.Close()
	openLatest := func() (*client.Version, *client.View, *health.Report, error) {
		version, err := pool.GetLatestWithModel(ctx, tableSchema.Name)
		require.NoError(t, err)
		report, err := health.Probe(ctx, e.OperatorClient, waitTimeout)
		require.NoError(t, err)
		view, err := version.OpenView(ctx, tableSchema.Name, client.ViewConsensus)
		return version, view, report, err
	}
	requireRefusal := func() {
		const cause = `fewer than two classes can be served: a class needs 3 publishers, but "pneumonia" has 2`
		_, _, report, err := openLatest()
		require.ErrorIs(t, err, client.ErrNotReady)
		require.ErrorContains(t, err, cause)
		require.ErrorContains(t, report.CheckFunctions(), cause)
	}
	for siteIndex, classCount := range []int{3, 2, 1, 1, 1} {
		publishScans(t, e, siteIndex, classCount)
	}
	requireRefusal()

	publishScans(t, e, 5, 2)
	const withheld = `a class needs 3 publishers, but "effusion" has 1, "cardiomegaly" has 0`
	version, view, report, err := openLatest()
	require.NoError(t, err)
	require.NoError(t, report.CheckFunctions())
	require.Equal(t, []string{"table scans withholds classes: " + withheld}, report.View.Warnings)
	require.Len(t, view.ListWarnings(), 1)
	require.Contains(t, view.ListWarnings()[0], withheld)
	card, err := version.BuildCard(ctx, tableSchema.Name)
	require.NoError(t, err)
	require.InDelta(t, 4.0/17, card.ConsensusClasses[1].Share, 0.01)
	require.Equal(t, client.ViewClass{Value: "effusion", HolderCount: 1, IsWithheld: true}, card.ConsensusClasses[2])
	classifier, err := view.GetClassifier(ctx)
	require.NoError(t, err)
	require.Equal(t, []byte{0, 1}, classifier.Labels)

	recall := protocol.RecallRequest{RequestID: "recall", Site: e.Sites[1].Name, Reason: "test"}
	coordinatortest.Call(t, e.OperatorClient, protocol.Recall, recall)
	requireRefusal()
	_, err = version.OpenView(ctx, tableSchema.Name, client.ViewConsensus)
	assert.NoError(t, err, "a pinned version keeps its view")
	e.VerifyTrail()
}

func TestValidatorsGetTheEffectsThatCalibrationBatchesShare(t *testing.T) {
	tableSchema := schema.MustParse(`{name: visits, kind: table, one_row_per_patient: true, label: label,
		columns: [{name: score, type: integer, min: 0, max: 29}, {name: label, type: category, values: ["0", "1"]}]}`)
	config := coordinatortest.Config{CoordinatorCount: 1, StorageCount: 1, StorageMode: coordinatortest.FullStorage}
	c := &coordinatortest.Exchange{Cluster: coordinatortest.StartWithConfig(t, config), Schema: tableSchema}
	sites := c.AddSites(tableSchema, 7)
	c.Auditor = c.JoinMember("auditor", protocol.RoleAuditor)
	const decisiveCode = 9
	var isCalibrating atomic.Bool
	c.StartValidators(sites, func(_ *coordinatortest.Site, assignment protocol.Assignment) bool {
		isDecisive := func(e check.Effect) bool { return e.FirstCode == decisiveCode }
		return isCalibrating.Load() || slices.ContainsFunc(assignment.Exemptions, isDecisive)
	})
	calibrateSite := func(site *coordinatortest.Site) {
		isCalibrating.Store(true)
		defer isCalibrating.Store(false)
		upload := c.NewUpload(site)
		rows, err := batch.Parse(tableSchema, upload.Content)
		require.NoError(t, err)
		for row, code := range rows.Columns[0] {
			if code == decisiveCode {
				rows.Labels()[row] = 1
			}
		}
		upload.Content, upload.ContentDigest, upload.IsCalibration = rows.Bytes(), digest.Sum(rows.Bytes()), true
		require.Equal(t, protocol.StateCalibrated, c.PublishUpload(c.Storage[0], upload).State)
	}
	for _, site := range sites[:3] {
		calibrateSite(site)
	}
	require.Equal(t, protocol.StateRejected, c.PublishUpload(c.Storage[0], c.NewUpload(sites[6])).State)
	calibrateSite(sites[3])
	// The later assignments only refer to the exemptions of the first.
	for range 3 {
		require.Equal(t, protocol.StateAccepted, c.PublishUpload(c.Storage[0], c.NewUpload(sites[6])).State)
	}
	c.VerifyTrail()
}

func TestTableGetsNewChecksAndEffectsOnlyAtTheirClusterVersion(t *testing.T) {
	// A storage node that answers no survey holds the version.
	config := coordinatortest.Config{CoordinatorCount: 1, StorageCount: 1, Version: protocol.ClusterVersion4}
	c := coordinatortest.StartWithConfig(t, config)
	sites := c.AddSites(simulator.LabSchema(), 7)
	hasLabelFloor := func() bool {
		return slices.ContainsFunc(c.GetDirectory().Tables[0].InspectionChecks,
			func(c check.Check) bool { return c.Name == "label_floor" })
	}
	require.False(t, hasLabelFloor())
	manifest := ledgertest.NewManifest(sites[0].Name, sites[0].Table, "calibration")
	manifest.IsCalibration = true
	registration := ledgertest.NewRegistration(c.GetDirectory(), protocol.Sign(sites[0].SigningKey, manifest))
	registration.Effects = []check.Effect{{Strength: 1}}
	_, err := c.NewRegistrar().SubmitRegistration(t.Context(), registration)
	require.NoError(t, err)

	c.Storage[0].Mode = coordinatortest.FullStorage
	c.Storage[0].Restart()
	c.WaitUntil(func(t *assert.CollectT) { assert.True(t, hasLabelFloor()) })
}
