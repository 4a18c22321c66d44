package records

import (
	"bytes"
	"image"
	"image/png"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/site/records/source"
)

// See journal/bugs/input/join-beside-a-linked-mapping.md.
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
			require.Equal(t, "expected", actual)
		})
	}
}

func TestImageFollowsTheParentOfALinkedDirectory(t *testing.T) {
	var encoded bytes.Buffer
	require.NoError(t, png.Encode(&encoded, image.NewGray(image.Rect(0, 0, 28, 28))))
	writeFiles(t, map[string]string{
		"a.png": "other", "disk/a.png": encoded.String(), "disk/day/scans.csv": "id,image,label\n1,../a.png,normal\n",
	})
	require.NoError(t, os.Symlink("disk/day", "current"))

	manifest := inputFile{path: "current/scans.csv", Table: &source.Table{Format: source.FormatCSV}}
	require.NoError(t, manifest.loadImage(source.Cell{Text: "../a.png"}).err)
}
