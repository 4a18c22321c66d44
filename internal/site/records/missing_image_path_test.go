package records

import (
	"image/color"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/missing-image-path-is-loaded.md.
func TestImagePathListedAsMissingIsNotLoaded(t *testing.T) {
	writeFiles(t, map[string]string{
		"input.csv":    "id,image,label\n1,./0.png,normal\n2,0.png,pneumonia\n",
		"mapping.yaml": "{missing: [0.png], columns: {image: {missing: [0.png]}}}",
		"0.png":        encodePNG(t, color.Gray{Y: 10}),
		"1.png":        encodePNG(t, color.Gray{Y: 200}),
	})
	mapping, err := LoadMapping("mapping.yaml")
	require.NoError(t, err)
	data, _, err := Read(scanSchema, "input.csv", Options{Mapping: mapping})
	require.NoError(t, err)
	require.Contains(t, formatRows(data), "1 10 normal")
	require.NotContains(t, formatRows(data), "2 10 pneumonia")
}

func TestEitherMissingSettingDropsAnImageLikeABlankPath(t *testing.T) {
	scan := encodePNG(t, color.Gray{Y: 10})
	for _, mapping := range []string{`missing: ["7"]`, `columns: {image: {missing: ["7"]}}`} {
		fixture{
			schema: scanSchema, mapping: mapping, otherFiles: map[string]string{"7": scan, "007": scan},
			content: "id,image,label\n1,007,normal\n2, 7 ,normal\n3,,normal\n",
		}.requireResult(t, []string{"1 10 normal"}, "unreadable_image image 2")
	}
}
