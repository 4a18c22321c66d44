package ledger_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/test/slowtest"
)

type writeCounter struct {
	kv.ReadWriter
	writeCount int
}

func (w *writeCounter) Set(key, value []byte) {
	w.writeCount++
	w.ReadWriter.Set(key, value)
}

func (w *writeCounter) Delete(key []byte) {
	w.writeCount++
	w.ReadWriter.Delete(key)
}

func applyAtomically(t testing.TB, store kv.ReadWriter, command []byte) *ledger.Result {
	counter := &writeCounter{ReadWriter: store}
	result := ledger.ApplyUnsigned(counter, command)
	require.False(t, result.Err != nil && counter.writeCount > 0, "a refused command wrote: %v", result.Err)
	return result
}

func TestWorkloadsKeepTheInvariantsDeterministically(t *testing.T) {
	slowtest.SkipIfShort(t)
	outcomes := map[any]bool{}
	for seed := range uint64(40) {
		workload := ledgertest.NewWorkload(seed)
		store := kv.NewMemory()
		workload.Initialize(store)
		replica := store.Clone()
		for step := 1; step <= 300; step++ {
			command := workload.NextCommand(store)
			result := applyAtomically(t, store, command)
			ledger.ApplyUnsigned(replica, command)
			outcomes[protocol.GetCode(result.Err)] = true
			for _, release := range result.Decided {
				outcomes[release.State] = true
			}
			if step%30 == 0 {
				require.NoError(t, workload.CheckInvariants(store), "seed %d", seed)
			}
		}
		require.Equal(t, dumpStore(store), dumpStore(replica))
	}
	for _, expected := range []any{
		protocol.StateAccepted, protocol.StateRejected, protocol.StateCalibrated,
		protocol.CodeOverBudget, protocol.CodeConflict, protocol.CodeUncharged, protocol.CodeForbidden,
	} {
		require.Contains(t, outcomes, expected)
	}
}

func TestInvariantsDetectARollbackAndAnUnscreenedBatch(t *testing.T) {
	workload := ledgertest.NewWorkload(1)
	store := kv.NewMemory()
	workload.Initialize(store)
	rolledBack := store.Clone()
	for range 100 {
		workload.Apply(store, workload.NextCommand(store))
		workload.Apply(rolledBack, workload.NextCommand(rolledBack))
	}
	require.NoError(t, workload.CheckInvariants(store))
	poollog.AppendEntry(store, &protocol.Entry{Kind: protocol.EntryBatch, FileDigest: ledgertest.MakeDigest()})
	require.ErrorContains(t, workload.CheckInvariants(store), "P6")
	require.ErrorContains(t, workload.CheckInvariants(rolledBack), "P4")
	require.ErrorContains(t, workload.CheckInvariants(rolledBack), "P5")
}

// FuzzApply skips signature checks, so that mutations reach the code behind them.
func FuzzApply(f *testing.F) {
	workload := ledgertest.NewWorkload(1)
	initial := kv.NewMemory()
	workload.Initialize(initial)
	for len(ledger.ListPanels(initial)) < 3 {
		workload.Apply(initial, workload.NextCommand(initial))
	}
	token := ledgertest.MakeDigest("token")
	invite := ledger.EncodeCommand(
		ledgertest.Operator,
		1,
		ledger.Invite{Peer: ledgertest.GetSitePeer("new"), TokenDigest: token, Cap: ledgertest.SiteCap},
	)
	f.Add(
		invite,
		ledger.EncodeCommand(
			ledgertest.Anonymous,
			1,
			ledger.Join{Name: "new", TokenDigest: token, KeyDigest: token, SigningKey: token[:]},
		),
	)
	table := ledger.AddTable{Name: "new", ReferenceChecks: ledger.GetDirectory(initial).Tables[0].ReferenceChecks}
	f.Add(
		ledger.EncodeCommand(ledgertest.Operator, 1, table),
		ledger.EncodeCommand(ledgertest.Operator, 1, ledger.SetColluderCount{ColluderCount: 2}),
	)
	for range 60 {
		f.Add(workload.NextCommand(initial), workload.NextCommand(initial))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		store := initial.Clone()
		for _, command := range [][]byte{first, second} {
			if ledger.HasKnownEnvelope(command) {
				applyAtomically(t, store, bytes.Clone(command))
				before := dumpStore(store)
				applyAtomically(t, store, bytes.Clone(command))
				require.Equal(t, before, dumpStore(store), "the command is not idempotent")
			}
		}
		for _, site := range ledger.GetStatus(store).Sites {
			require.False(t, site.Spent.Exceeds(site.Cap))
		}
	})
}
