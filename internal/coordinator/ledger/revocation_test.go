package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

// newJoin returns the publisher's redemption of token, with the certificate key that keyName identifies.
func newJoin(token, keyName string) ledger.Join {
	return ledger.Join{
		Name:        publisher.Name,
		TokenDigest: ledgertest.MakeDigest(token),
		KeyDigest:   ledgertest.MakeDigest("key", keyName),
		SigningKey:  ledgertest.GetPublicKey(publisher.Name),
	}
}

func newRenewal(token string) ledger.Invite {
	return ledger.Invite{Peer: publisher, TokenDigest: ledgertest.MakeDigest(token), IsRenewal: true}
}

func revokePublisherKey(l *ledgertest.Ledger, token string) {
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.ReplaceKey(newRenewal(token)))
}

func TestNoInvitationMakesARevokedKeyValid(t *testing.T) {
	l := ledgertest.NewLedger(1, true)
	revokePublisherKey(l, "lost")
	requireNoChange(t, l, protocol.CodeForbidden, ledgertest.Operator, newRenewal("early"))

	revokePublisherKey(l, "replacement")
	requireNoChange(t, l, protocol.CodeForbidden, ledgertest.Anonymous, newJoin("replacement", publisher.Name))
	ledgertest.MustExecute(l, ledgertest.Anonymous, newJoin("replacement", "new"))

	ledgertest.MustExecute(l, ledgertest.Operator, newRenewal("renewal"))
	requireNoChange(t, l, protocol.CodeForbidden, ledgertest.Anonymous, newJoin("renewal", publisher.Name))
	ledgertest.MustExecute(l, ledgertest.Anonymous, newJoin("renewal", "new"))
}

func TestKeyThatWasRevokedBeforeTheUpgradeStaysRevoked(t *testing.T) {
	l := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion3, 1, true)
	revokePublisherKey(l, "lost")
	ledgertest.MustExecute(l, ledgertest.Operator, newRenewal("renewal"))
	ledgertest.MustExecute(l, ledgertest.Coordinator, ledger.RaiseClusterVersion{
		Version: protocol.ClusterVersion4, Coordinators: protocol.ListNames(ledger.GetDirectory(l).Coordinators),
	})
	requireNoChange(t, l, protocol.CodeForbidden, ledgertest.Anonymous, newJoin("renewal", publisher.Name))
}

func TestUploadThatPrecedesARevocationIsNotRegisteredAfterIt(t *testing.T) {
	l := newCalibratedLedger(7)
	l.IsSigned = true
	registered := l.NewRegisterCommand(newManifest("registered"))
	release := ledgertest.MustExecute(l, ledgertest.StorageNode, registered)
	delayed := l.NewRegisterCommand(newManifest("delayed"))
	revokePublisherKey(l, "replacement")
	requireNoChange(t, l, protocol.CodeForbidden, ledgertest.StorageNode, delayed)

	join := newJoin("replacement", "new")
	join.SigningKey = ledgertest.GetPublicKey("new")
	ledgertest.MustExecute(l, ledgertest.Anonymous, join)
	requireNoChange(t, l, protocol.CodeForbidden, ledgertest.StorageNode, delayed)
	require.Equal(t, release, requireNoChange(t, l, "", ledgertest.StorageNode, registered))
	delayed.Manifest = protocol.Sign(ledgertest.GetSigningKey("new"), delayed.Manifest.Statement)
	ledgertest.MustExecute(l, ledgertest.StorageNode, delayed)
}

func TestUnredeemedRenewalKeepsTheRecordOfTheKey(t *testing.T) {
	l := ledgertest.NewLedger(1, true)
	expected := ledger.GetCertificateKeyDigest(l, publisher.Name)
	for _, token := range []string{"first", "second"} {
		ledgertest.MustExecute(l, ledgertest.Operator, newRenewal(token))
		ledgertest.MustExecute(l, ledgertest.Operator, ledger.CancelInvitation(publisher.Name))
		require.Equal(t, expected, ledger.GetCertificateKeyDigest(l, publisher.Name))
	}
}
