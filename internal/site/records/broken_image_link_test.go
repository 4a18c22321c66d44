package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBrokenImageLinkDropsOnlyItsRow(t *testing.T) {
	type row struct{ ID, Image, Label string }
	writeFiles(t, map[string]string{"export/0.parquet": encodeParquet(t,
		row{"a", string(make([]byte, 784)), "normal"}, row{"b", "IM000007", "normal"})})
	checkRows := func(t require.TestingT) {
		data, _, err := ReadUsableFiles(scanSchema, ExpandPatterns([]string{"export"}), Options{})
		require.NoError(t, err)
		require.Equal(t, []string{"a 0 normal"}, formatRows(data))
	}
	checkRows(t)

	require.NoError(t, os.Symlink("../archive/IM000007", "export/IM000007"))
	checkRows(t)
	requireUnreadablePath(t, "export", "export/IM000007")
}
