package archive

import (
	"bytes"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func encodeFrame(index uint64) []byte {
	frame := Frame{End: protocol.ArchivePosition{Index: index}, Payload: []byte("payload")}
	return frame.Encode()
}

func writeArchive(t *testing.T) *file {
	f := &file{path: filepath.Join(t.TempDir(), "ledger")}
	require.NoError(t, f.replace(bytes.NewReader(slices.Concat(encodeFrame(0), encodeFrame(1))), nil))
	require.NoError(t, f.appendFrame(encodeFrame(2)))
	require.NoError(t, f.appendFrame(encodeFrame(3)))
	return f
}

func TestDamageKeepsExactlyTheFramesBeforeIt(t *testing.T) {
	f := writeArchive(t)
	intact, err := os.ReadFile(f.path)
	require.NoError(t, err)
	frameSize := len(intact) / 4
	for offset := range intact {
		flipped := bytes.Clone(intact)
		flipped[offset] ^= 1
		for _, content := range [][]byte{flipped, intact[:offset]} {
			require.NoError(t, os.WriteFile(f.path, content, 0o600))
			require.NoError(t, f.load())
			require.EqualValues(t, max(0, offset/frameSize-1), f.end.Index)
			require.EqualValues(t, offset/frameSize*frameSize, f.size)
			require.False(t, f.isChanged())
		}
	}
}

func TestIncompleteSnapshotKeepsTheOldArchive(t *testing.T) {
	f := writeArchive(t)
	expected := f.extent
	require.Error(t, f.replace(bytes.NewReader(encodeFrame(0)), nil))
	require.NoError(t, f.load())
	require.Equal(t, expected, f.extent)
}

func TestDeletedArchiveIsNoticed(t *testing.T) {
	f := writeArchive(t)
	require.NoError(t, os.RemoveAll(filepath.Dir(f.path)))
	require.True(t, f.isChanged())
	require.Error(t, f.appendFrame(encodeFrame(4)))
	require.NoError(t, f.load())
	require.True(t, f.end.IsZero())
}

func TestSnapshotLeavesTheReserveFree(t *testing.T) {
	f := writeArchive(t)
	expected := f.extent
	f.reserve = math.MaxUint64
	frame := Frame{End: protocol.ArchivePosition{Index: 9}, Payload: make([]byte, 20<<20)}
	require.ErrorContains(t, f.replace(bytes.NewReader(frame.Encode()), nil), "enlarge the disk")
	require.NoError(t, f.load())
	require.Equal(t, expected, f.extent)
}

func TestFailedSyncDiscardsTheUnsyncedFrames(t *testing.T) {
	f := writeArchive(t)
	f.lastSyncTime = time.Time{}
	require.NoError(t, f.appendFrame(encodeFrame(4)))
	expected := f.extent

	f.lastSyncTime = time.Now().Add(time.Hour)
	require.NoError(t, f.appendFrame(encodeFrame(5)))
	f.lastSyncTime = time.Time{}
	f.syncFile = func(*os.File) error { return syscall.EIO }
	require.ErrorIs(t, f.appendFrame(encodeFrame(6)), syscall.EIO)
	require.Equal(t, expected, f.extent, "the next poll must fetch the frames again")
	require.NoError(t, f.load())
	require.Equal(t, expected, f.extent)
}

// faultyReader fails failureCount reads that reach badOffset, after returning the bytes before it.
type faultyReader struct {
	io.ReaderAt
	badOffset    int64
	failureCount int
}

func (r *faultyReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.failureCount == 0 || offset+int64(len(buffer)) <= r.badOffset {
		return r.ReaderAt.ReadAt(buffer, offset)
	}
	r.failureCount--
	size, _ := r.ReaderAt.ReadAt(buffer[:max(0, r.badOffset-offset)], offset)
	return size, syscall.EIO
}

func TestOnlyARepeatedReadErrorTruncatesTheArchive(t *testing.T) {
	for failureCount, expectedIndex := range map[int]uint64{1: 3, math.MaxInt: 2} {
		f := writeArchive(t)
		intactSize := f.size
		f.wrapInput = func(input io.ReaderAt) io.ReaderAt { return &faultyReader{input, intactSize - 1, failureCount} }
		require.NoError(t, f.load())
		require.Equal(t, expectedIndex, f.end.Index)
		require.False(t, f.isChanged())
		if f.size < intactSize {
			original, err := os.Stat(GetDiscardedPath(filepath.Dir(filepath.Dir(f.path)), f.end))
			require.NoError(t, err)
			require.Equal(t, intactSize, original.Size())
		}
	}
}
