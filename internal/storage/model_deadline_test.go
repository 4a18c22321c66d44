package storage_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
)

// See journal/bugs/storage/model-deadline-not-unavailable.md.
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
