package filecache

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// pinFiles requests count files from firstKey on, and releases none.
func pinFiles(t *testing.T, cache *Cache, member string, hasPriority bool, firstKey, count int) (pinnedCount int) {
	for index := range count {
		request := newRequest(byte(firstKey+index), new(atomic.Int32))
		request.Member, request.HasPriority = member, hasPriority
		if _, _, err := cache.Acquire(t.Context(), request); err == nil {
			pinnedCount++
		}
	}
	return pinnedCount
}

func TestSixStalledMembersLeaveFileMemoryToAnother(t *testing.T) {
	for _, fileCount := range []int{5, 32} {
		for _, hasPriority := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				cache := New(int64(fileCount * fileSize))
				for index := range 6 {
					require.Positive(t, pinFiles(t, cache, fmt.Sprint(index), hasPriority, index*40, 40))
				}
				require.Equal(t, 1, pinFiles(t, cache, "honest", hasPriority, 250, 1))
				require.Equal(t, 1, pinFiles(t, cache, "honest", !hasPriority, 251, 1))
			})
		}
	}
}

func TestMemberIsChargedOnceForAFileWhoeverPinnedItFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(12 * fileSize)
		require.Equal(t, 12, pinFiles(t, cache, "first", false, 0, 13))
		require.Equal(t, 12, pinFiles(t, cache, "first", false, 0, 13))
		require.Equal(t, 3, pinFiles(t, cache, "second", false, 0, 12))
	})
}

func TestAbandonedLoadsStayChargedToTheirMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(1 << 30)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		var loadCount atomic.Int32
		for index := range maxPinnedFileCount + 10 {
			request := Request{Size: 1, Load: func(context.Context) (File, error) {
				loadCount.Add(1)
				<-t.Context().Done()
				return File{}, context.Canceled
			}}
			request.Key[0], request.Key[1] = byte(index), byte(index>>8)
			_, _, err := cache.Acquire(ctx, request)
			require.Error(t, err)
		}
		synctest.Wait()
		require.EqualValues(t, maxPinnedFileCount, loadCount.Load())
	})
}

func TestExcessTransfersWaitInTheirOwnQueueWithInterimResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(fileSize)
		startTransfer := func(queueName string) (finish func(), status int) {
			writer := httptest.NewRecorder()
			finish, err := cache.StartTransfer(writer, new(http.Request), queueName, http.StatusProcessing)
			assert.NoError(t, err)
			return finish, writer.Code
		}
		var finish func()
		for range sharedTransferCount / 2 {
			finish, _ = startTransfer("busy")
		}
		time.AfterFunc(time.Second, finish)
		_, status := startTransfer("busy")
		require.Equal(t, http.StatusProcessing, status)
		_, status = startTransfer("quiet")
		require.Equal(t, http.StatusOK, status)
	})
}
