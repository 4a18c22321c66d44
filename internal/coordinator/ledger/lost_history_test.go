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

func raiseToVersion6(l *ledgertest.Ledger) {
	ledgertest.MustExecute(l, ledgertest.Coordinator, ledger.RaiseClusterVersion{
		Version: protocol.ClusterVersion6, Coordinators: []string{ledgertest.Coordinator.Name},
	})
}

func TestRecallOfALostGeneratorWaitsForClusterVersion6(t *testing.T) {
	l := newRestoredLedger(protocol.ClusterVersion5)
	recall := ledger.Recall{
		RequestID: "recall", Site: publisher.Name, GeneratorID: ledgertest.MakeDigest("lost"), Reason: "test",
	}
	requireNoChange(t, l, protocol.CodeNotReady, ledgertest.Operator, recall)
	raiseToVersion6(l)
	ledgertest.MustExecute(l, ledgertest.Operator, recall)
}

func TestSiteThatJoinedAtClusterVersion5ResendsItsChargesAfterTheRaise(t *testing.T) {
	l := newRestoredLedger(protocol.ClusterVersion5)
	setMembership(l, ledger.SetTableMembership{Members: listSiteNames(0, 7)})
	join := inviteLostSite(l)
	ledgertest.MustExecute(l, ledgertest.Anonymous, join)
	require.NotContains(t, ledger.ListUnconfirmedSites(l), lostSite.Name)
	join.Name, join.SigningKey = publisher.Name, ledgertest.GetPublicKey(publisher.Name)
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.ReplaceKey{Peer: publisher, TokenDigest: join.TokenDigest})
	ledgertest.MustExecute(l, ledgertest.Anonymous, join)
	ledgertest.MustExecute(l, publisher, ledger.ConfirmCharges{RestoreID: testLineage})

	raiseToVersion6(l)
	require.NotContains(t, ledger.ListUnconfirmedSites(l), publisher.Name)
	charge := ledgertest.NewCharge("lost", ledgertest.TableName, protocol.ArtifactGenerator)
	ledgertest.MustExecute(l, lostSite, ledger.ChargeArtifact(charge))
}

func newKeyChange(l *ledgertest.Ledger) protocol.KeyChange {
	history := ledger.GetKeyHistory(l)
	return protocol.KeyChange{Index: len(history), PreviousDigest: history.ComputeDigest()}
}

// restoreWithLeavingNode begins a pool that ledgertest.StorageNode leaves.
func restoreWithLeavingNode(l *ledgertest.Ledger) {
	added := []protocol.Node{{Name: "added", Address: "added:1"}}
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.ChangeStorageNodes{Add: added})
	command := newPoolRestore()
	command.RemovedStorageNodes = []string{ledgertest.StorageNode.Name}
	ledgertest.MustExecute(l, ledgertest.Coordinator, command)
	ledgertest.MustExecute(l, ledgertest.Anonymous, newOperatorJoin())
}

func recoverKeyChange(l *ledgertest.Ledger) {
	ledgertest.MustExecute(l, ledgertest.Coordinator, ledger.RecoverKeyChange(newKeyChange(l)))
}

func forceKeyChange(l *ledgertest.Ledger) {
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.ChangeKeys{
		Change: newKeyChange(l), Coordinators: []string{ledgertest.Coordinator.Name}, IsForced: true,
	})
}

func TestGenerationLimitLastsUntilTheOperatorRotates(t *testing.T) {
	steps := []struct {
		run        func(*ledgertest.Ledger)
		generation int
		isRefused  bool
	}{
		{restoreWithLeavingNode, 2, true}, // Only the coordinator's profile has generation 2.
		{recoverKeyChange, 2, true},
		{forceKeyChange, 2, true},
		{forceKeyChange, 3, false},
		{forceKeyChange, 3, false},
	}
	for raiseIndex := range len(steps) + 1 {
		l := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion5, 7, false)
		l.CalibrateTable()
		for index, step := range steps {
			if index == raiseIndex {
				raiseToVersion6(l)
			}
			step.run(l)
			err := ledger.CheckGenerationLimit(l, ledgertest.StorageNode.Name, step.generation)
			require.Equal(t, step.isRefused, err != nil, "step %d, raise before step %d: %v", index, raiseIndex, err)
		}
	}
}

func TestRaiseAfterARestoreReadsNoSealedEvent(t *testing.T) {
	l := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion5, 7, false)
	l.CalibrateTable()
	forceKeyChange(l)
	restoreWithLeavingNode(l)
	ledgertest.MustExecute(l, ledgertest.Coordinator, *ledgertest.Tiles{}.PlanSeal(l, protocol.TileEvents, 1000))
	raiseToVersion6(l)
	require.NoError(t, ledger.CheckGenerationLimit(l, ledgertest.StorageNode.Name, 2))
}
