package records

import (
	"bytes"
	"image"
	"image/png"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

func TestUnreadableImagesCountOncePerPatient(t *testing.T) {
	scans := schema.MustParse(`{name: t, kind: scan, patient_id: mrn, max_rows_per_patient: 4, label: y,
		columns: [{name: image, type: image, height: 28, width: 28}, {name: y, type: category, values: [a, b]}]}`)
	directory := t.TempDir()
	encoded := new(bytes.Buffer)
	require.NoError(t, png.Encode(encoded, image.NewGray(image.Rect(0, 0, 28, 28))))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "scan.png"), encoded.Bytes(), 0o600))
	manifest := "mrn,image,y\n1,scan.png,a\n,scan.png,a\n3,scan.png,a,a\n" + strings.Repeat(
		"1,absent.png,a\n2,absent.png,a\n",
		500,
	)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "scans.csv"), []byte(manifest), 0o600))

	_, report, err := Read(scans, filepath.Join(directory, "scans.csv"), Options{})
	require.NoError(t, err)
	require.Equal(t, Losses{
		PatientCount:            2,
		UnusablePatientCount:    1,
		InformativePatientCount: 1,
		RecordCount:             1003,
		UnidentifiedRecordCount: 2,
		Columns:                 []ColumnLosses{{Name: "y", ReadCount: 1}},
	}, report.Losses)
}

func TestLossesCountEachPatientOnce(t *testing.T) {
	_, report, err := fixture{
		content: "id,visit,heart_rate,crp\n" + strings.Repeat(
			"1,a,,0.001\n1,b,999,5\n2,c,999,\n2,d,80,2\n3,e,,\n",
			100,
		),
		otherFiles: map[string]string{"cases.csv": "visit,id,sepsis\na,1,1\nb,1,1\ny,4,1\nz,4,1\n"},
		mapping:    "{joins: [{file: cases.csv, key: visit}], columns: {sex: {absent: true}, sepsis: {default: 0}}}",
	}.readInput(t)
	require.NoError(t, err)
	require.Equal(t, Losses{
		PatientCount: 3, InformativePatientCount: 2, RecordCount: 500,
		Columns: []ColumnLosses{
			{
				Name:                 "heart_rate",
				FirstRowMisreadCount: 1,
				MisreadCount:         2,
			},
			{Name: "crp", ReadCount: 1, ErasedCount: 1},
			{Name: "sepsis", ReadCount: 1},
		},
		Joins: []JoinLosses{{Name: "cases.csv", MatchedPatientCount: 1, UnmatchedPatientCount: 1, HasPatientIDs: true}},
	}, report.Losses)
}
