package compatibility

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/localcluster"
)

// Independent draws agree in a cell as often as neighboring rows of one draw do.
func TestSeedsAreIndependentDrawsOfEveryStoredModel(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, a *alliance, expected storedContent) {
		a.startNodes(storageNames)
		pool, err := client.Open(a.getPath(localcluster.ReaderName))
		require.NoError(t, err)
		defer pool.Close()
		version, err := pool.OpenVersion(a.ctx, expected.Pool.Version)
		require.NoError(t, err)
		for table := range rowCounts {
			view, err := version.OpenView(a.ctx, table, client.ViewConsensus)
			require.NoError(t, err)
			hasSiteRows, err := view.HasSiteRows(a.ctx)
			require.NoError(t, err)
			if hasSiteRows {
				_, err := version.OpenSelection(a.ctx, client.Selection{Table: table, Seed: 1})
				require.ErrorContains(t, err, "draws no rows")
				continue
			}
			const rowCount = 4000
			var draws []*client.Rows
			for seed := range uint64(3) {
				view, err := version.OpenSelection(
					a.ctx,
					client.Selection{Table: table, DrawnRowCount: rowCount, Seed: seed},
				)
				require.NoError(t, err)
				batches, err := view.GetBatches(a.ctx, []int64{0})
				require.NoError(t, err)
				rows, err := view.ReadRows(a.ctx, batches[0])
				require.NoError(t, err)
				draws = append(draws, rows)
			}
			for index, rows := range draws {
				for column, cells := range rows.Columns {
					other := draws[(index+1)%len(draws)].Columns[column]
					chance := measureAgreement(cells[len(cells)/rowCount:], other)
					require.InDelta(t, chance, measureAgreement(cells, other), 0.05, "%s, column %d", table, column)
				}
			}
		}
	})
}

func measureAgreement(first, second []byte) (share float64) {
	for index, cell := range first {
		if cell == second[index] {
			share += 1 / float64(len(first))
		}
	}
	return share
}
