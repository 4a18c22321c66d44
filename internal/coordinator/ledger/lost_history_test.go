package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

var lostSite = protocol.Peer{Name: "lost", Role: protocol.RoleSite}

// newRestoredLedger returns a new pool, which the operator has joined.
func newRestoredLedger(version protocol.ClusterVersion) *ledgertest.Ledger {
	l := ledgertest.NewLedgerAtVersion(version, 7, false)
	l.CalibrateTable()
	beginPool(l)
	ledgertest.MustExecute(l, ledgertest.Anonymous, newOperatorJoin())
	return l
}

func inviteLostSite(l *ledgertest.Ledger) ledger.Join {
	token := ledgertest.MakeDigest("token")
	invite := ledger.Invite{Peer: lostSite, TokenDigest: token, Cap: ledgertest.SiteCap}
	ledgertest.MustExecute(l, ledgertest.Operator, invite)
	return ledger.Join{
		Name: lostSite.Name, TokenDigest: token, KeyDigest: ledgertest.MakeDigest("key"),
		SigningKey: ledgertest.GetPublicKey(lostSite.Name),
	}
}

func TestRecallAfterANewPoolBlocksAGeneratorWhoseChargeIsLost(t *testing.T) {
	for _, site := range []protocol.Peer{publisher, lostSite} {
		l := newRestoredLedger(protocol.ClusterVersion6)
		charge := ledgertest.NewCharge("lost", ledgertest.TableName, protocol.ArtifactGenerator)
		recall := ledger.Recall{RequestID: "recall", Site: site.Name, GeneratorID: charge.ArtifactID, Reason: "test"}
		if site == lostSite {
			requireNoChange(t, l, protocol.CodeNotFound, ledgertest.Operator, recall)
		}
		join := inviteLostSite(l)
		if site == publisher {
			join.Name, join.SigningKey = site.Name, ledgertest.GetPublicKey(site.Name)
			ledgertest.MustExecute(l, ledgertest.Operator, ledger.ReplaceKey{Peer: site, TokenDigest: join.TokenDigest})
		}
		ledgertest.MustExecute(l, ledgertest.Operator, recall)
		ledgertest.MustExecute(l, ledgertest.Anonymous, join)
		ledgertest.MustExecute(l, site, ledger.ChargeArtifact(charge))
		ledgertest.MustExecute(l, site, ledger.ConfirmCharges{RestoreID: testLineage})
		ledgertest.MustExecute(l, ledgertest.Operator, ledger.SetSuspension{Name: site.Name, Reason: "lift"})

		manifest := ledgertest.NewManifest(site.Name, ledgertest.TableName, "after")
		manifest.GeneratorID = charge.ArtifactID
		release := ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(manifest))
		require.Contains(t, release.Reason, "the operator recalled generator "+charge.ArtifactID.String())

		// The site has sent every charge, so an unknown ID is mistyped.
		recall.RequestID, recall.GeneratorID = "mistyped", ledgertest.MakeDigest("mistyped")
		requireNoChange(t, l, protocol.CodeNotFound, ledgertest.Operator, recall)
	}
}

func TestLostSiteResendsAChargeOfATableThatItHasLeft(t *testing.T) {
	l := newRestoredLedger(protocol.ClusterVersion6)
	setMembership(l, ledger.SetTableMembership{Members: listSiteNames(0, 7)})
	ledgertest.MustExecute(l, ledgertest.Anonymous, inviteLostSite(l))
	require.Contains(t, ledger.ListUnconfirmedSites(l), lostSite.Name)
	charge := ledger.ChargeArtifact(ledgertest.NewCharge("lost", ledgertest.TableName, protocol.ArtifactGenerator))
	ledgertest.MustExecute(l, lostSite, charge)

	ledgertest.MustExecute(l, lostSite, ledger.ConfirmCharges{RestoreID: testLineage})
	charge.ArtifactID = ledgertest.MakeDigest("later")
	requireNoChange(t, l, protocol.CodeForbidden, lostSite, charge)
}

func TestClusterVersion5KeepsItsRulesForLostCharges(t *testing.T) {
	l := newRestoredLedger(protocol.ClusterVersion5)
	requireNoChange(t, l, protocol.CodeNotFound, ledgertest.Operator, ledger.Recall{
		RequestID: "recall", Site: publisher.Name, GeneratorID: ledgertest.MakeDigest("lost"), Reason: "test",
	})
	ledgertest.MustExecute(l, ledgertest.Anonymous, inviteLostSite(l))
	require.NotContains(t, ledger.ListUnconfirmedSites(l), lostSite.Name)
}
