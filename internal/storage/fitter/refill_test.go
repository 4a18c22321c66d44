package fitter

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

func TestGeneratorKeepsItsVoteUntilItsLastBatchIsRecalled(t *testing.T) {
	const batchCount = 2*minBatchCount + 3
	store := kv.NewMemory()
	for number := range batchCount {
		for _, site := range []string{"other", "recalled"} {
			poollog.AppendEntry(store, &protocol.Entry{
				Kind: protocol.EntryBatch, Table: "labs", Site: site, ReleaseID: fmt.Sprint(number),
				RowCount: batch.DefaultRowCount,
			})
		}
	}
	p := &planner{history: newHistory()}
	recallRelease := func(number int) {
		poollog.AppendEntry(
			store,
			&protocol.Entry{Kind: protocol.EntryRecall, Site: "recalled", ReleaseID: fmt.Sprint(number)},
		)
		require.NoError(t, p.advanceHistory(store))
	}
	// The history has skipped this release, and must not add it later.
	recallRelease(minBatchCount)
	for number := range batchCount {
		if number != minBatchCount {
			generators := p.history.getTable("labs").Sites["recalled"]
			require.Len(t, generators, 1, "release %d is not recalled", number)
			require.Equal(t, fmt.Sprint(number), generators[0].Batches[0].ReleaseID)
			recallRelease(number)
		}
		restarted := &planner{history: newHistory()}
		require.NoError(t, restarted.advanceHistory(store))
		require.Equal(t, p.history, restarted.history)
	}
	require.Empty(t, p.history.getTable("labs").Sites["recalled"])
}
