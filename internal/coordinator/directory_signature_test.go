package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

func TestLeaderSignsTheDirectory(t *testing.T) {
	e := startExchange(t, 1, 7)
	identity := e.OperatorClient.Identity
	require.NoError(t, identity.VerifyDirectory(e.GetDirectory()))
	require.NoError(t, e.OperatorClient.RotateKeys(t.Context()))
	require.NoError(t, identity.VerifyDirectory(e.GetDirectory()))
	require.NoError(t, e.OperatorClient.RetireKeys(t.Context(), true))
	require.NoError(t, identity.VerifyDirectory(e.GetDirectory()))
}

// A node verifies the directory that it decoded, so decoding must lose nothing, such as an empty list.
func TestDirectoryKeepsItsDigestWhenDecoded(t *testing.T) {
	for seed := range uint64(3) {
		workload, store := ledgertest.NewSignedWorkload(seed, 12), kv.NewMemory()
		workload.Initialize(store)
		for range 200 {
			workload.Apply(store, workload.NextCommand(store))
			var decoded protocol.Directory
			directory := ledger.GetDirectory(store)
			require.NoError(t, codec.Unmarshal(codec.Marshal(directory), &decoded))
			require.Equal(t, directory.ComputeDigest(), decoded.ComputeDigest())
		}
	}
}
