package diskcache

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
)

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
