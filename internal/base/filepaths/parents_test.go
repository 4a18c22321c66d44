package filepaths

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// createLinkedTree changes into a directory whose link "current" leads to a name with pattern characters.
func createLinkedTree(t *testing.T) string {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	t.Chdir(root)
	for _, directory := range []string{".", "d[12]", "d1", "d[12]/day", "d[12]/day/sub", `e*?\`, "exy"} {
		require.NoError(t, os.MkdirAll(directory, 0o700))
		require.NoError(t, os.WriteFile(directory+"/a.csv", nil, 0o600))
	}
	require.NoError(t, os.Symlink("d[12]/day", "current"))
	return root
}

func TestResolveParentsFollowsTheKernel(t *testing.T) {
	root := createLinkedTree(t)
	for path, expected := range map[string]string{
		"":                        "",
		"../new/":                 "../new/",
		"..a/b../":                "..a/b../",
		"missing/../a.csv":        "missing/../a.csv",
		"current/..":              "d[12]",
		"current/../new/file":     "d[12]/new/file",
		"current/sub/../a.csv":    "current/a.csv",
		"current/sub/../../a.csv": "d[12]/a.csv",
		root + "/current/../new":  root + "/d[12]/new",
	} {
		require.Equal(t, expected, ResolveParents(path), path)
	}
	for _, path := range []string{"current/../new", root + "/current/../new"} {
		actual, err := MakeAbsolute(path)
		require.NoError(t, err)
		require.Equal(t, root+"/d[12]/new", actual)
	}
}

func TestResolvePatternMatchesDirectoriesLiterally(t *testing.T) {
	root := createLinkedTree(t)
	for _, testCase := range []struct{ baseFile, pattern, expected string }{
		{"", "current/../*.csv", "d[12]/a.csv"},
		{"", "d[12]/*.csv", "d1/a.csv"},
		{"current/m.yaml", "../*.csv", "d[12]/a.csv"},
		{"current/m.yaml", "../../d[12]/*.csv", "d1/a.csv"},
		{"current/../m.yaml", "*.csv", "d[12]/a.csv"},
		{"d[12]/m.yaml", "*.csv", "d[12]/a.csv"},
		{`e*?\/m.yaml`, "*.csv", `e*?\/a.csv`},
		{"d1/m.yaml", root + "/current/../*.csv", root + "/d[12]/a.csv"},
		{"d1/m.yaml", root + "/*.csv", root + "/a.csv"},
	} {
		matches, err := filepath.Glob(ResolvePattern(testCase.baseFile, testCase.pattern))
		require.NoError(t, err)
		require.Equal(t, []string{testCase.expected}, matches, testCase)
	}
	require.Equal(t, "d[12]/a.csv", ResolvePattern("current/m.yaml", "../a.csv"))
	require.Empty(t, ResolvePattern("d1/m.yaml", ""))
}
