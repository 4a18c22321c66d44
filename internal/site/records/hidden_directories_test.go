package records

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWildcardSkipsAuxiliaryParentDirectories(t *testing.T) {
	content := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{
		"t/x=1/0.parquet": content, "t/_tmp.x=1/0.parquet": content, "t/.withdrawn/0.parquet": content,
	})
	expected := []string{"t/x=1/0.parquet"}
	require.Equal(t, expected, ExpandPatterns([]string{"t/*"}))

	paths := ExpandPatterns([]string{"t/*/*.parquet"})
	require.Equal(t, expected, paths)
}
