package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

func upgradeToClusterVersion4(l *ledgertest.Ledger) {
	names := protocol.ListNames(ledger.GetDirectory(l).Coordinators)
	leader := protocol.Peer{Name: names[0], Role: protocol.RoleCoordinator}
	command := ledger.RaiseClusterVersion{Version: protocol.ClusterVersion4, Coordinators: names}
	ledgertest.MustExecute(l, leader, command)
}

func introduceGeneration(l *ledgertest.Ledger) {
	change := protocol.KeyChange{PreviousDigest: ledger.GetKeyHistory(l).ComputeDigest()}
	names := protocol.ListNames(ledger.GetDirectory(l).Coordinators)
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.ChangeKeys{Change: change, Coordinators: names})
}

func confirmKey(l *ledgertest.Ledger, member protocol.Peer, keyName string) {
	ledgertest.MustExecute(l, member, ledger.ConfirmGeneration{
		Generation: ledger.GetKeyHistory(l).GetNewestGeneration(), KeyDigest: ledgertest.MakeDigest(keyName),
	})
}

func TestStorageKeyFromBeforeClusterVersion4MustBeProvenAgain(t *testing.T) {
	l := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion3, 1, true)
	introduceGeneration(l)
	confirmKey(l, ledgertest.StorageNode, "foreign")
	upgradeToClusterVersion4(l)
	require.Zero(t, ledger.GetCertificateKeyDigest(l, ledgertest.StorageNode.Name))
	confirmKey(l, ledgertest.StorageNode, "proven")
	require.Equal(t, ledgertest.MakeDigest("proven"), ledger.GetCertificateKeyDigest(l, ledgertest.StorageNode.Name))
}

func TestConfirmationAssignsNoKeyToAnInvitedMember(t *testing.T) {
	l := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion3, 1, true)
	ledgertest.MustExecute(l, ledgertest.Operator, newRenewal("unredeemed"))
	upgradeToClusterVersion4(l)
	introduceGeneration(l)
	confirmKey(l, publisher, "foreign")
	require.Zero(t, ledger.GetCertificateKeyDigest(l, publisher.Name))
}

func TestKeyStatusNamesMembersThatNeedAnInvitation(t *testing.T) {
	l := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion3, 2, true)
	listNames := func() (names []string) {
		for _, member := range ledger.GetKeyStatus(l).Members {
			if member.NeedsInvitation {
				names = append(names, member.Name)
			}
		}
		return names
	}
	ledgertest.MustExecute(l, ledgertest.Operator, newRenewal("unredeemed"))
	upgradeToClusterVersion4(l)
	require.Equal(t, []string{publisher.Name}, listNames())
	ledgertest.MustExecute(l, ledgertest.Anonymous, newJoin("unredeemed", publisher.Name))
	require.Empty(t, listNames())
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.ReplaceKey(newRenewal("replacement")))
	require.Equal(t, []string{publisher.Name}, listNames())
}
