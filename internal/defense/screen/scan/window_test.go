package scan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
)

func TestOnlyCommittedRowsExpireAnOutlier(t *testing.T) {
	const outlierScore, cleanScore = 9.0, 1.0
	for name, padding := range map[string]struct {
		batchCount, rowCount int
		isCommitted          bool
		expectedScore        float64
	}{
		"four equal batches": {4, 10, true, outlierScore},
		"five equal batches": {5, 10, true, cleanScore},
		"small batches":      {40, 1, true, outlierScore},
		"abandoned uploads":  {200, 10, false, outlierScore},
	} {
		var window outlierWindow
		var batchIndex byte
		addBatch := func(rowCount int, score float64, isCommitted bool) float64 {
			rows := batch.New(simulator.ScanSchema(), rowCount)
			rows.Pixels()[0], batchIndex = batchIndex, batchIndex+1
			_, imageHashes, release := summarizeClasses(rows)
			release()
			contentHash, _ := hashRows(rows.Labels(), imageHashes)
			statistic := window.addBatch(contentHash, rowCount, score)
			require.Equal(t, statistic, window.addBatch(contentHash, rowCount, score), "a retry must count once")
			if isCommitted {
				window.expireEntries(rowCount)
			}
			return statistic
		}
		for range recurrenceCount - 1 {
			require.Zero(t, addBatch(10, outlierScore, true))
		}
		for range padding.batchCount {
			addBatch(padding.rowCount, cleanScore, padding.isCommitted)
		}
		require.Equal(t, padding.expectedScore, addBatch(10, outlierScore, true), name)
		require.LessOrEqual(t, len(window.entries), maxEntryCount)
	}
}
