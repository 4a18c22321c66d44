package coordinator

import (
	"log/slog"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/coordinator/ledger"
)

// calibrationTimeout is the least age at which a stalled calibration batch is cancelled, and the interval of the check.
// A validator that has just trained needs some seconds to connect.
const calibrationTimeout = 5 * time.Second

// cancelStalledCalibrations runs until the leadership ends. The first calibration batches of a revision have no spare
// validator, so one site that trained early and fell silent would keep them pending forever.
func (s *Server) cancelStalledCalibrations(current *leadership) {
	for tick.Wait(current.ctx, calibrationTimeout) == nil {
		for _, sequence := range current.ListStalledCalibrations(time.Now().Add(-calibrationTimeout)) {
			command := readLocal(s, func(store kv.Reader) *ledger.CancelCalibration {
				return ledger.PlanCalibrationCancellation(store, sequence)
			})
			if command != nil {
				_, err := proposeCommand(current.ctx, s, s.client.Identity.Peer, *command)
				slog.Info("proposed to cancel a stalled calibration batch", "sequence", sequence, "error", err)
			}
		}
	}
}
