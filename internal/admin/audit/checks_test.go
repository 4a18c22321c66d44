package audit_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/defense/screen/table"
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
	// One validator, which may lie, contradicts three summaries, and another one.
	for index, sampler := range []int{1, 2, 2, 2, 3} {
		releaseID, isFilePassing := fmt.Sprint("release-", index), index == 0
		manifest := ledgertest.NewManifest(ledgertest.GetSiteName(0), ledgertest.TableName, releaseID)
		state, _ := ledger.GetPanel(
			l,
			ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(manifest)).Sequence,
		)
		validators := state.ListValidators(6)
		position := slices.Index(validators, ledgertest.GetSiteName(sampler))
		validators[0], validators[position] = validators[position], validators[0]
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
			ledger.RecordScores{Sequence: state.Sequence, InvitedCount: 6, Scores: scores},
		)
	}
	key := newPoolKey(t)
	report, err := audit.Verify(bytes.NewReader(key.signExport(t, l, listEvents(l))), key.verifier, nil)
	require.NoError(t, err)
	require.Equal(
		t,
		map[string]*audit.SampleReport{ledgertest.StorageNode.Name: {ScoreCount: 5, FailingCount: 1, IgnoredCount: 3}},
		report.Samples,
	)
}

func TestCalibrationCannotDisableLabelSignal(t *testing.T) {
	const labelSignalIndex, randomLabelSignal, swappedLabelSignal = 1, 1, 2
	for name, medians := range map[string][]float64{
		"two of the three calibrated sites are wrong": {0, swappedLabelSignal, check.MaxStatistic},
		"every panel had a wrong majority":            slices.Repeat([]float64{swappedLabelSignal}, 7),
	} {
		t.Run(name, func(t *testing.T) {
			l := ledgertest.NewLedger(7, true)
			referenceChecks := table.ListReferenceChecks()
			ledgertest.MustExecute(l, ledgertest.Operator, ledger.AddTable{
				Name: "real", Schema: "{}", ReferenceChecks: referenceChecks,
				InspectionChecks: ledger.GetDirectory(l).Tables[0].InspectionChecks,
			})
			for index := range 7 {
				site := ledgertest.GetSiteName(index)
				for _, kind := range []protocol.ArtifactKind{protocol.ArtifactGenerator, protocol.ArtifactReference} {
					charge := ledger.ChargeArtifact(ledgertest.NewCharge(site, "real", kind))
					ledgertest.MustExecute(l, ledgertest.GetSitePeer(site), charge)
				}
			}
			decideRelease := func(siteIndex int, isCalibration bool, labelSignal float64) protocol.ReleaseState {
				releaseID := map[bool]string{true: "calibration", false: "batch"}[isCalibration]
				manifest := ledgertest.NewManifest(ledgertest.GetSiteName(siteIndex), "real", releaseID)
				manifest.IsCalibration = isCalibration
				statistics := make(check.Statistics, len(referenceChecks))
				statistics[labelSignalIndex] = labelSignal
				release := ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(manifest))
				return l.DecideRelease(release.Sequence, statistics)
			}
			for index, median := range medians {
				decideRelease(index, true, median)
			}
			require.Equal(t, protocol.StateAccepted, decideRelease(0, false, 0.5))
			require.Equal(t, protocol.StateRejected, decideRelease(1, false, swappedLabelSignal))
			require.Equal(t, protocol.StateRejected, decideRelease(2, false, randomLabelSignal))
			key := newPoolKey(t)
			require.NoError(t, key.verifyExport(key.signExport(t, l, listEvents(l))))
		})
	}
}

func TestRejectionForALostQuorumIsRecomputed(t *testing.T) {
	l := ledgertest.NewLedger(7, true)
	l.CalibrateTable()
	manifest := ledgertest.NewManifest(ledgertest.GetSiteName(0), ledgertest.TableName, "pending")
	ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(manifest))
	for _, index := range []int{5, 6} {
		ledgertest.MustExecute(l, ledgertest.Operator,
			ledger.SetSuspension{Name: ledgertest.GetSiteName(index), IsSuspended: true, Reason: "test"})
	}
	require.Empty(t, ledger.ListPanels(l))
	key := newPoolKey(t)
	events := listEvents(l)
	require.NoError(t, key.verifyExport(key.signExport(t, l, events)))

	// Before the second suspension, five validators remain.
	index := slices.IndexFunc(events, func(event protocol.Event) bool {
		return event.Verdict != nil && event.Verdict.State == protocol.StateRejected
	})
	events[index-1], events[index] = events[index], events[index-1]
	events[index-1].Index, events[index].Index = events[index].Index, events[index-1].Index
	require.ErrorContains(t, key.verifyExport(key.signExport(t, l, events)), "gets a verdict without scores")
}

func TestExemptionsNeedSitesBeyondTheColluders(t *testing.T) {
	l := ledgertest.NewLedger(8, true)
	association := check.Association{Class: 1, Column: 2, FirstCode: 7, LastCode: 7}
	releaseCount := 0
	newCommand := func(siteIndex int, isCalibration bool, effects ...check.Effect) ledger.RegisterRelease {
		releaseCount++
		l.TimeMs += ledger.RecalibrationInterval.Milliseconds()
		manifest := ledgertest.NewManifest(
			ledgertest.GetSiteName(siteIndex), ledgertest.TableName, fmt.Sprint("release-", releaseCount))
		manifest.IsCalibration = isCalibration
		command := l.NewRegisterCommand(manifest)
		command.Effects = effects
		return command
	}
	calibrateSite := func(siteIndex, strength int) {
		command := newCommand(siteIndex, true, check.Effect{Association: association, Strength: strength})
		l.DecideRelease(ledgertest.MustExecute(l, ledgertest.StorageNode, command).Sequence, check.Statistics{0, 0})
	}
	registerBatch := func() uint64 {
		return ledgertest.MustExecute(l, ledgertest.StorageNode, newCommand(7, false)).Sequence
	}
	getExemptions := func(sequence uint64) []check.Effect {
		state, _ := ledger.GetPanel(l, sequence)
		return state.GetExemptions()
	}

	// Site 0 colludes. It calibrates first, and again with a rising strength.
	for strength := 10; strength <= 40; strength += 10 {
		calibrateSite(0, strength)
	}
	calibrateSite(1, 8)
	calibrateSite(2, 6)
	early := registerBatch()
	require.Empty(t, getExemptions(early))
	calibrateSite(3, 7)
	calibrateSite(0, check.MaxStrength)
	require.Equal(t, []check.Effect{{Association: association, Strength: 6}}, getExemptions(registerBatch()))
	require.Empty(t, getExemptions(early), "a pending release keeps its policy")
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.SetSuspension{
		Name: ledgertest.GetSiteName(0), IsSuspended: true, IgnoresCalibrations: true, Reason: "review",
	})
	require.Empty(t, getExemptions(registerBatch()))

	effect := check.Effect{Association: association, Strength: 9}
	_, err := ledgertest.Execute(l, ledgertest.StorageNode, newCommand(4, true, effect, effect))
	require.ErrorContains(t, err, "repeated")
	_, err = ledgertest.Execute(l, ledgertest.StorageNode, newCommand(4, false, effect))
	require.ErrorContains(t, err, "no calibration")

	key := newPoolKey(t)
	events := listEvents(l)
	require.NoError(t, key.verifyExport(key.signExport(t, l, events)))
	index := slices.IndexFunc(
		events,
		func(e protocol.Event) bool { return e.Policy != nil && e.Policy.Exemptions != nil },
	)
	events[index].Policy.Exemptions[0].Strength++
	require.ErrorContains(t, key.verifyExport(key.signExport(t, l, events)), "exemptions differ")
}
