package compatibility

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/test/knownissue"
)

// The signed log holds the digest of each stored file, so only a client can correct one.
func TestFilesOfRelease3AreServedWithTrueNullCounts(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		if !strings.HasSuffix(t.Name(), "/release-3.zip") {
			return
		}
		a.startNodes(storageNames)
		pool, err := client.Open(a.getPath(localcluster.ReaderName))
		require.NoError(t, err)
		defer pool.Close()
		version, err := pool.OpenVersion(a.ctx, expected.Pool.Version)
		require.NoError(t, err)
		view, err := version.OpenView(a.ctx, labSchema.Name, client.ViewPublished)
		require.NoError(t, err)
		batches, err := view.GetBatches(a.ctx, []int64{0})
		require.NoError(t, err)
		served, err := pool.ReadFile(a.ctx, batches[0].Entry, nil)
		require.NoError(t, err)
		corrected, err := view.ReadBatch(a.ctx, batches[0], nil)
		require.NoError(t, err)
		knownissue.ExpectFailure(t, func(t require.TestingT) {
			require.True(t, bytes.Equal(corrected, served), "the served file declares that it has no nulls")
		})
	})
}
