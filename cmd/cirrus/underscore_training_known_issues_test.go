package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/underscore-names-omitted.md.
func TestTrainReadsOrRefusesDataUnderAnUnderscoreName(t *testing.T) {
	const patientCount = 3000
	_, flags, command, _ := prepareFit(t, formatPatients(patientCount, "50,a"))
	directory := filepath.Dir(flags.inputPatterns[0])
	skippedContent := "mrn,age,y\n" + formatPatients(2*patientCount, "60,b")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "_2023.csv"), []byte(skippedContent), 0o600))
	flags.inputPatterns = []string{filepath.Join(directory, "*.csv")}
	_, report, err := flags.readInput(trainingSchema)
	require.NoError(t, err)

	isRead := report.Losses.PatientCount > patientCount
	isRefused := flags.trainSite(command) != nil
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, isRead || isRefused) })
}
