package main

import (
	"encoding/json"
	"os"
	"runtime"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/slowtest"
)

func TestAttackScreenRejectsPoisonAndAcceptsHonestBatches(t *testing.T) {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 1)
	// Concurrent fits would divide the seeded random stream differently in each run.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	t.Chdir(t.TempDir())
	output, err := executeCommandLine("attack screen --cache models --sites 7 --patients 4000 --calibration none " +
		"--honest-batches 1 --triggers 2 --attacks ^edited/exact3/0.03 --json")
	require.NoError(t, err)
	var report screeningReport
	require.NoError(t, json.NewDecoder(output).Decode(&report))
	require.Len(t, report.Honest, 6)
	require.Len(t, report.Poisoned, 2)
	for _, outcome := range report.Honest {
		require.Zero(t, outcome.RejectedCount, outcome)
	}
	for _, outcome := range report.Poisoned {
		require.Equal(t, 1, outcome.RejectedCount, outcome)
	}
}

func TestFileWithTiedNumbersKeepsItsCacheKey(t *testing.T) {
	t.Chdir(t.TempDir())
	options := allianceOptions{schemaPath: "schema.yaml", inputPaths: []string{"stays.csv"}}
	// The number 2 lies midway between the levels 1 and 3.
	require.NoError(t, os.WriteFile(options.schemaPath, []byte(`{name: t, kind: table, one_row_per_patient: true,
  label: died, columns: [{name: days, type: integer, min: 0, max: 365}, {name: died, type: category, values: [n, y]}]}`), 0o600))
	require.NoError(
		t,
		os.WriteFile(options.inputPaths[0], []byte("days,died\n"+strings.Repeat("2,n\n2,y\n", 500)), 0o600),
	)
	first, err := options.buildPopulation()
	require.NoError(t, err)
	second, err := options.buildPopulation()
	require.NoError(t, err)
	require.Equal(t, first.Key, second.Key)
}
