package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/site/training"
)

func TestMalformedRecordsOfOnePatientDoNotRefuseTraining(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	site, flags, command, _ := prepareFit(t, formatPatients(1000, "50,a")+strings.Repeat("extra,50,5,a\n", 5000))
	require.ErrorContains(t, flags.checkInput(command, site, trainingSchema), "5000 of 6000 records are malformed")
	require.NoError(t, flags.trainSite(command))
}

func TestAcceptedIssuesNeedNoUsableRow(t *testing.T) {
	for _, rows := range []string{"", "1,50,positive\n"} {
		site, flags, command, _ := prepareFit(t, rows)
		flags.acceptsIssues = true
		require.NoError(t, flags.trainSite(command))
		requireSpentEpsilon(t, site, 6)
	}
}

func TestFileOfOnePatientDoesNotRefuseTraining(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	for name, test := range map[string]struct {
		content  string
		expected error
	}{
		"missing column":  {content: "mrn,y\n" + strings.Repeat("extra,a\n", 5000)},
		"repeated column": {content: "mrn,age,age,y\nextra,1,2,a\n"},
		"empty":           {},
		"many patients":   {"mrn,y\n" + formatPatients(1000, "a"), training.ErrInputRefused},
	} {
		t.Run(name, func(t *testing.T) {
			site, flags, command, _ := prepareFit(t, formatPatients(1000, "50,a"))
			path := filepath.Join(t.TempDir(), "extra.csv")
			require.NoError(t, os.WriteFile(path, []byte(test.content), 0o600))
			flags.inputPatterns = append([]string{path}, flags.inputPatterns...)
			require.ErrorContains(t, flags.checkInput(command, site, trainingSchema), "extra.csv")
			require.ErrorIs(t, flags.trainSite(command), test.expected)
		})
	}
}

func TestFitPaysForRefusalsAtAHigherEpsilon(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	site, flags, command, _ := prepareFit(t, formatPatients(2000, "600,a"))
	flags.fit = "generator"
	for range 20 {
		require.ErrorIs(t, flags.trainSite(command), training.ErrInputRefused)
	}
	require.NoError(t, os.WriteFile(flags.inputPatterns[0], []byte("mrn,age,y\n"+formatPatients(3000, "50,a")), 0o600))
	flags.epsilon = 0.5
	require.ErrorContains(t, flags.checkInput(command, site, trainingSchema), "--epsilon 3")
	require.ErrorContains(t, flags.trainSite(command), "--epsilon 3")
	requireSpentEpsilon(t, site, 0)
	for _, flags.epsilon = range []float64{3, 0.5} {
		require.NoError(t, flags.trainSite(command))
	}
	requireSpentEpsilon(t, site, 3.5)
}
