package records

import (
	"image/color"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/joined-file-is-not-filled-down.md.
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
	require.Equal(t, []string{"1 10 normal", "1 10 normal", "2 200 pneumonia", "2 200 pneumonia"}, formatRows(data))
}

func TestJoinedRowWithAMissingPatientIDIsDropped(t *testing.T) {
	for _, id := range []string{"", "NA"} {
		newVisitFixture("id,visit,sepsis\n2,0,1\n"+id+",0,1\n", "key: visit").requireResult(t,
			[]string{"1 60 _ _ 0", "2 70 _ _ 1", "3 80 _ _ 0"},
			"blank_joined_id labels.csv 1", "unmatched_key labels.csv 2")
	}
}

func TestJoinedPatientIDIsFilledAcrossBlocksButNotMalformedRecordsOrFiles(t *testing.T) {
	fixture{
		content: "id,visit,heart_rate\n1,b,60\n2,b,70\n3,b,80\n",
		otherFiles: map[string]string{
			"labels1.csv": "id,visit,sepsis\n1,a,0\n" + strings.Repeat(",a,0\n", 300_000) +
				",b,1\n2,a,0\n9,malformed\n,b,1\n3,a,0\n",
			"labels2.csv": "id,visit,sepsis\n,b,1\n",
		},
		mapping: "{fill_down: id, joins: [{file: 'labels*.csv', key: visit}], " +
			"columns: {sex: {absent: true}, crp: {absent: true}, sepsis: {default: 0}}}",
	}.requireResult(t, []string{"1 60 _ _ 1", "2 70 _ _ 0", "3 80 _ _ 0"},
		"blank_joined_id labels1.csv 1", "blank_joined_id labels2.csv 1", "malformed_record labels1.csv 1",
		"unmatched_key labels*.csv 2")
}

func TestFilledRowOfAnAbsentPatientWithACommonKeyIsNotReported(t *testing.T) {
	fixture{
		content:    "id,visit,heart_rate\n1,2,60\n2,2,70\n",
		otherFiles: map[string]string{"labels.csv": "id,visit,sepsis\n1,1,0\n,2,1\n9,1,0\n,2,1\n"},
		mapping: "{fill_down: id, joins: [{file: labels.csv, key: visit}], " +
			"columns: {sex: {absent: true}, crp: {absent: true}, sepsis: {default: 0}}}",
	}.requireResult(t, []string{"1 60 _ _ 1", "2 70 _ _ 0"}, "unmatched_key labels.csv 1")
}
