package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/undetected-lakehouse-table.md.
func TestUnmarkedTableWithAnUnreadableLogIsRefused(t *testing.T) {
	for directory, name := range map[string]string{"t/metadata": "v1.metadata.json", "t/snapshot": "snapshot-1"} {
		t.Run(name, func(t *testing.T) {
			writeFiles(
				t,
				map[string]string{"t/data/0.parquet": encodeParquet(t, typedRows...), directory + "/" + name: ""},
			)
			require.NoError(t, os.Chmod(directory, 0))
			t.Cleanup(func() { require.NoError(t, os.Chmod(directory, 0o700)) })
			enforceFilePermissions(t)
			_, _, err := ReadFiles(labSchema, ExpandPatterns([]string{"t/data"}), Options{})
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
		})
	}
}
