package records

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/minor-input-misclassifications.md.
func TestUnusedJoinedRowWithoutAPatientIDIsAccepted(t *testing.T) {
	writeFiles(t, map[string]string{
		"input.csv":  "id,visit,heart_rate\n1,2023-01-01,60\n2,2023-01-01,70\n3,2023-01-02,80\n",
		"labels.csv": "id,visit,sepsis\n1,2023-01-01,1\n,QC1,1\n",
		"mapping.yaml": "{joins: [{file: labels.csv, key: visit}], " +
			"columns: {sex: {absent: true}, crp: {absent: true}, sepsis: {default: 0}}}",
	})
	mapping, err := LoadMapping("mapping.yaml")
	require.NoError(t, err)
	_, report, err := Read(labSchema, "input.csv", Options{Mapping: mapping})
	require.NoError(t, err)
	isReported := slices.ContainsFunc(report.Issues, func(issue Issue) bool { return issue.Kind == IssueBlankJoinedID })
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.False(t, isReported) })
}

// See journal/bugs/input/minor-input-misclassifications.md.
func TestFHIRBaseURLMayHaveAPatientSegment(t *testing.T) {
	require.Equal(t, "7", removeKeyFormat("https://host/fhir/r4/encounter/7"))
	key := removeKeyFormat("https://host/patient/r4/encounter/7")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, "7", key) })
}

// See journal/bugs/input/minor-input-misclassifications.md.
func TestHL7OrderSegmentIsNoORCFile(t *testing.T) {
	writeFiles(t, map[string]string{
		"t/year=2020/000000_0": encodeParquet(t, typedRows...),
		"t/year=2020/order7":   "ORC|NW|7\r",
	})
	var report Report
	report.AddUnreadFiles([]string{"t"}, nil)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, report.Issues) })
}

// See journal/bugs/input/minor-input-misclassifications.md.
func TestBrokenDocumentLinkIsNoDirectoryOfTextParts(t *testing.T) {
	writeFiles(t, map[string]string{"t/2020/labs.txt": "id,heart_rate\n1,60\n"})
	require.NoError(t, os.Symlink("deleted", "t/7.txt"))
	var report Report
	report.AddUnreadFiles([]string{"t/*/labs.txt"}, nil)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.False(t, report.MayOmitParts) })
}

// See journal/bugs/input/minor-input-misclassifications.md.
func TestPartitionWithTheORCExtensionIsReported(t *testing.T) {
	writeFiles(t, map[string]string{
		"t/year=2020/data.parquet": encodeParquet(t, typedRows...),
		"t/year=2019/data.orc":     "ORC stripes and footer ORC\x17",
	})
	var report Report
	report.AddUnreadFiles([]string{"t"}, nil)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, report.Issues) })
}
