package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

func TestRenewalBeforeClusterVersion4KeepsTheRecordOfTheKey(t *testing.T) {
	l := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion3, 1, true)
	expected := ledger.GetCertificateKeyDigest(l, publisher.Name)
	require.False(t, expected.IsZero())
	ledgertest.MustExecute(l, ledgertest.Operator, newRenewal("unredeemed"))
	upgradeToClusterVersion4(l)

	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Equal(t, expected, ledger.GetCertificateKeyDigest(l, publisher.Name))
	})
}
