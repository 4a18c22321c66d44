package ledger_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

func TestInvitationIsRedeemedOnce(t *testing.T) {
	l := ledgertest.NewLedger(0, true)
	token := ledgertest.MakeDigest("token")
	invite := ledger.Invite{Peer: publisher, TokenDigest: token, Cap: ledgertest.SiteCap}
	join := ledger.Join{
		Name:        publisher.Name,
		TokenDigest: token,
		KeyDigest:   ledgertest.MakeDigest("key"),
		SigningKey:  ledgertest.GetPublicKey(publisher.Name),
	}
	otherToken := join
	otherKey := join
	otherSigningKey := join
	otherToken.TokenDigest, otherKey.KeyDigest, otherSigningKey.SigningKey = join.KeyDigest, token, ledgertest.GetPublicKey(
		"other",
	)

	requireNoChange(t, l, protocol.CodeForbidden, ledgertest.Anonymous, join)
	ledgertest.MustExecute(l, ledgertest.Operator, invite)
	requireNoChange(t, l, protocol.CodeForbidden, ledgertest.Anonymous, otherToken)
	l.TimeMs += ledger.InvitationLifetime.Milliseconds() + 1
	requireNoChange(t, l, protocol.CodeForbidden, ledgertest.Anonymous, join)
	l.TimeMs--
	require.Equal(t, publisher, ledgertest.MustExecute(l, ledgertest.Anonymous, join))
	requireNoChange(t, l, "", ledgertest.Anonymous, join)
	requireNoChange(t, l, "", ledgertest.Operator, invite)
	requireNoChange(t, l, protocol.CodeForbidden, ledgertest.Anonymous, otherKey)
	requireNoChange(t, l, protocol.CodeForbidden, ledgertest.Anonymous, otherSigningKey)

	invite.TokenDigest = otherToken.TokenDigest
	requireNoChange(t, l, protocol.CodeConflict, ledgertest.Operator, invite)
	invite.Peer = protocol.Peer{Name: "node", Role: protocol.RoleCoordinator}
	requireNoChange(t, l, protocol.CodeInvalid, ledgertest.Operator, invite)
}

func TestBudgetIsExactAndChargedOnce(t *testing.T) {
	l := ledgertest.NewLedger(0, true)
	l.JoinSite(publisher.Name)
	ledgertest.MustExecute(
		l,
		ledgertest.Operator,
		ledger.SetLimits{Site: publisher.Name, Cap: budget.Cap{Budget: budget.Budget{MicroEpsilon: 300_000}}},
	)
	newCharge := func(index int, microEpsilon, picoDelta int64) ledger.ChargeArtifact {
		cost := budget.Budget{MicroEpsilon: microEpsilon, PicoDelta: picoDelta}
		return ledger.ChargeArtifact{
			ArtifactID: ledgertest.MakeDigest(index),
			Kind:       protocol.ArtifactGenerator,
			Table:      ledgertest.TableName,
			Cost:       cost,
		}
	}
	requireNoChange(t, l, protocol.CodeOverBudget, publisher, newCharge(0, 1, ledgertest.SiteCap.PicoDelta+1))
	for index := range 3 {
		balance := ledgertest.MustExecute(l, publisher, newCharge(index, 100_000, 1))
		require.Equal(t, balance, requireNoChange(t, l, "", publisher, newCharge(index, 100_000, 1)))
	}
	requireNoChange(t, l, protocol.CodeOverBudget, publisher, newCharge(3, 1, 1))
	requireNoChange(t, l, protocol.CodeConflict, publisher, newCharge(0, 1, 1))
	for _, microEpsilon := range []int64{0, -100_000, math.MaxInt64} {
		requireNoChange(t, l, protocol.CodeInvalid, publisher, newCharge(3, microEpsilon, 1))
	}
	requireNoChange(
		t,
		l,
		protocol.CodeInvalid,
		ledgertest.Operator,
		ledger.SetLimits{Site: publisher.Name, Cap: budget.Cap{Budget: budget.Budget{MicroEpsilon: 299_999}}},
	)
	requireNoChange(
		t,
		l,
		protocol.CodeForbidden,
		publisher,
		ledger.SetLimits{Site: publisher.Name, Cap: budget.Cap{Budget: ledgertest.SiteCap}},
	)
}

func TestRenyiCapConvertsEarlierChargesAndHidesNoExcess(t *testing.T) {
	l := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion4, 0, true)
	l.JoinSite(publisher.Name)
	newCharge := func(index int, tag string) ledger.ChargeArtifact {
		id := ledgertest.MakeDigest(index)
		copy(id[protocol.ConcentratedTagOffset:], tag)
		return ledger.ChargeArtifact{
			ArtifactID: id, Kind: protocol.ArtifactGenerator, Table: ledgertest.TableName, Cost: budget.DefaultCost,
		}
	}
	newLimits := func(limit budget.Cap) ledger.SetLimits { return ledger.SetLimits{Site: publisher.Name, Cap: limit} }
	renyi, sum := budget.Cap{Accounting: budget.AccountingRenyi}, budget.Cap{Accounting: budget.AccountingSum}
	for index := range 9 {
		ledgertest.MustExecute(l, publisher, newCharge(index, ""))
	}
	balance := ledgertest.MustExecute(l, publisher, newCharge(9, protocol.ConcentratedTag))
	require.Equal(t, budget.Total{Budget: budget.Budget{MicroEpsilon: 10e6, PicoDelta: 10_000}}, balance.Spent)
	_, err := ledgertest.Execute(l, ledgertest.Operator, newLimits(renyi))
	require.ErrorContains(t, err, "cluster version 5")

	ledgertest.MustExecute(l, ledgertest.Coordinator, ledger.RaiseClusterVersion{
		Version: protocol.ClusterVersion5, Coordinators: []string{ledgertest.Coordinator.Name},
	})
	_, err = ledgertest.Execute(l, publisher, newCharge(10, protocol.ConcentratedTag))
	require.ErrorContains(t, err, "--accounting renyi', the same cap allows 44 more fits")
	requireNoChange(t, l, protocol.CodeInvalid, ledgertest.Operator, newLimits(budget.Cap{Accounting: "exact"}))
	ledgertest.MustExecute(l, ledgertest.Operator, newLimits(renyi))
	// The exchange's rule does not loosen the site's own.
	capped := ledger.ChargeArtifactWithinCap{
		Charge: protocol.Charge(
			newCharge(10, protocol.ConcentratedTag),
		),
		LocalCap: budget.Cap{Budget: ledgertest.SiteCap},
	}
	requireNoChange(t, l, protocol.CodeOverBudget, publisher, capped)
	capped.LocalCap = renyi
	requireNoChange(t, l, protocol.CodeInvalid, publisher, capped)
	for index := range 44 {
		ledgertest.MustExecute(l, publisher, newCharge(10+index, protocol.ConcentratedTag))
	}
	requireNoChange(t, l, protocol.CodeOverBudget, publisher, newCharge(55, protocol.ConcentratedTag))
	requireNoChange(t, l, protocol.CodeInvalid, ledgertest.Operator, newLimits(sum))
	lower := budget.Cap{Budget: budget.Budget{PicoDelta: 1000}}
	requireNoChange(t, l, protocol.CodeInvalid, ledgertest.Operator, newLimits(lower))
}

func TestSuspensionRejectsPendingReleasesAndKeepsTheColluderCount(t *testing.T) {
	l := newCalibratedLedger(11)
	pending := registerRelease(l, "pending")
	suspension := ledger.SetSuspension{Name: publisher.Name, IsSuspended: true}
	requireNoChange(t, l, protocol.CodeInvalid, ledgertest.Operator, suspension)
	suspension.Reason = "collusion"
	ledgertest.MustExecute(l, ledgertest.Operator, suspension)
	requireNoChange(t, l, "", ledgertest.Operator, suspension)
	require.Equal(t, protocol.StateRejected, ledger.GetRelease(l, pending.Sequence).State)
	requireRefusedManifest(t, l, protocol.CodeForbidden, newManifest("later"))

	other := ledgertest.MustExecute(
		l,
		ledgertest.StorageNode,
		l.NewRegisterCommand(ledgertest.NewManifest("site-001", ledgertest.TableName, "batch")),
	)
	state, _ := ledger.GetPanel(l, other.Sequence)
	require.NotContains(t, state.Policy.Validators, publisher.Name)
	require.Equal(t, 2, state.Policy.ColluderCount)

	requireNoChange(t, l, protocol.CodeInvalid, ledgertest.Operator, ledger.SetColluderCount{ColluderCount: 0})
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.SetColluderCount{ColluderCount: 1})
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.SetSuspension{Name: publisher.Name, Reason: "cleared"})
	require.Equal(t, 2, ledger.GetDirectory(l).ColluderCount)
	for _, suspension.Name = range []string{ledgertest.Operator.Name, ledgertest.StorageNode.Name} {
		requireNoChange(t, l, protocol.CodeInvalid, ledgertest.Operator, suspension)
	}
}

func TestRecallAppendsOnceAndBlocksTheGenerator(t *testing.T) {
	l := newCalibratedLedger(7)
	accepted := registerRelease(l, "accepted")
	pending := registerRelease(l, "pending")
	l.DecideRelease(accepted.Sequence, passing)
	requireNoChange(
		t,
		l,
		protocol.CodeNotFound,
		ledgertest.Operator,
		ledger.Recall{RequestID: "1", Site: publisher.Name, ReleaseID: "unknown", Reason: "backdoor"},
	)
	recall := ledger.Recall{RequestID: "1", Site: publisher.Name, GeneratorID: accepted.GeneratorID, Reason: "backdoor"}
	entry := ledgertest.MustExecute(l, ledgertest.Operator, recall)
	require.Equal(t, entry, requireNoChange(t, l, "", ledgertest.Operator, recall))

	batchEntry, err := poollog.GetEntry(l, 0)
	require.NoError(t, err)
	require.True(t, batchEntry.IsRecalledBy(&entry))
	require.Equal(t, protocol.StateAccepted, ledger.GetRelease(l, accepted.Sequence).State)
	require.Equal(t, protocol.StateRejected, ledger.GetRelease(l, pending.Sequence).State)
	require.Contains(t, registerRelease(l, "later").Reason, "backdoor")
}

func TestCoordinatorChangeIsAttributedFromClusterVersion4(t *testing.T) {
	recordChange := func(version protocol.ClusterVersion, attribution protocol.Attribution) protocol.Attribution {
		l := ledgertest.NewLedgerAtVersion(version, 1, false)
		l.TimeMs = 1000
		l.JoinSite("last")
		ledger.SetCoordinators(l, []protocol.Node{{Name: "added", Address: "added.invalid:1"}}, attribution)
		event := ledger.ListEvents(l, ledger.GetTrailHead(l).EventCount-1, 1)[0]
		return protocol.Attribution{Operator: event.Actor, TimeMs: event.TimeMs}
	}
	attribution := protocol.Attribution{Operator: "deputy", TimeMs: 9000}
	require.Equal(t, attribution, recordChange(protocol.ClusterVersion4, attribution))

	unattributed := recordChange(protocol.ClusterVersion3, protocol.Attribution{})
	require.GreaterOrEqual(t, unattributed.TimeMs, int64(1000))
	require.Equal(t, unattributed, recordChange(protocol.ClusterVersion3, attribution))
	require.Equal(t, unattributed, recordChange(protocol.ClusterVersion4, protocol.Attribution{}))
}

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
