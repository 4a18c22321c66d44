package worker

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheLeavesTheReservedSpaceFree(t *testing.T) {
	entries := &cache{directory: filepath.Join(t.TempDir(), "table-labs"), reservedSpace: math.MaxInt64}
	content := []byte("vote")
	entries.store(Generator{}, content)
	require.Nil(t, entries.load(Generator{}))

	entries.reservedSpace = 0
	entries.store(Generator{}, content)
	require.Equal(t, content, entries.load(Generator{}))
}
