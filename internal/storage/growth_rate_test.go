package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

func TestGrowthIsThatOfTheLastWeek(t *testing.T) {
	store := kv.NewMemory()
	now := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	for age := 100; age > 0; age-- {
		poollog.AppendEntry(
			store,
			&protocol.Entry{Kind: protocol.EntryBatch, TimeMs: now.Add(-time.Duration(age) * day).UnixMilli()},
		)
	}
	growth, err := measureDailyGrowth(store, now)
	require.NoError(t, err)
	require.InDelta(t, 0.01, growth, 1e-9)

	growth, err = measureDailyGrowth(store, now.Add(growthPeriod))
	require.NoError(t, err)
	require.Zero(t, growth)
}
