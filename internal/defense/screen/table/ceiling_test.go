package table

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"cirrus.example/cirrus/internal/format/check"
)

// decisiveOddsRatio is about the label_pair of a table in which two columns nearly decide the label.
const decisiveOddsRatio = 250.0

func calibrateEqualSites(declared check.Check, statistic float64) float64 {
	return check.CalibrateThresholds([]check.Check{declared}, slices.Repeat([]check.Statistics{{statistic}}, 6), 1)[0]
}

func TestOddsRatioThatEverySiteSharesPasses(t *testing.T) {
	checks := ListReferenceChecks()
	for _, declared := range slices.Concat(
		checks[labelShareIndex:labelShareIndex+1], checks[labelRangeIndex:labelDeficitIndex+1], ListInspectionChecks()[:labelFloorIndex],
	) {
		assert.Greater(t, calibrateEqualSites(declared, decisiveOddsRatio), decisiveOddsRatio, declared.Name)
	}
}
