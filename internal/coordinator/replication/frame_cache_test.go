package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestFrameIsSharedOnlyAtItsPositionAndUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache frameCache
		start := protocol.ArchivePosition{Term: 1, Index: 7, Checksum: 1}
		forkedStart := protocol.ArchivePosition{Term: 1, Index: 7, Checksum: 2}
		cache.addFrame(start, []byte("frame"))
		require.Equal(t, []byte("frame"), cache.findFrame(start))
		require.Nil(t, cache.findFrame(forkedStart))

		time.Sleep(2 * frameLifetime)
		require.Nil(t, cache.findFrame(start))
		cache.addFrame(forkedStart, []byte("other frame"))
		require.Len(t, cache.frames, 1)
	})
}
