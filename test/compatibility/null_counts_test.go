package compatibility

import (
	"bytes"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/format/digest"
)

// The signed log holds the digest of each stored file, so only a client can correct one.
func TestClientCorrectsTheNullCountsOfRelease3(t *testing.T) {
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
		require.Equal(t, batches[0].FileDigest, digest.Sum(served))
		require.False(t, bytes.Equal(corrected, served))
		file, err := parquet.OpenFile(bytes.NewReader(corrected), int64(len(corrected)))
		require.NoError(t, err)
		rows, err := view.ReadRows(a.ctx, batches[0])
		require.NoError(t, err)
		for index, codes := range rows.Columns {
			nullCount := bytes.Count(codes, []byte{view.Schema.Columns[index].MissingCode()})
			require.EqualValues(t, nullCount, file.Metadata().RowGroups[0].Columns[index].MetaData.Statistics.NullCount)
		}
	})
}
