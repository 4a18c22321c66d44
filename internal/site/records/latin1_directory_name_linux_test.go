package records

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/latin1-directory-name.md.
func TestDirectoryWithALatin1NameIsRead(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	expected := []string{"t/Berlin/0.parquet", "t/M\xfcnchen/0.parquet"}
	writeFiles(t, map[string]string{expected[0]: part, expected[1]: part})
	require.Equal(t, expected, ExpandPatterns([]string{"t/*/*.parquet"}))
	actual := ExpandPatterns([]string{"t"})
	require.Equal(t, expected, actual)
}
