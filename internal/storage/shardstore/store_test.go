package shardstore

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage/index"
)

func openStore(t testing.TB, directory string) *Store {
	store, err := Open(directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func makeAttempt(number int) protocol.Attempt {
	return protocol.Attempt{FileDigest: digest.Sum(fmt.Append(nil, number))}
}

func makeShard(number int) []byte { return bytes.Repeat([]byte{byte(number + 1)}, 1+number*1001) }

func putShard(store *Store, number int) error {
	return store.Put(makeAttempt(number), makeShard(number), erasure.ComputeShardDigest(makeShard(number)))
}

// requireShards checks that the store holds exactly the numbered shards.
func requireShards(t *testing.T, store *Store, numbers ...int) {
	t.Helper()
	var expected, actual []protocol.Attempt
	var expectedBytes int64
	for _, number := range numbers {
		shard, err := store.Get(makeAttempt(number))
		require.NoError(t, err)
		require.Equal(t, makeShard(number), shard)
		expected = append(expected, makeAttempt(number))
		expectedBytes += location{Size: int64(len(shard))}.getPaddedSize()
	}
	require.NoError(t, store.VisitAttempts(func(attempt protocol.Attempt) error {
		actual = append(actual, attempt)
		return nil
	}))
	require.ElementsMatch(t, expected, actual)
	require.Equal(t, expectedBytes, store.GetStoredBytes())
}

func reopenWithoutIndex(t *testing.T, store *Store) *Store {
	require.NoError(t, errors.Join(store.Close(), os.RemoveAll(filepath.Join(store.directory, "index"))))
	return openStore(t, store.directory)
}

func writeSegment(t *testing.T, store *Store, start position, data []byte) {
	file, err := os.OpenFile(store.getPath(start.Segment), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(data, start.Offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestShardsSurviveAnOldOrLostIndex(t *testing.T) {
	directory := t.TempDir()
	oldIndex := filepath.Join(t.TempDir(), "old")
	store := openStore(t, directory)
	indexDirectory := filepath.Join(directory, "index")
	require.NoError(t, errors.Join(putShard(store, 0), store.Close(), os.CopyFS(oldIndex, os.DirFS(indexDirectory))))

	store = openStore(t, directory)
	var group sync.WaitGroup
	for number := range 24 {
		group.Go(func() { assert.NoError(t, putShard(store, number%8)) })
	}
	group.Wait()
	require.NoError(t, errors.Join(store.Delete(makeAttempt(5)), store.Delete(makeAttempt(5))))
	requireShards(t, store, 0, 1, 2, 3, 4, 6, 7)

	require.NoError(t, errors.Join(store.Close(), os.RemoveAll(indexDirectory), os.Rename(oldIndex, indexDirectory)))
	store = openStore(t, directory)
	requireShards(t, store, 0, 1, 2, 3, 4, 6, 7)
	store = reopenWithoutIndex(t, store)
	requireShards(t, store, 0, 1, 2, 3, 4, 6, 7)

	// Corruption empties the index while the store is open, before a read or before a write.
	for _, isWriteFirst := range []bool{false, true} {
		emptyIndex, err := index.Open(t.TempDir(), "empty")
		require.NoError(t, errors.Join(err, store.index.Close()))
		store.index = emptyIndex
		if isWriteFirst {
			require.NoError(t, putShard(store, 0))
		}
		requireShards(t, store, 0, 1, 2, 3, 4, 6, 7)
	}
	require.NoError(t, store.Close())
}

func TestCorruptAndTornRecordsAffectNoOtherShard(t *testing.T) {
	store := openStore(t, t.TempDir())
	require.NoError(t, errors.Join(putShard(store, 9), putShard(store, 1), putShard(store, 2)))
	for number, offset := range map[int]int64{9: 17, 1: headerSize + 10} {
		found, err := store.findLocation(makeAttempt(number))
		require.NoError(t, err)
		writeSegment(t, store, position{found.Segment, found.Offset + offset}, []byte{0xff})
	}
	tornDuplicate := record{
		location{store.activeEnd, int64(len(makeShard(2)))},
		makeAttempt(2),
		erasure.ComputeShardDigest(makeShard(2)),
	}
	block := make([]byte, blockSize)
	tornDuplicate.encodeHeader(block)
	writeSegment(t, store, store.activeEnd, block)

	store = reopenWithoutIndex(t, store)
	require.NoError(t, putShard(store, 1))
	requireShards(t, store, 1, 2)
	requireShards(t, reopenWithoutIndex(t, store), 1, 2)
}

func TestFullDiskRefusesWritesAndLosesNothing(t *testing.T) {
	// The file size limit would also apply to the log that the go command asks tests to write.
	const childVariable = "CIRRUS_TEST_FULL_DISK"
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	store := openStore(t, t.TempDir())
	require.NoError(t, putShard(store, 0))
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 2 * blockSize, Max: limit.Max}))
	for range 3 {
		require.ErrorIs(t, putShard(store, 20), syscall.EFBIG)
	}
	requireShards(t, store, 0)
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
	require.NoError(t, putShard(store, 1))
	requireShards(t, reopenWithoutIndex(t, store), 0, 1)
	segments, err := store.listSegments()
	require.NoError(t, err)
	require.Len(t, segments, 2)
}

func FuzzScanRecords(f *testing.F) {
	f.Add(int64(100), []byte{}, uint16(2*blockSize))
	f.Add(int64(math.MaxInt64), []byte{}, uint16(blockSize))
	f.Fuzz(func(t *testing.T, shardSize int64, overwrite []byte, segmentSize uint16) {
		segment := make([]byte, math.MaxUint16)
		(&record{location: location{Size: shardSize}}).encodeHeader(segment)
		copy(segment, overwrite)
		records, err := scanRecords(bytes.NewReader(segment[:segmentSize]), position{}, int64(segmentSize))
		require.NoError(t, err)
		for _, found := range records {
			require.NotEmpty(t, segment[:segmentSize:segmentSize][found.Offset+headerSize:][:found.Size])
		}
	})
}

func TestDamagedSegmentsLeaveTheIndex(t *testing.T) {
	firstRecordSize := location{Size: int64(len(makeShard(0)))}.getPaddedSize()
	for name, scenario := range map[string]struct {
		damage          func(path string) error
		expectedNumbers []int
	}{
		"deleted":   {os.Remove, []int{2}},
		"truncated": {func(path string) error { return os.Truncate(path, firstRecordSize+1) }, []int{0, 2}},
		"replaced by a copy": {func(path string) error {
			content, err := os.ReadFile(path)
			return errors.Join(err, os.Remove(path), os.WriteFile(path, content, 0o600))
		}, []int{0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, t.TempDir())
			require.NoError(t, errors.Join(putShard(store, 0), putShard(store, 1)))
			require.NoError(t, scenario.damage(store.activeFile.Name()))
			require.NoError(t, putShard(store, 2))
			require.NoError(t, store.VerifySegments())
			requireShards(t, store, scenario.expectedNumbers...)
			require.Equal(t, len(scenario.expectedNumbers) < 3, store.GetLossCount() > 0)
			requireShards(t, reopenWithoutIndex(t, store), scenario.expectedNumbers...)
		})
	}
}

func TestCheckedRevisionSurvivesARestartButNoLoss(t *testing.T) {
	store := openStore(t, t.TempDir())
	requireRevision := func(expected uint64) {
		t.Helper()
		revision, err := store.GetCheckedRevision(2)
		require.NoError(t, err)
		require.Zero(t, revision, "another pool")
		revision, err = store.GetCheckedRevision(1)
		require.NoError(t, err)
		require.Equal(t, expected, revision)
	}
	require.NoError(t, putShard(store, 0))
	path := store.activeFile.Name()
	require.NoError(t, errors.Join(store.SetCheckedRevision(1, 7, store.GetLossCount()), store.Close()))
	store = openStore(t, store.directory)
	requireRevision(7)

	lossCount := store.GetLossCount()
	require.NoError(t, errors.Join(os.Remove(path), store.VerifySegments()))
	requireRevision(0)
	require.NoError(t, store.SetCheckedRevision(1, 8, lossCount))
	requireRevision(0)
}

func TestDirectAndBufferedShardsShareASegment(t *testing.T) {
	store := openStore(t, t.TempDir())
	// Shard 1100 exceeds maxCachedShardSize, and shard 9000 also writeBufferSize.
	numbers := []int{1, 1100, 2, 9000, 3, 1101}
	for index, number := range numbers {
		require.NoError(t, putShard(store, number))
		requireShards(t, store, numbers[:index+1]...)
	}
	require.NoError(t, store.Delete(makeAttempt(1100)))
	requireShards(t, reopenWithoutIndex(t, store), 1, 2, 9000, 3, 1101)
}
