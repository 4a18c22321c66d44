package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/table-behind-links.md.
func TestDeltaTableBehindALinkedPartitionIsRefused(t *testing.T) {
	for input, workingDirectory := range map[string]string{"latest": ".", ".": "t/year=2024"} {
		t.Run(input, func(t *testing.T) {
			writeFiles(
				t,
				map[string]string{"volume/0.parquet": encodeParquet(t, typedRows...), "t/_delta_log/0.json": ""},
			)
			require.NoError(t, os.Symlink("../volume", "t/year=2024"))
			require.NoError(t, os.Symlink("t/year=2024", "latest"))
			root, err := os.Getwd()
			require.NoError(t, err)
			t.Chdir(root + "/" + workingDirectory)
			_, _, err = ReadFiles(labSchema, ExpandPatterns([]string{input}), Options{})
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
		})
	}
}
