package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/false-table-log.md.
func TestPatientFileWithAWritersLogNameRefusesNoExport(t *testing.T) {
	for _, path := range []string{
		"t/snapshot/snapshot-7", "t/metadata/7-409702ba-4735-4645-8f14-09537cc0b2c8.metadata.json.gz",
	} {
		t.Run(path, func(t *testing.T) {
			writeFiles(t, map[string]string{"t/0.parquet": encodeParquet(t, typedRows...), path: "x"})
			_, _, err := ReadFiles(labSchema, ExpandPatterns([]string{"t"}), Options{})
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
		})
	}
}
