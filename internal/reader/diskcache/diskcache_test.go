package diskcache

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
)

func TestCacheEvictsOnlyItsLeastRecentlyUsedFiles(t *testing.T) {
	const fileSize = 100
	directory := t.TempDir()
	foreignPath := filepath.Join(directory, "notes.txt")
	require.NoError(t, os.WriteFile(foreignPath, make([]byte, 10*fileSize), 0o600))
	cache := New(directory, 3*fileSize)
	var digests []digest.Digest
	isCached := func(index int) bool {
		_, isCached := cache.LoadFile(digests[index], nil)
		return isCached
	}
	for index := range 4 {
		content := bytes.Repeat([]byte{byte(index)}, fileSize)
		digests = append(digests, digest.Sum(content))
		require.NoError(t, cache.SaveFile(digests[index], content))
		require.NoError(t, os.Chtimes(cache.getPath(digests[index]), time.Time{}, time.Unix(int64(1+index), 0)))
		require.True(t, isCached(0))
	}
	require.Equal(t, []bool{true, false, true, true}, []bool{isCached(0), isCached(1), isCached(2), isCached(3)})
	require.FileExists(t, foreignPath)

	require.NoError(t, os.Truncate(cache.getPath(digests[2]), fileSize-1))
	require.False(t, isCached(2))
}

func TestClientsOfOneProcessStayWithinTheCapacity(t *testing.T) {
	const fileSize, capacityFileCount, clientCount = 10, 100, 10
	directory := t.TempDir()
	var caches []*Cache
	for range clientCount {
		caches = append(caches, OpenShared(directory, capacityFileCount*fileSize))
	}
	for index := range 250 {
		content := bytes.Repeat([]byte{byte(index)}, fileSize)
		require.NoError(t, caches[index%clientCount].SaveFile(digest.Sum(content), content))
		files, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.LessOrEqual(t, len(files), capacityFileCount)
	}
}
