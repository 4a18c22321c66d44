package records

import (
	"image/color"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/shared-image-path-is-not-reported.md.
func TestImagePathOfSeveralPatientsIsReported(t *testing.T) {
	writeFiles(t, map[string]string{
		"input.csv":    "id,image,label\n1,0.png,normal\n2,0.png,pneumonia\n3,1.png,normal\n",
		"mapping.yaml": "patient_id: id",
		"0.png":        encodePNG(t, color.Gray{Y: 10}),
		"1.png":        encodePNG(t, color.Gray{Y: 200}),
	})
	mapping, err := LoadMapping("mapping.yaml")
	require.NoError(t, err)
	_, report, err := Read(scanSchema, "input.csv", Options{Mapping: mapping})
	require.NoError(t, err)
	require.NotEmpty(t, report.Issues)
}
