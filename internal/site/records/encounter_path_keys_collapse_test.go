package records

import (
	"image/color"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/site/records/source"
)

// See journal/bugs/input/encounter-path-keys-collapse.md.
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
	require.Equal(t, []string{"1 10 normal", "2 200 pneumonia"}, formatRows(data))
}

func TestOnlyFHIRReferencesLoseTheirPrefix(t *testing.T) {
	for key, expected := range map[string]string{
		"Encounter/7":                  "7",
		"/Patient/7":                   "7",
		"Patient/patient-7/_history/2": "patient-7",
		"HTTP://host:8080/r4/Encounter/7/_history/2": "7",
		"https://patient/Encounter/7":                "7",
		"https://host/patient/r4/Patient/7":          "7",
		"Patient?identifier=http://a/mrn|9":          "http://a/mrn|9",
		"https://host/Patient?identifier=mrn|9":      "mrn|9",
	} {
		require.Equal(t, expected, normalizeKey(source.Cell{Text: key}), key)
	}
	for _, key := range []string{
		"P17/encounter/1", "siteA/patient/1", "patient/17/encounter/1", "encounters/P17/encounter/1",
		"/data/P17/encounter/1", "s3://bucket/P17/encounter/1", "https://host/patients/17/encounter/1",
		"https://host/api/Patient/17/Encounter/1",
	} {
		require.Equal(t, strings.ToLower(key), normalizeKey(source.Cell{Text: key}))
	}
}
