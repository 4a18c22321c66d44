package audit_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/defense/screen/table"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
)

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
