package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/broken-study-link-refused.md.
func TestBrokenStudyLinkDropsOnlyItsRow(t *testing.T) {
	type row struct{ ID, Image, Label string }
	writeFiles(t, map[string]string{"export/metadata/0.parquet": encodeParquet(t,
		row{"a", string(make([]byte, 784)), "normal"}, row{"b", "../1.2.840.99.7/1.png", "normal"})})
	data, _, err := ReadUsableFiles(scanSchema, ExpandPatterns([]string{"export"}), Options{})
	checkRows := func(t require.TestingT) {
		require.NoError(t, err)
		require.Equal(t, []string{"a 0 normal"}, formatRows(data))
	}
	checkRows(t)

	require.NoError(t, os.Symlink("../archive/7", "export/1.2.840.99.7"))
	data, _, err = ReadUsableFiles(scanSchema, ExpandPatterns([]string{"export"}), Options{})
	checkRows(t)
	requireUnreadablePath(t, "export", "export/1.2.840.99.7")
}
