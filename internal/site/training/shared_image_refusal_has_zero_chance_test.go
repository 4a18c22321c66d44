package training

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/shared-image-refusal-has-zero-chance.md.
func TestSharedImagesAtTheLimitHaveARefusalChance(t *testing.T) {
	writeImageFiles(t, 1000)
	sharedCount := cleanLogOdds * sharedImageOptions.newGate().Scale
	rows := listScanRecords(1000, func(patient int) []int { return []int{max(patient, sharedCount)} })
	report := readManifest(t, isolationScans, rows)
	require.Zero(t, scoreReport(report))
	probability := 0.0
	for _, finding := range ListFindings(report, sharedImageOptions) {
		probability = max(probability, finding.RefusalProbability)
	}
	require.InDelta(t, 0.5, probability, 0.01)
}
