package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/image-named-like-part-refused.md.
func TestUnreadableImageWithAGeneratedNameDropsOnlyItsRow(t *testing.T) {
	type row struct{ ID, Image, Label string }
	writeFiles(t, map[string]string{"export/0.parquet": encodeParquet(t,
		row{"a", string(make([]byte, 784)), "normal"}, row{"b", "images/000007_1", "normal"})})
	data, _, err := ReadUsableFiles(scanSchema, ExpandPatterns([]string{"export"}), Options{})
	checkRows := func(t require.TestingT) {
		require.NoError(t, err)
		require.Equal(t, []string{"a 0 normal"}, formatRows(data))
	}
	checkRows(t)

	require.NoError(t, os.Mkdir("export/images", 0o700))
	require.NoError(t, os.WriteFile("export/images/000007_1", nil, 0))
	enforceFilePermissions(t)
	data, _, err = ReadUsableFiles(scanSchema, ExpandPatterns([]string{"export"}), Options{})
	checkRows(t)
	requireUnreadablePath(t, "export", "export/images/000007_1")
}
