package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

func applyGuarded[Value any](
	t *testing.T, l *ledgertest.Ledger, actor protocol.Peer, guard ledger.Guard, command ledger.Command[Value],
) error {
	encoded, err := ledger.AttachGuard(l, guard, ledger.EncodeCommand(actor, l.TimeMs, command))
	require.NoError(t, err)
	return ledger.Apply(l, encoded).Err
}

func TestRestoreEndsTheOrderRevision(t *testing.T) {
	l := ledgertest.NewLedger(1, true)
	command := ledger.SetLimits{Site: publisher.Name, QuotaBytes: 1}
	guard := ledger.Guard{Order: &protocol.RequestOrder{RequestID: "1"}}
	guard.Order.Revision = protocol.ConvertError(applyGuarded(t, l, ledgertest.Operator, guard, command)).OrderRevision
	// The ledger stands for a backup that lacks the request and its successors.
	beginPool(l)
	guard.KeyDigest = newOperatorJoin().KeyDigest
	ledgertest.MustExecute(l, ledgertest.Anonymous, newOperatorJoin())
	refusal := protocol.ConvertError(applyGuarded(t, l, ledgertest.Operator, guard, command))
	require.Equal(t, protocol.CodeOutdatedRequest, refusal.Code)
	guard.Order.Revision = refusal.OrderRevision
	require.NoError(t, applyGuarded(t, l, ledgertest.Operator, guard, command))
}

func TestCommandThatFollowsItsKeysRevocationInTheLogIsRefused(t *testing.T) {
	l := ledgertest.NewLedger(0, true)
	l.JoinSite(publisher.Name)
	guard := ledger.Guard{KeyDigest: ledger.GetCertificateKeyDigest(l, publisher.Name)}
	newCharge := func(kind protocol.ArtifactKind) ledger.ChargeArtifact {
		return ledger.ChargeArtifact(ledgertest.NewCharge(publisher.Name, ledgertest.TableName, kind))
	}
	require.NoError(t, applyGuarded(t, l, publisher, guard, newCharge(protocol.ArtifactGenerator)))
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.ReplaceKey{Peer: publisher})
	err := applyGuarded(t, l, publisher, guard, newCharge(protocol.ArtifactReference))
	require.ErrorContains(t, err, "is revoked")
}

func TestTicketOutlastsOnlyLowerNumbersOfItsIssuer(t *testing.T) {
	l := ledgertest.NewLedger(1, true)
	requestCount := int64(0)
	sendRequest := func(revision string) *protocol.Error {
		requestCount++
		guard := ledger.Guard{Order: &protocol.RequestOrder{RequestID: fmt.Sprint(requestCount), Revision: revision}}
		command := ledger.SetLimits{Site: publisher.Name, QuotaBytes: requestCount}
		if err := applyGuarded(t, l, ledgertest.Operator, guard, command); err != nil {
			return protocol.ConvertError(err)
		}
		return nil
	}
	issueTicket := func(issuer string, number uint64) string {
		return ledger.Ticket{Revision: sendRequest("").OrderRevision, Issuer: issuer, Number: number}.String()
	}
	first, second, third, fourth := issueTicket("a", 1), issueTicket("a", 2), issueTicket("a", 3), issueTicket("a", 9)
	otherIssuer := issueTicket("b", 9)
	require.Nil(t, sendRequest(first))
	require.Nil(t, sendRequest(third))
	for _, outdated := range []string{first, second, third, otherIssuer} {
		require.Equal(t, protocol.CodeOutdatedRequest, sendRequest(outdated).Code, outdated)
	}
	require.Nil(t, sendRequest(issueTicket("b", 1)))
	require.Nil(t, sendRequest(issueTicket("a", 4)))
	require.Equal(t, protocol.CodeOutdatedRequest, sendRequest(fourth).Code)
}
