package coordinator

import (
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
)

func init() {
	addRoutes(func(s *Server) {
		handleCommand(s, protocol.ChargeArtifactWithinCap, func(charge protocol.CappedCharge) ledger.ChargeArtifactWithinCap {
			return ledger.ChargeArtifactWithinCap(charge)
		})
	})
}
