package audit_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
)

func TestAddedCheckAppliesOnceItIsCalibrated(t *testing.T) {
	l := ledgertest.NewLedger(7, true)
	l.CalibrateTable()
	registerRelease := func(siteIndex int, releaseID string, isCalibration bool) uint64 {
		manifest := ledgertest.NewManifest(ledgertest.GetSiteName(siteIndex), ledgertest.TableName, releaseID)
		manifest.IsCalibration = isCalibration
		return ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(manifest)).Sequence
	}
	earlier := registerRelease(0, "earlier", false)
	table := ledger.GetDirectory(l).Tables[0]
	added := check.Check{Name: "added", Floor: 1, Factor: 2}
	_, err := ledgertest.Execute(l, ledgertest.Coordinator, ledger.UpdateChecks{
		Table:            table.Name,
		ReferenceChecks:  append([]check.Check{added}, table.ReferenceChecks...),
		InspectionChecks: table.InspectionChecks,
	})
	require.ErrorContains(t, err, "drop or reorder")
	ledgertest.MustExecute(l, ledgertest.Coordinator, ledger.UpdateChecks{
		Table: table.Name, ReferenceChecks: append(table.ReferenceChecks, added),
		InspectionChecks: append(table.InspectionChecks, check.Check{Name: "fixed", Floor: 3}),
	})
	table = ledger.GetDirectory(l).Tables[0]
	require.Equal(t, 1, table.CalibrationRound)
	require.Equal(t, []float64{1, 1, 3}, table.InspectionThresholds)
	require.Equal(t, protocol.StateAccepted, l.DecideRelease(earlier, check.Statistics{0, 0}))
	require.Equal(
		t,
		protocol.StateAccepted,
		l.DecideRelease(registerRelease(0, "uncalibrated", false), check.Statistics{0, 0, 9}),
	)

	for siteIndex := range 3 {
		l.DecideRelease(registerRelease(siteIndex, "recalibration", true), check.Statistics{0, 0, 4})
	}
	require.Equal(
		t,
		protocol.StateAccepted,
		l.DecideRelease(registerRelease(0, "within", false), check.Statistics{0, 0, 8}),
	)
	require.Equal(
		t,
		protocol.StateRejected,
		l.DecideRelease(registerRelease(0, "beyond", false), check.Statistics{0, 0, 9}),
	)
	key := newPoolKey(t)
	require.NoError(t, key.verifyExport(key.signExport(t, l, listEvents(l))))
}

func TestReportCountsTheFilesThatContradictASummary(t *testing.T) {
	l := ledgertest.NewLedger(7, true)
	l.CalibrateTable()
	for releaseID, isFilePassing := range map[string]bool{"agrees": true, "contradicts": false} {
		manifest := ledgertest.NewManifest(ledgertest.GetSiteName(0), ledgertest.TableName, releaseID)
		state, _ := ledger.GetPanel(
			l,
			ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(manifest)).Sequence,
		)
		validators := state.ListValidators(5)
		scores := []protocol.ScoreRecord{l.NewScore(&state, validators[0], ledgertest.NewStatistics(2, isFilePassing))}
		for _, validator := range validators[1:] {
			scores = append(
				scores,
				l.NewSummaryScore(
					&state,
					validator,
					ledgertest.NewStatistics(2, true),
					ledgertest.MakeDigest(releaseID),
				),
			)
		}
		ledgertest.MustExecute(
			l,
			ledgertest.Coordinator,
			ledger.RecordScores{Sequence: state.Sequence, InvitedCount: 5, Scores: scores},
		)
	}
	key := newPoolKey(t)
	report, err := audit.Verify(bytes.NewReader(key.signExport(t, l, listEvents(l))), key.verifier, nil)
	require.NoError(t, err)
	require.Equal(
		t,
		map[string]*audit.SampleReport{ledgertest.StorageNode.Name: {ScoreCount: 2, FailingCount: 1}},
		report.Samples,
	)
}
