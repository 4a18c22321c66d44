package records

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/false-table-log.md.
func TestFileWithTheNameOfATableLogRefusesNoPlainExport(t *testing.T) {
	for _, path := range []string{
		"home/snapshot/snapshot-2026-12-31.tar.gz", "volume/t/snapshot/snapshot-P7.png",
		"volume/t/metadata/P7.metadata.json.gz", "volume/t/metadata/7.metadata.json", "home/snapshot/snapshot-2026/notes",
	} {
		t.Run(path, func(t *testing.T) {
			writeFiles(
				t,
				map[string]string{"volume/t/0.parquet": encodeParquet(t, typedRows...), "home/notes": "", path: "x"},
			)
			require.NoError(t, os.Symlink("../volume/t", "home/t"))
			_, _, err := ReadFiles(labSchema, ExpandPatterns([]string{"home/t"}), Options{})
			require.NoError(t, err)
		})
	}
}

func TestLogNamesOfIcebergAndPaimonWritersAreDetected(t *testing.T) {
	const uuid = "409702ba-4735-4645-8f14-09537cc0b2c8"
	for _, paths := range []string{
		"snapshot/snapshot-12", "metadata/v1715886514322000000.metadata.json", "metadata/v2.gz.metadata.json",
		"metadata/00001-" + uuid + ".metadata.json", "metadata/00001-" + uuid + ".gz.metadata.json",
		"metadata/00001-" + uuid + ".metadata.json.gz", "metadata/v3-" + uuid + ".metadata.json",
		"metadata/" + uuid + ".metadata.json metadata/snap-1.avro", "metadata/1.metadata.json.gz metadata/m0.avro",
	} {
		files := map[string]string{"data/0.parquet": encodeParquet(t, typedRows...)}
		for path := range strings.FieldsSeq(paths) {
			files[path] = ""
		}
		writeFiles(t, files)
		_, _, err := ReadFiles(labSchema, ExpandPatterns([]string{"data"}), Options{})
		require.ErrorContains(t, err, "table whose log is", paths)
	}
}
