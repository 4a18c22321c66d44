package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/unreadable-underscore-directory-omitted.md.
func TestUnreadableUnderscoreDirectoryOfAPatternIsListed(t *testing.T) {
	writeFiles(t, map[string]string{"t/2024/labs.csv": labHeader, "t/_2023/labs.csv": labHeader})
	for _, path := range []string{"t/.snapshot", "t/_temporary", "t/lost+found"} {
		require.NoError(t, os.Mkdir(path, 0))
	}
	enforceFilePermissions(t)
	patterns := []string{"t/*/labs.csv"}
	require.Len(t, ExpandPatterns(patterns), 2)

	require.NoError(t, os.Chmod("t/_2023", 0))
	paths := ExpandPatterns(patterns)
	require.NoError(t, os.Chmod("t/_2023", 0o700))
	require.Len(t, paths, 2)
}
