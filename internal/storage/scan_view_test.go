package storage_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
)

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
	if testing.Short() {
		t.Skip("a cluster of storage nodes takes several seconds")
	}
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
