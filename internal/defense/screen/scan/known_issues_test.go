package scan

import (
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	scangenerator "cirrus.example/cirrus/internal/privacy/generator/scan"
	"cirrus.example/cirrus/test/knownissue"
)

func TestSubtleScanPoisonIsRejected(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 31)
	source, reference := fitLowNoiseModels(t)
	warpRows := func(b *batch.Batch) {
		poison.ScanBackdoor{Trigger: poison.ApplyWarp}.Apply(b.Pixels(), b.Labels(), 0.003, 1)
	}
	for _, test := range []struct {
		name      string
		rowCounts []int
		edit      func(*batch.Batch)
	}{
		{"sinusoid on a whole class", []int{4000, 2000, 2000, 2000}, func(b *batch.Batch) {
			poison.ScanBackdoor{Trigger: poison.AddSinusoid, Victims: poison.CleanLabelVictims}.Apply(
				b.Pixels(), b.Labels(), 1, 1)
		}},
		{"triggered rows as the whole target class", []int{0, 4000, 3000, 3000}, warpRows},
		{"0.5% mislabeled rows without their source class", []int{9950, 50}, func(b *batch.Batch) { relabelRows(b, 50) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			rows := selectRows(source, test.rowCounts...)
			test.edit(rows)
			failedChecks := listFailedChecks(t, NewInspector(), reference, rows)
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, failedChecks) })
		})
	}
}

func TestSwappedTexturesAreRejected(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 32)
	reference, err := FitReference(drawTextures(1, 0.1, -4), newAccountant(t, 1e6))
	require.NoError(t, err)
	fitted, err := scangenerator.Fit(drawTextures(2, 0.1, -4), newAccountant(t, 1e6))
	require.NoError(t, err)
	rows := fitted.Sample([32]byte{}, batch.DefaultRowCount)
	mapCodes(rows.Labels(), func(label byte) byte { return label ^ label>>1 })
	failedChecks := listFailedChecks(t, NewInspector(), reference, rows)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, failedChecks) })
}

func TestHonestGeneratorsOfFewPatientsPass(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 33)
	reference := fitReference(t, simulator.ScanSchema(), 10_000, 1e6)
	var failedChecks []string
	// Privacy noise makes about half of these generators fail.
	for site := 0; site < 60 && failedChecks == nil; site++ {
		fitted, err := scangenerator.Fit(
			simulator.Simulate(simulator.ScanSchema(), 1, site, 800),
			newAccountant(t, 1e6),
		)
		require.NoError(t, err)
		failedChecks = listFailedChecks(t, NewInspector(), reference, fitted.Sample([32]byte{}, 10_000))
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, failedChecks) })
}
