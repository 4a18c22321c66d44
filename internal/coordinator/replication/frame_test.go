package replication

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

func FuzzReadFrame(f *testing.F) {
	for _, message := range []*core.Message{
		{Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{{Data: []byte("command")}}}},
		{CopyChunk: &core.CopyChunk{State: &core.StateChunk{Pairs: []core.Pair{{Key: []byte("key")}}}}},
	} {
		frame, err := appendFrame(nil, message)
		require.NoError(f, err)
		f.Add(frame)
	}
	f.Add(bytes.Repeat([]byte{0xff}, frameHeaderSize))
	f.Fuzz(func(t *testing.T, input []byte) {
		message, err := readFrame(bytes.NewReader(input))
		if err != nil || message == nil {
			return
		}
		expected, err := appendFrame(nil, message)
		require.NoError(t, err)
		message, err = readFrame(bytes.NewReader(expected))
		require.NoError(t, err)
		actual, err := appendFrame(nil, message)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestFrameIsSharedOnlyAtItsPositionAndUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache frameCache
		start := frameKey{term: 1, start: protocol.ArchivePosition{Term: 1, Index: 7, Checksum: 1}}
		forkedStart := frameKey{term: 1, start: protocol.ArchivePosition{Term: 1, Index: 7, Checksum: 2}}
		frame := &encodedFrame{encoded: []byte("frame")}
		cache.addFrame(start, frame)
		require.Equal(t, frame, cache.findFrame(start))
		require.Nil(t, cache.findFrame(forkedStart))

		time.Sleep(2 * frameLifetime)
		require.Nil(t, cache.findFrame(start))
		cache.addFrame(forkedStart, new(encodedFrame))
		require.Len(t, cache.frames, 1)
	})
}
