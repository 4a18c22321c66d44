package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

var constrainedSchema = schema.MustParse(`{name: visits, kind: table, one_row_per_patient: true, label: label,
	columns: [{name: systolic, type: integer, min: 50, max: 250}, {name: diastolic, type: integer, min: 50, max: 250},
		{name: label, type: category, values: ["0", "1"]}],
	constraints: ["systolic > diastolic"]}`)

func TestConstraintsNeedClusterVersion5(t *testing.T) {
	config := coordinatortest.Config{CoordinatorCount: 1, StorageCount: 1, Version: protocol.ClusterVersion4}
	c := coordinatortest.StartWithConfig(t, config)
	_, err := rpc.CallLeader(t.Context(), c.OperatorClient, protocol.AddTable,
		protocol.AddTableRequest{Schema: constrainedSchema.Document()})
	require.ErrorContains(t, err, "a table with constraints needs cluster version 5")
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
