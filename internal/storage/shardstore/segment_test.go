package shardstore

import (
	"bytes"
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/diskerror"
)

func TestCopyOfASegmentIsIgnored(t *testing.T) {
	store := openStore(t, t.TempDir())
	require.NoError(t, putShard(store, 1))
	path := store.getPath(store.activeEnd.Segment)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".bak", content, 0o600))
	store = reopenWithoutIndex(t, store)
	requireShards(t, store, 1)

	require.NoError(t, os.Remove(path))
	requireShards(t, reopenWithoutIndex(t, store))
}

// faultyReader fails each read of the first block.
type faultyReader struct {
	io.ReaderAt
	err error
}

func (r faultyReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset == 0 {
		return 0, r.err
	}
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestScanSkipsOnlyABadSector(t *testing.T) {
	segment := make([]byte, 2*blockSize)
	for _, offset := range []int64{0, blockSize} {
		(&record{location: location{position{Offset: offset}, 1}}).encodeHeader(segment[offset:])
	}
	_, err := scanRecords(faultyReader{bytes.NewReader(segment), syscall.EIO}, position{}, 2*blockSize)
	require.ErrorIs(t, err, syscall.EIO)
	records, err := scanRecords(faultyReader{bytes.NewReader(segment), diskerror.ErrBadSector}, position{}, 2*blockSize)
	require.NoError(t, err)
	require.Len(t, records, 1)
}
