package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/underscore-names-omitted.md.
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
			require.True(t, isReadOrReported)
		})
	}
}

func TestFileWithAnEqualsSignHidesNoPartition(t *testing.T) {
	part := encodeParquet(t, typedRows...)
	writeFiles(t, map[string]string{
		"t/a/_year=2023/0.parquet": part, "t/a/QUJDRA==.png": "x", "t/b/x=1.parquet": part, "t/b/_x=1.parquet": part,
	})
	require.NoError(t, os.Symlink("missing", "t/a/RUZHSA==.png"))
	require.Equal(t, []string{"t/a/_year=2023/0.parquet", "t/b/x=1.parquet"}, ExpandPatterns([]string{"t"}))
}

func TestOnlySkippedNamesWithUnreadDataAreReported(t *testing.T) {
	files := map[string]string{"t/_SUCCESS": "", "t/_committed_1": "", "t/_images/7.png": "x", "t/_labs.csv": labHeader}
	for _, path := range []string{
		"t/2024/0.parquet", "t/_metadata", "t/_common_metadata", "t/_temporary/0/0.parquet", "t/_tmp.x=1/0.parquet",
		"t/.trash/_0.parquet", "t/_2023/0.parquet", "t/_a/_b/0.parquet", "t/_labels.parquet",
	} {
		files[path] = encodeParquet(t, typedRows...)
	}
	writeFiles(t, files)
	for link, target := range map[string]string{"t/_latest": "2024", "t/_images/_self": ".", "t/_images/_again": "."} {
		require.NoError(t, os.Symlink(target, link))
	}
	for pattern, expected := range map[string][]string{"t": {"t/_2023", "t/_a"}, "t/*": {"t/_2023", "t/_a", "t/_labs.csv"}} {
		var report Report
		report.AddUnreadFiles([]string{pattern}, []Join{{File: "t/_labels.parquet"}})
		require.Len(t, report.Issues, 1)
		require.EqualValues(t, "skipped_name", report.Issues[0].Kind)
		require.Equal(t, len(expected), report.Issues[0].Count)
		require.Equal(t, expected, report.Issues[0].Examples)
		require.False(t, report.MayOmitParts)
	}
}
