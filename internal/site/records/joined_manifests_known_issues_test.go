package records

import (
	"image/color"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/joined-manifests-share-first-directory.md.
func TestImagePathIsRelativeToItsOwnJoinedManifest(t *testing.T) {
	for name, joins := range map[string]string{
		"pattern":  "{file: '*/manifest.csv', key: id}",
		"repeated": "{file: a/manifest.csv, key: id}, {file: b/manifest.csv, key: id}",
	} {
		t.Run(name, func(t *testing.T) {
			writeFiles(t, map[string]string{
				"labels.csv":     "id,label\n1,normal\n2,pneumonia\n",
				"mapping.yaml":   "joins: [" + joins + "]",
				"a/manifest.csv": "id,image\n1,scan.png\n",
				"a/scan.png":     encodePNG(t, color.Gray{Y: 10}),
				"b/manifest.csv": "id,image\n2,scan.png\n",
				"b/scan.png":     encodePNG(t, color.Gray{Y: 200}),
			})
			mapping, err := LoadMapping("mapping.yaml")
			require.NoError(t, err)
			data, _, err := Read(scanSchema, "labels.csv", Options{Mapping: mapping})
			require.NoError(t, err)
			knownissue.ExpectFailure(t, func(t require.TestingT) {
				require.Equal(t, []string{"1 10 normal", "2 200 pneumonia"}, formatRows(data))
			})
		})
	}
}
