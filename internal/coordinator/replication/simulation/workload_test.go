package simulation

import (
	"math/rand/v2"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

// newLedgerWorkload runs the product's ledger, panels and seals, without signature checks.
func newLedgerWorkload(seed uint64) workload {
	generator := ledgertest.NewWorkload(seed)
	generator.EnableSealing(seed)
	return convertWorkload(generator)
}

func convertWorkload(generator *ledgertest.Workload) workload {
	return workload{
		machine: core.StateMachine{
			Initialize:   generator.Initialize,
			Apply:        generator.Apply,
			SetMembers:   ledger.SetCoordinators,
			GetStateHash: ledger.GetStateHash,
		},
		nextCommand:     generator.NextCommand,
		checkInvariants: generator.CheckInvariants,
	}
}

// newRegisterWorkload overwrites and deletes a few keys. It is much cheaper than the ledger.
func newRegisterWorkload(seed uint64) workload {
	random := rand.New(rand.NewPCG(seed, 2))
	return workload{
		machine: core.StateMachine{
			Initialize: func(kv.ReadWriter) {},
			SetMembers: func(kv.ReadWriter, []protocol.Node, protocol.Attribution) {},
			Apply: func(state kv.ReadWriter, command []byte) any {
				if len(command) == 1 {
					state.Delete(command)
				} else {
					state.Set(command[:1], command[1:])
				}
				return nil
			},
		},
		nextCommand: func(kv.Reader) []byte {
			return append([]byte{byte(random.IntN(16))}, make([]byte, 300*random.IntN(4))...)
		},
		checkInvariants: func(kv.Reader) error { return nil },
	}
}
