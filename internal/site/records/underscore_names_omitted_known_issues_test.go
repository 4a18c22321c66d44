package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/underscore-names-omitted.md.
func TestPartWithALeadingUnderscoreIsReadOrReported(t *testing.T) {
	for name, test := range map[string]struct{ pattern, firstPart, secondPart, otherFile string }{
		"directory": {"t", "t/_2023/0.parquet", "t/2024/0.parquet", "t/notes"},
		"pseudonym": {"t/*.parquet", "t/_x3Qa.parquet", "t/Zk9-b.parquet", "t/notes"},
		"partition": {"t", "t/a/_year=2023/0.parquet", "t/b/_year=2023/0.parquet", "t/a/QUJDRA==.png"},
	} {
		t.Run(name, func(t *testing.T) {
			part := encodeParquet(t, typedRows...)
			writeFiles(t, map[string]string{test.firstPart: part, test.secondPart: part, test.otherFile: "x"})
			var report Report
			report.AddUnreadFiles([]string{test.pattern}, nil)
			isReadOrReported := len(ExpandPatterns([]string{test.pattern})) == 2 || len(report.Issues) > 0
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, isReadOrReported) })
		})
	}
}
