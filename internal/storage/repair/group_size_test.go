package repair

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
)

func TestReencodingGroupsAdaptToTheLinkSpeed(t *testing.T) {
	layouts := slices.Repeat([]*protocol.Layout{{FileSize: 2 << 20, DataShardCount: 1}}, 100)
	var sizer groupSizer
	runGroups := func(bytesPerSecond int64) (fileCount, timeoutCount int) {
		for range 20 {
			group, byteCount := sizer.selectGroup(layouts)
			fileCount = len(group)
			duration := time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
			if duration > filestore.ShardTimeout {
				timeoutCount++
				sizer.recordGroup(byteCount, filestore.ShardTimeout, context.DeadlineExceeded)
			} else {
				sizer.recordGroup(byteCount, duration, nil)
			}
		}
		return fileCount, timeoutCount
	}
	fileCount, timeoutCount := runGroups(500_000)
	require.Equal(t, 1, fileCount)
	require.Zero(t, timeoutCount)
	fileCount, _ = runGroups(100_000_000)
	require.Equal(t, reencodeGroupSize, fileCount)
	fileCount, timeoutCount = runGroups(500_000)
	require.Equal(t, 1, fileCount)
	require.LessOrEqual(t, timeoutCount, 3)
}

func TestOnlyASlowFailureReportsSlowReencoding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := new(Service)
		service.groupSizer.recordGroup(minGroupBytes, filestore.ShardTimeout, nil)
		service.groupSizer.recordGroup(minGroupBytes, time.Millisecond, errTooFewNodes)
		require.False(t, service.HasSlowReencoding())
		service.groupSizer.recordGroup(minGroupBytes, filestore.ShardTimeout, context.DeadlineExceeded)
		require.True(t, service.HasSlowReencoding())
		time.Sleep(slowReencodingPeriod)
		require.False(t, service.HasSlowReencoding())
	})
}
