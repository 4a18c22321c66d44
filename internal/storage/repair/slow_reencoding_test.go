package repair

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/storage/filestore"
)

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
