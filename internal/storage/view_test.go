package storage_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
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
