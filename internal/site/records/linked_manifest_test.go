package records

import (
	"image/color"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImagePathFollowsTheParentOfALinkedDirectory(t *testing.T) {
	writeFiles(t, map[string]string{
		"a.png": encodePNG(t, color.Black), "disk/a.png": encodePNG(t, color.White),
		"disk/lists/manifest.csv": "id,image,label\n1,../a.png,normal\n",
	})
	require.NoError(t, os.Symlink("disk/lists", "current"))
	readRows := func(path string) []string {
		data, _, err := Read(scanSchema, path, Options{})
		require.NoError(t, err)
		return formatRows(data)
	}
	expected := []string{"1 255 normal"}
	require.Equal(t, expected, readRows("disk/lists/manifest.csv"))

	rows := readRows("current/manifest.csv")
	require.Equal(t, expected, rows)
}
