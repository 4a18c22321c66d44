package bufferpool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBufferIsReusedOnlyAfterItsLastRelease(t *testing.T) {
	buffer := Get(100_000)
	references := Share(buffer)
	references.Retain()
	references.Release()
	require.NotSame(t, &buffer[0], &Get(100_000)[0])
	references.Release()
	require.NotSame(t, &buffer[0], &Get(10_000)[0])
	require.Same(t, &buffer[0], &Get(99_000)[0])
	require.NotSame(t, &buffer[0], &Get(99_000)[0])
}

func TestPoolIsBounded(t *testing.T) {
	for range 2 * maxPooledCount {
		Put(make([]byte, minPooledSize))
	}
	require.Equal(t, maxPooledCount*minPooledSize, freeBytes)
}

func TestIdleBuffersAreDropped(t *testing.T) {
	Put(make([]byte, 1<<20))
	for index := range freeBuffers {
		freeBuffers[index].returnTime = time.Now().Add(-idleTimeout)
	}
	Put(make([]byte, minPooledSize))
	require.Equal(t, minPooledSize, freeBytes)
}

func TestScratchReusesTheNewestValueUntilItIsDropped(t *testing.T) {
	var scratch Scratch[int]
	first := scratch.Get()
	second := scratch.Get()
	scratch.Put(first)
	scratch.Put(second)
	require.Same(t, second, scratch.Get())
	scratch.dropValues()
	require.NotSame(t, first, scratch.Get())
}
