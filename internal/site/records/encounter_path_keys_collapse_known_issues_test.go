package records

import (
	"image/color"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/encounter-path-keys-collapse.md.
func TestDistinctEncounterPathsAreDistinctJoinKeys(t *testing.T) {
	writeFiles(t, map[string]string{
		"input.csv":    "id,study,label\n1,P1/encounter/1,normal\n2,P2/encounter/1,pneumonia\n",
		"manifest.csv": "study,image\nP1/encounter/1,0.png\nP2/encounter/1,1.png\n",
		"mapping.yaml": "joins: [{file: manifest.csv, key: study}]",
		"0.png":        encodePNG(t, color.Gray{Y: 10}),
		"1.png":        encodePNG(t, color.Gray{Y: 200}),
	})
	mapping, err := LoadMapping("mapping.yaml")
	require.NoError(t, err)
	data, _, err := Read(scanSchema, "input.csv", Options{Mapping: mapping})
	require.NoError(t, err)
	require.Contains(t, formatRows(data), "1 10 normal")
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.NotContains(t, formatRows(data), "2 10 pneumonia")
	})
}
