package records

import (
	"os"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/undetected-lakehouse-table.md.
func TestUndetectedDeltaTableIsRefused(t *testing.T) {
	for name, changeTable := range map[string]func(*testing.T){
		"unreadable log": func(t *testing.T) {
			require.NoError(t, os.Chmod("t/_delta_log", 0))
			t.Cleanup(func() { require.NoError(t, os.Chmod("t/_delta_log", 0o700)) })
			enforceFilePermissions(t)
		},
		"broken link to the log": func(t *testing.T) {
			require.NoError(t, os.RemoveAll("t/_delta_log"))
			require.NoError(t, os.Symlink("unmounted", "t/_delta_log"))
		},
		"linked partition": func(t *testing.T) {
			require.NoError(t, os.Mkdir("volume", 0o700))
			require.NoError(t, os.Rename("t/0.parquet", "volume/0.parquet"))
			require.NoError(t, os.Symlink("../volume", "t/year=2024"))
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
			require.ErrorContains(t, err, "the Delta table")
		})
	}
}

// See journal/bugs/input/undetected-lakehouse-table.md.
func TestIcebergTableWithCompressedMetadataIsRefused(t *testing.T) {
	writeFiles(t, map[string]string{
		"t/data/0.parquet": encodeParquet(t, typedRows...), "t/metadata/v1.metadata.json.gz": "",
	})
	_, _, err := ReadFiles(labSchema, ExpandPatterns([]string{"t"}), Options{})
	require.Error(t, err)
}

func TestUnreadableLogDirectoryRefusesOnlyItsFormat(t *testing.T) {
	plainPart := encodeParquet(t, typedRows...)
	icebergPart := encodeParquetWith(t, typedRows, parquet.KeyValueMetadata("iceberg.schema", "{}"))
	for name, test := range map[string]struct{ directory, part, expectedError string }{
		"Hudi":               {".hoodie", plainPart, "the Hudi table"},
		"Iceberg":            {"metadata", icebergPart, "the Iceberg table"},
		"unrelated metadata": {"metadata", plainPart, ""},
		"unrelated snapshot": {"snapshot", icebergPart, ""},
	} {
		t.Run(name, func(t *testing.T) {
			writeFiles(t, map[string]string{"t/data/0.parquet": test.part})
			require.NoError(t, os.Mkdir("t/"+test.directory, 0))
			enforceFilePermissions(t)
			_, _, err := ReadFiles(labSchema, ExpandPatterns([]string{"t/data"}), Options{})
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestPlainExportBesideNamesOfLogsIsRead(t *testing.T) {
	writeFiles(t, map[string]string{
		"t/0.parquet": encodeParquet(t, typedRows...), "t/.hoodie": "", "t/metadata/labs.metadata.jsonl": "",
		"table/_delta_log/0.json": "",
	})
	t.Chdir("table")
	_, _, err := ReadFiles(labSchema, ExpandPatterns([]string{"../t"}), Options{})
	require.NoError(t, err)
}

func TestDeltaTableIsRefusedIfOnlyItsRelativePathIsAccessible(t *testing.T) {
	writeFiles(t, map[string]string{
		"work/t/0.parquet": encodeParquet(t, typedRows...), "work/t/_delta_log/0.json": "",
	})
	t.Chdir("work")
	require.NoError(t, os.Chmod("..", 0))
	t.Cleanup(func() { require.NoError(t, os.Chmod("..", 0o700)) })
	enforceFilePermissions(t)
	_, _, err := ReadFiles(labSchema, ExpandPatterns([]string{"t/*.parquet"}), Options{})
	require.ErrorContains(t, err, "the Delta table")
}
