package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestStateHashShowsADifferenceOutsideTheTrail(t *testing.T) {
	first := ledgertest.NewLedger(7, false)
	second := &ledgertest.Ledger{ReadWriter: first.ReadWriter.(*kv.Memory).Clone()}
	require.Equal(t, ledger.GetStateHash(first), ledger.GetStateHash(second))
	ledgertest.MustExecute(first, ledgertest.StorageNode, ledger.AbortAttempts{{AttemptID: protocol.AttemptID{1}}})
	ledgertest.MustExecute(second, ledgertest.StorageNode, ledger.AbortAttempts{{AttemptID: protocol.AttemptID{2}}})
	require.Equal(t, ledger.GetTrailHead(first), ledger.GetTrailHead(second))
	require.NotEqual(t, ledger.GetStateHash(first), ledger.GetStateHash(second))
}

func TestStateHashShowsADifferenceFromBeforeItsVersion(t *testing.T) {
	computeHash := func(quotaBytes int64) uint64 {
		l := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion1, 7, false)
		ledgertest.MustExecute(
			l,
			ledgertest.Operator,
			ledger.SetLimits{Site: ledgertest.GetSiteName(0), QuotaBytes: quotaBytes},
		)
		require.Zero(t, ledger.GetStateHash(l))
		ledgertest.MustExecute(l, ledgertest.Coordinator, ledger.RaiseClusterVersion{
			Version: protocol.ClusterVersion2, Coordinators: []string{ledgertest.Coordinator.Name},
		})
		return ledger.GetStateHash(l)
	}
	require.NotEqual(t, computeHash(1), computeHash(2))
}

// oldValueChecker fails if a command overwrites an append-only key that it has not read.
type oldValueChecker struct {
	kv.ReadWriter
	t      *testing.T
	isRead map[string]bool
}

func (c oldValueChecker) Get(key []byte) []byte {
	c.isRead[string(key)] = true
	return c.ReadWriter.Get(key)
}

func (c oldValueChecker) Set(key, value []byte) {
	require.True(c.t, c.isRead[string(key)] || c.ReadWriter.Get(key) == nil, "key %q", key)
	c.ReadWriter.Set(key, value)
}

func TestStateHashSeesEveryReplacedValue(t *testing.T) {
	for seed := range uint64(5) {
		workload := ledgertest.NewWorkload(seed)
		store := kv.NewMemory()
		workload.Initialize(store)
		for range 300 {
			workload.Apply(oldValueChecker{store, t, map[string]bool{}}, workload.NextCommand(store))
		}
	}
}
