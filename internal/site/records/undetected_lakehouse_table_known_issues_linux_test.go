package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/undetected-lakehouse-table.md.
func TestUndetectedDeltaTableIsRefused(t *testing.T) {
	for name, changeTable := range map[string]func(*testing.T){
		"unreadable log": func(t *testing.T) {
			require.NoError(t, os.Chmod("t/_delta_log", 0))
			t.Cleanup(func() { require.NoError(t, os.Chmod("t/_delta_log", 0o700)) })
			enforceFilePermissions(t)
		},
		"linked part": func(t *testing.T) {
			require.NoError(t, os.Rename("t/0.parquet", "blob"))
			require.NoError(t, os.Symlink("../blob", "t/0.parquet"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			writeFiles(t, map[string]string{"t/0.parquet": encodeParquet(t, typedRows...), "t/_delta_log/0.json": ""})
			_, _, err := ReadFiles(labSchema, ExpandPatterns([]string{"t"}), Options{})
			require.ErrorContains(t, err, "belongs to the Delta table")
			changeTable(t)
			_, _, err = ReadFiles(labSchema, ExpandPatterns([]string{"t"}), Options{})
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
		})
	}
}

// See journal/undetected-lakehouse-table.md.
func TestIcebergTableWithCompressedMetadataIsRefused(t *testing.T) {
	writeFiles(t, map[string]string{
		"t/data/0.parquet": encodeParquet(t, typedRows...), "t/metadata/v1.metadata.json.gz": "",
	})
	_, _, err := ReadFiles(labSchema, ExpandPatterns([]string{"t"}), Options{})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}
