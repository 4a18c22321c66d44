package main

import (
	"encoding/json"
	"runtime"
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
