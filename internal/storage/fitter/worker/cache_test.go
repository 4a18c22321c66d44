package worker

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/defense/aggregate"
)

func TestCacheLeavesTheReservedSpaceFree(t *testing.T) {
	entries := &cache{directory: filepath.Join(t.TempDir(), "table-labs"), reservedSpace: math.MaxInt64}
	content := []byte("vote")
	entries.WriteCache(aggregate.Generator{}, content)
	require.Nil(t, entries.ReadCache(aggregate.Generator{}))

	entries.reservedSpace = 0
	entries.WriteCache(aggregate.Generator{}, content)
	require.Equal(t, content, entries.ReadCache(aggregate.Generator{}))
}
