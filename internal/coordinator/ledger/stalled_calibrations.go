package ledger

import (
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

const stalledCalibrationReason = "too few of its validators answered, and more sites have trained since; " +
	"'cirrus site run' submits another calibration batch"

// CancelCalibration rejects a pending calibration batch that has too few spare validators, without a penalty, if its
// revision has gained NewValidator. Otherwise it does nothing. The leader proposes it once the panel has stalled, and
// the publisher's next batch has the current validators.
type CancelCalibration struct {
	Sequence     uint64
	NewValidator string
}

func (c CancelCalibration) apply(tx *transaction) (empty protocol.Empty, _ error) {
	state, isCancellable := getCancellableCalibration(tx, c.Sequence)
	if !isCancellable {
		return empty, nil
	}
	table := state.Manifest.Table
	_, hasTrained := validators.selectGroup(makeRevisionKey(table, state.Manifest.Revision)).get(tx, c.NewValidator)
	if hasTrained && state.OmitsValidator(c.NewValidator) &&
		isActiveMember(tx, getMembership(tx, table), c.NewValidator) {
		tx.appendEvent(&protocol.Event{Verdict: tx.cancelRelease(&state, stalledCalibrationReason)})
	}
	return empty, nil
}

// PlanCalibrationCancellation returns the command that cancels the release with sequence, or nil if none would.
func PlanCalibrationCancellation(store kv.Reader, sequence uint64) *CancelCalibration {
	if state, isCancellable := getCancellableCalibration(store, sequence); isCancellable {
		sites := listValidators(store, state.Manifest.Table, state.Manifest.Revision)
		if index := slices.IndexFunc(sites, state.OmitsValidator); index >= 0 {
			return &CancelCalibration{sequence, sites[index]}
		}
	}
	return nil
}

func getCancellableCalibration(store kv.Reader, sequence uint64) (state panel.State, isCancellable bool) {
	state, isPending := GetPanel(store, sequence)
	return state, isPending && state.IsCalibrationWithoutSpares() &&
		HasClusterVersion(store, protocol.ClusterVersion6) && !IsRestoring(store)
}
