package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/join-beside-a-linked-mapping.md.
func TestJoinedFileFollowsTheParentOfALinkedDirectory(t *testing.T) {
	writeFiles(t, map[string]string{
		"labels.csv": "other", "disk/labels.csv": "expected",
		"disk/mapping.yaml":     "joins: [{file: labels.csv, key: id}]",
		"disk/day/mapping.yaml": "joins: [{file: ../labels.csv, key: id}]",
	})
	require.NoError(t, os.Symlink("disk/day", "current"))
	readJoinedFile := func(mappingPath string) string {
		mapping, err := LoadMapping(mappingPath)
		require.NoError(t, err)
		content, err := os.ReadFile(mapping.Joins[0].File)
		require.NoError(t, err)
		return string(content)
	}
	for name, suffix := range map[string]string{"mapping path": "/../mapping.yaml", "join path": "/mapping.yaml"} {
		require.Equal(t, "expected", readJoinedFile("disk/day"+suffix))
		actual := readJoinedFile("current" + suffix)
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, "expected", actual) })
		})
	}
}
