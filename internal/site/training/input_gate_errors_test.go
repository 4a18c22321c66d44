package training

import (
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/test/knownissue"
)

// countRefusals returns the refusals among 100 checks at epsilon 1 of 20,000 informative patients.
func countRefusals(t *testing.T, losses records.Losses) (refusalCount int) {
	cryptotest.SetGlobalRandom(t, 1)
	losses.PatientCount, losses.InformativePatientCount = 20_000, 20_000
	options := Options{GeneratorCost: budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000}}
	for range 100 {
		if CheckInput(&records.Report{Losses: losses}, options, false) != nil {
			refusalCount++
		}
	}
	return refusalCount
}

func TestColumnMisreadForFewPatientsIsRefused(t *testing.T) {
	column := records.ColumnLosses{FirstRowMisreadCount: 1500, MisreadCount: 1500, ReadCount: 18_500}
	refusalCount := countRefusals(t, records.Losses{Columns: []records.ColumnLosses{column}})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Greater(t, refusalCount, 90) })
}

func TestCorrectJoinOfFewPatientsIsAccepted(t *testing.T) {
	refusalCount := countRefusals(t, records.Losses{Joins: []records.JoinLosses{{MatchedPatientCount: 355}}})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Less(t, refusalCount, 10) })
}
