package training

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/shared-image-path-is-not-reported.md.
func TestImageSharedBelowTheLimitIsNotTrainedOn(t *testing.T) {
	writeImageFiles(t, 1000)
	rows := listScanRecords(1000, func(patient int) []int { return []int{max(patient, 100)} })
	report := readManifest(t, isolationScans, rows)
	requireLocalFailure(t, report, "100 rows have the image of another patient")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Positive(t, scoreReport(report)) })
}
