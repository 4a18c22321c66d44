package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/unreadable-underscore-directory-omitted.md.
func TestUnreadableUnderscoreDirectoryOfAPatternIsListed(t *testing.T) {
	writeFiles(t, map[string]string{"t/2024/labs.csv": labHeader, "t/_2023/labs.csv": labHeader})
	enforceFilePermissions(t)
	patterns := []string{"t/*/labs.csv"}
	require.Len(t, ExpandPatterns(patterns), 2)

	require.NoError(t, os.Chmod("t/_2023", 0))
	paths := ExpandPatterns(patterns)
	require.NoError(t, os.Chmod("t/_2023", 0o700))
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Len(t, paths, 2) })
}
