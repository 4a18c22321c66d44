package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/false-table-log.md.
func TestFileWithTheNameOfATableLogRefusesNoPlainExport(t *testing.T) {
	for _, path := range []string{
		"home/snapshot/snapshot-2026-12-31.tar.gz", "volume/t/snapshot/snapshot-P7.png",
		"volume/t/metadata/P7.metadata.json.gz",
	} {
		t.Run(path, func(t *testing.T) {
			writeFiles(
				t,
				map[string]string{"volume/t/0.parquet": encodeParquet(t, typedRows...), "home/notes": "", path: "x"},
			)
			require.NoError(t, os.Symlink("../volume/t", "home/t"))
			_, _, err := ReadFiles(labSchema, ExpandPatterns([]string{"home/t"}), Options{})
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
		})
	}
}
