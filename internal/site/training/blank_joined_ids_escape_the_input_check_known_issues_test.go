package training

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/test/knownissue"
)

// readJoinedLabels reads 1,000 patients, of whom a joined file gives every second the label b under a unique key.
// It returns the number of rows with that label. formatID returns the patient ID of a joined row.
func readJoinedLabels(t *testing.T, setting string, formatID func(patient int) string) (int, *records.Report) {
	writeImageFiles(t, 1000)
	input, labels := []byte("patient,accession,image\n"), []byte("patient,accession,label\n")
	for patient := range 1000 {
		input = fmt.Appendf(input, "P%d,A%[1]d,%[1]d.png\n", patient)
		if patient%2 == 0 {
			labels = fmt.Appendf(labels, "%s,A%d,b\n", formatID(patient), patient)
		}
	}
	settings := "joins: [{file: labels.csv, key: accession}]\ncolumns: {label: {default: a}}\n" + setting
	require.NoError(t, os.WriteFile("input.csv", input, 0o600))
	require.NoError(t, os.WriteFile("labels.csv", labels, 0o600))
	require.NoError(t, os.WriteFile("mapping.yaml", []byte(settings), 0o600))
	mapping, err := records.LoadMapping("mapping.yaml")
	require.NoError(t, err)
	data, report, err := records.Read(isolationScans, "input.csv", records.Options{Mapping: mapping})
	require.NoError(t, err)
	positiveCount := 0
	for _, label := range data.Labels() {
		positiveCount += int(label)
	}
	return positiveCount, report
}

// See journal/bugs/input/blank-joined-ids-escape-the-input-check.md.
func TestJoinWithOnlyBlankPatientIDsIsReadOrRefused(t *testing.T) {
	positiveCount, report := readJoinedLabels(t, "", func(patient int) string { return fmt.Sprint("P", patient) })
	require.Equal(t, 500, positiveCount)
	require.Negative(t, scoreReport(report))

	positiveCount, report = readJoinedLabels(t, "", func(int) string { return "" })
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, positiveCount == 500 || scoreReport(report) > 0, "positiveCount is %d", positiveCount)
	})
}
