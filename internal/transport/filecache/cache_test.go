package filecache

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

const fileSize = 100

func newRequest(key byte, loadCount *atomic.Int32) Request {
	return Request{Key: digest.Digest{key}, Size: fileSize, Load: func(context.Context) (File, error) {
		loadCount.Add(1)
		time.Sleep(time.Millisecond)
		content := make([]byte, fileSize)
		content[0] = key
		return NewFile(content), nil
	}}
}

func TestConcurrentRequestsShareALoadUntilEviction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(2 * fileSize)
		var loadCount atomic.Int32
		for _, step := range []struct {
			key               byte
			expectedLoadCount int32
		}{{1, 1}, {2, 2}, {1, 2}, {3, 3}, {1, 3}, {2, 4}} {
			var group sync.WaitGroup
			for range 50 {
				group.Go(func() {
					file, release, err := cache.Acquire(t.Context(), newRequest(step.key, &loadCount))
					assert.NoError(t, err)
					assert.Equal(t, step.key, file.Content[0])
					release()
				})
			}
			group.Wait()
			synctest.Wait()
			require.Equal(t, step.expectedLoadCount, loadCount.Load())
		}
	})
}

func TestStalledReadersCannotExceedCapacityOrBlockValidators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(fileSize)
		var loadCount atomic.Int32
		_, releaseReader, err := cache.Acquire(t.Context(), newRequest(1, &loadCount))
		require.NoError(t, err)
		second := newRequest(2, &loadCount)
		_, _, err = cache.Acquire(t.Context(), second)
		require.Positive(t, protocol.ConvertError(err).RetryAfterMs)

		second.HasPriority = true
		_, releaseValidator, err := cache.Acquire(t.Context(), second)
		require.NoError(t, err)
		releaseValidator()

		time.AfterFunc(maxPinWait/2, releaseReader)
		_, _, err = cache.Acquire(t.Context(), newRequest(3, &loadCount))
		require.NoError(t, err)
		synctest.Wait()
		require.EqualValues(t, fileSize, cache.pinnedBytes+cache.idleBytes)
	})
}

func TestFailedLoadIsNotCached(t *testing.T) {
	cache := New(fileSize)
	failing := Request{
		Key:  digest.Digest{1},
		Size: fileSize,
		Load: func(context.Context) (File, error) { return File{}, io.ErrUnexpectedEOF },
	}
	_, _, err := cache.Acquire(t.Context(), failing)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	_, _, err = cache.Acquire(t.Context(), newRequest(1, new(atomic.Int32)))
	require.NoError(t, err)
}

func TestLoadEndsAfterAMinuteUnlessItDetectsStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, detectsStalls := range []bool{false, true} {
			request := Request{Size: fileSize, DetectsStalls: detectsStalls}
			request.Load = func(ctx context.Context) (File, error) {
				time.Sleep(time.Hour)
				return File{}, ctx.Err()
			}
			_, _, err := New(fileSize).Acquire(t.Context(), request)
			require.Equal(t, detectsStalls, err == nil)
		}
	})
}

type deadlineRecorder struct {
	*httptest.ResponseRecorder
	deadline       time.Time
	isPastDeadline bool
}

func (r *deadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func (r *deadlineRecorder) WriteHeader(int) {
	r.isPastDeadline = r.isPastDeadline || time.Now().After(r.deadline)
}

func TestInterimResponsesOutlastTheWriteTimeoutOfTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder(), deadline: time.Now().Add(2 * time.Minute)}
		request := Request{Size: fileSize, DetectsStalls: true, Load: func(context.Context) (File, error) {
			time.Sleep(3 * time.Minute)
			return NewFile([]byte("content")), nil
		}}
		require.NoError(t, New(fileSize).ServeFile(writer, httptest.NewRequest(http.MethodGet, "/", nil), request))
		require.False(t, writer.isPastDeadline)
	})
}
