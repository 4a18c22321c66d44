package records

import (
	"image/color"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/joined-file-is-not-filled-down.md.
func TestFilledDownPatientIDOfAJoinedRowMatchesNoOtherPatient(t *testing.T) {
	writeFiles(t, map[string]string{
		"input.csv":    "id,visit,label\n1,1,normal\n,2,normal\n2,1,pneumonia\n,2,pneumonia\n",
		"manifest.csv": "id,visit,image\n1,1,0.png\n,2,0.png\n2,1,1.png\n,2,1.png\n",
		"mapping.yaml": "{fill_down: [id], joins: [{file: manifest.csv, key: visit}]}",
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
