package records

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeFiles(t *testing.T, contents map[string]string) {
	t.Chdir(t.TempDir())
	for name, content := range contents {
		require.NoError(t, os.MkdirAll(filepath.Dir(name), 0o700))
		require.NoError(t, os.WriteFile(name, []byte(content), 0o600))
	}
}

// requireUnreadablePath requires that pattern lists one part, and reports only expectedPath.
func requireUnreadablePath(t *testing.T, pattern, expectedPath string) {
	t.Helper()
	require.Len(t, ExpandPatterns([]string{pattern}), 1)
	var report Report
	report.AddUnreadFiles([]string{pattern}, nil)
	require.Len(t, report.Issues, 1)
	require.EqualValues(t, "unreadable_path", report.Issues[0].Kind)
	require.Equal(t, []string{expectedPath}, report.Issues[0].Examples)
}

func TestFilesOfOneExportSharePatientsGroupsAndJoins(t *testing.T) {
	writeFiles(t, map[string]string{
		"part-1.csv": "id,visit,heart_rate,crp,sepsis\n007,1,80,,0\n",
		"part-2.csv": "sepsis;crp;heart_rate;visit;id\n0;1,5;;1;7\n1;2;fast;2;7\n;3;90;1;8\n",
		"people.csv": "id,sex\n7,F\n7,M\n8,M\n",
	})
	mapping := Mapping{GroupBy: stringList{"visit"}, Joins: []Join{{File: "people.csv", Key: "id"}}}
	data, report, err := ReadFiles(labSchema, ExpandPatterns([]string{"part-*.csv"}), Options{mapping})
	require.NoError(t, err)
	require.Equal(t, []string{"7 80 1.5 F 0", "7 _ 2 F 1"}, formatRows(data))
	var issues []string
	for _, issue := range report.Issues {
		issues = append(issues, fmt.Sprintf("%d %s at %s", issue.Count, issue.Kind, issue.FormatLocation()))
	}
	require.Equal(
		t,
		[]string{
			"1 conflicting_key at line 3",
			"1 no_label at line 4 of part-2.csv",
			"1 unreadable_number at line 3 of part-2.csv",
		},
		issues,
	)
}

func TestUnsafeFileListsAreRefused(t *testing.T) {
	writeFiles(t, map[string]string{"a[1].csv": labHeader, "a1.csv": labHeader, "b.ndjson": ""})
	require.Equal(t, []string{"a[1].csv"}, ExpandPatterns([]string{"a[1].csv"}))
	for expected, patterns := range map[string][]string{
		"are the same file":    {"a1.csv", "./a?.csv"},
		"is FHIR":              {"a1.csv", "b.ndjson"},
		"c*.csv: no such file": {"a1.csv", "c*.csv"},
	} {
		_, _, err := ReadFiles(labSchema, ExpandPatterns(patterns), Options{})
		require.ErrorContains(t, err, expected)
	}
}
