package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

const testLineage = 1_900_000_000_000

func newPoolRestore() ledger.Restore {
	return ledger.Restore{Source: "a backup", NewPool: &ledger.NewPool{
		ID: "new-pool", Key: "new-pool+key", Lineage: testLineage, Reason: "the disks are lost",
		Operator: ledgertest.Operator.Name, TokenDigest: ledgertest.MakeDigest("restore token"),
	}}
}

func beginPool(l *ledgertest.Ledger) {
	ledgertest.MustExecute(l, ledgertest.Coordinator, newPoolRestore())
}

func newOperatorJoin() ledger.Join {
	return ledger.Join{
		Name: ledgertest.Operator.Name, TokenDigest: newPoolRestore().NewPool.TokenDigest,
		KeyDigest: ledgertest.MakeDigest("new operator key"),
	}
}

// inviteMember returns the join of the invitation, with a key that depends on keyName.
func inviteMember(l *ledgertest.Ledger, peer protocol.Peer, keyName string) ledger.Join {
	token := ledgertest.MakeDigest("token", keyName)
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.Invite{Peer: peer, TokenDigest: token})
	return ledger.Join{Name: peer.Name, TokenDigest: token, KeyDigest: ledgertest.MakeDigest(keyName)}
}

func TestRestoreOfACompleteLogChangesNoMemberOrRelease(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	l.CalibrateTable()
	sequence, before := registerSiteRelease(l, 6, "pending"), ledger.GetDirectory(l)
	ledgertest.MustExecute(l, ledgertest.Coordinator, ledger.Restore{Source: "a disk"})

	after := ledger.GetDirectory(l)
	require.Greater(t, after.Revision, before.Revision)
	before.Revision = after.Revision
	require.Equal(t, before, after)
	require.Empty(t, ledger.ListUnconfirmedSites(l))
	require.Equal(t, protocol.StateAccepted, l.DecideRelease(sequence, ledgertest.NewStatistics(2, true)))
}

func TestNewPoolAdmitsOnlyTheKeysOfLaterInvitations(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	var joins []ledger.Join
	for _, role := range []protocol.Role{protocol.RoleReader, protocol.RoleCache, protocol.RoleAuditor, protocol.RoleOperator} {
		joins = append(joins, inviteMember(l, protocol.Peer{Name: "a-" + string(role), Role: role}, string(role)))
		ledgertest.MustExecute(l, ledgertest.Anonymous, joins[len(joins)-1])
	}
	joins = append(joins, inviteMember(l, protocol.Peer{Name: "invited", Role: protocol.RoleOperator}, "open"))
	beginPool(l)

	for _, member := range ledger.GetDirectory(l).Members {
		keyDigests := []digest.Digest{ledgertest.MakeDigest("key", member.Name), ledgertest.MakeDigest(member.Role)}
		for _, keyDigest := range keyDigests {
			isNode := slices.Contains(protocol.NodeRoles, member.Role)
			require.Equal(t, isNode, member.CheckKey(keyDigest) == nil, member.Name)
		}
	}
	for _, join := range joins {
		requireNoChange(t, l, protocol.CodeForbidden, ledgertest.Anonymous, join)
	}
	ledgertest.MustExecute(l, ledgertest.Anonymous, newOperatorJoin())
	require.NoError(t, ledger.GetMember(l, ledgertest.Operator.Name).CheckKey(newOperatorJoin().KeyDigest))

	// This member may have joined in the lost history, with a key that was revoked there.
	lostJoin := inviteMember(l, protocol.Peer{Name: "lost", Role: protocol.RoleReader}, "new key")
	ledgertest.MustExecute(l, ledgertest.Anonymous, lostJoin)
	require.NoError(t, ledger.GetMember(l, "lost").CheckKey(lostJoin.KeyDigest))
	require.Error(t, ledger.GetMember(l, "lost").CheckKey(ledgertest.MakeDigest("stolen key")))
}

func TestNewPoolRejectsUndecidedReleasesAndRequiresCharges(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	l.CalibrateTable()
	sequence, version := registerSiteRelease(l, 6, "pending"), poollog.GetVersion(l)
	beginPool(l)

	require.Equal(t, protocol.StateRejected, ledger.GetRelease(l, sequence).State)
	require.Equal(t, listSiteNames(0, 7), ledger.ListUnconfirmedSites(l))
	require.Equal(t, "new-pool+key", ledger.GetNewPoolKey(l, poollog.GetNewPoolID(l)))
	directory := ledger.GetDirectory(l)
	require.Greater(t, directory.Revision, uint64(testLineage))
	require.Equal(t, version, directory.PoolOrigin.Start.Version)
}

func TestNewPoolReinstatesOnlyItsOperator(t *testing.T) {
	l := ledgertest.NewLedger(1, false)
	deputy := protocol.Peer{Name: "deputy", Role: protocol.RoleOperator}
	ledgertest.MustExecute(l, ledgertest.Anonymous, inviteMember(l, deputy, "deputy"))
	for _, name := range []string{ledgertest.Operator.Name, publisher.Name} {
		ledgertest.MustExecute(l, deputy, ledger.SetSuspension{Name: name, IsSuspended: true, Reason: "test"})
	}
	wrongOperator := newPoolRestore()
	wrongOperator.NewPool.Operator = publisher.Name
	requireNoChange(t, l, protocol.CodeNotFound, ledgertest.Coordinator, wrongOperator)
	requireNoChange(t, l, protocol.CodeForbidden, deputy, newPoolRestore())

	beginPool(l)
	ledgertest.MustExecute(l, ledgertest.Anonymous, newOperatorJoin())
	require.True(t, ledger.GetMember(l, publisher.Name).IsSuspended)
}

func TestOpenPhaseEndsOnlyWithResumeOrANewPool(t *testing.T) {
	resume := func(l *ledgertest.Ledger) { ledgertest.MustExecute(l, ledgertest.Operator, ledger.Resume{}) }
	for _, finish := range []func(*ledgertest.Ledger){resume, beginPool} {
		l := ledgertest.NewLedger(7, false)
		l.CalibrateTable()
		// The newest layout has the vacant slot of a removal, which starts no migration.
		command := l.NewRegisterCommand(newSiteManifest(6, "pending"))
		layout := &command.Layout
		layout.Nodes = slices.Insert(layout.Nodes, 1, protocol.VacantSlot)
		layout.ShardDigests = slices.Insert(layout.ShardDigests, 1, 0)
		layout.Options.WrittenNodeCount = len(layout.Nodes)
		sequence := ledgertest.MustExecute(l, ledgertest.StorageNode, command).Sequence

		ledger.BeginOpenPhase(l)
		suspension := ledger.SetSuspension{Name: ledgertest.GetSiteName(6), IsSuspended: true, Reason: "test"}
		ledgertest.MustExecute(l, ledgertest.Operator, suspension)
		require.Equal(t, protocol.StatePending, ledger.GetRelease(l, sequence).State)
		recall := ledger.Recall{RequestID: "recall", Site: suspension.Name, Reason: "test"}
		requireNoChange(t, l, protocol.CodeNotReady, ledgertest.Operator, recall)
		requireNoChange(t, l, protocol.CodeNotReady, ledgertest.Coordinator, ledger.Restore{})

		finish(l)
		require.False(t, ledger.IsRestoring(l))
		require.Equal(t, protocol.StateRejected, ledger.GetRelease(l, sequence).State)
		require.Equal(t, layout.Epoch, ledger.GetDirectory(l).StorageEpoch)
	}
}

// Only the logs of releases before 0.7.0 hold this command, and they must replay.
func TestRecoveredCatalogExtendsTheLogOrChangesNothing(t *testing.T) {
	newLedger := func() (*ledgertest.Ledger, uint64) {
		l := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion4, 7, false)
		l.CalibrateTable()
		return l, registerSiteRelease(l, 0, "pending")
	}
	lost, pending := newLedger()
	for _, sequence := range []uint64{pending, registerSiteRelease(lost, 1, "unknown")} {
		require.Equal(t, protocol.StateAccepted, lost.DecideRelease(sequence, ledgertest.NewStatistics(2, true)))
	}
	restored, _ := newLedger()
	ledger.BeginOpenPhase(restored)
	start, version := layoutlog.GetPosition(restored), poollog.GetVersion(lost)
	command := ledger.RecoverCatalog{Start: start}
	command.Changes.Leaves = poollog.ListLeaves(lost, start.Version, version)
	requireNoChange(t, restored, protocol.CodeConflict, ledgertest.Operator, command)

	tree, err := poollog.GetTree(lost, version)
	require.NoError(t, err)
	command.Changes.Tree = tree
	for range 2 { // The repeat is no longer at Start.
		ledgertest.MustExecute(restored, ledgertest.Operator, command)
		actual, err := poollog.GetTree(restored, poollog.GetVersion(restored))
		require.NoError(t, err)
		require.Equal(t, tree, actual)
	}
	require.Equal(t, protocol.StateAccepted, ledger.GetRelease(restored, pending).State)
}

func TestRecoveredCatalogRestoresChargesRecallsAndFiles(t *testing.T) {
	newLedger := func() *ledgertest.Ledger {
		l := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion4, 7, false)
		l.CalibrateTable()
		return l
	}
	// The lost history raises the publisher's cap, charges a generator, accepts its batch, and recalls another generator.
	lost, restored := newLedger(), newLedger()
	cost := ledgertest.SiteCap
	ledgertest.MustExecute(
		lost,
		ledgertest.Operator,
		ledger.SetLimits{
			Site: publisher.Name,
			Cap:  budget.Cap{Budget: budget.Budget{MicroEpsilon: 2 * cost.MicroEpsilon, PicoDelta: 2 * cost.PicoDelta}},
		},
	)
	manifest := newManifest("lost")
	manifest.GeneratorID = ledgertest.MakeDigest("lost generator")
	ledgertest.MustExecute(lost, publisher, ledger.ChargeArtifact{
		ArtifactID: manifest.GeneratorID, Kind: protocol.ArtifactGenerator, Table: manifest.Table, Cost: cost,
	})
	registration := lost.NewRegisterCommand(manifest)
	lost.DecideRelease(ledgertest.MustExecute(lost, ledgertest.StorageNode, registration).Sequence, passing)
	recalled := newSiteManifest(1, "recalled")
	ledgertest.MustExecute(lost, ledgertest.Operator,
		ledger.Recall{RequestID: "recall", Site: recalled.Site, GeneratorID: recalled.GeneratorID, Reason: "test"})

	ledger.BeginOpenPhase(restored)
	ledger.SetRestoreID(restored, restored.TimeMs)
	command := ledger.RecoverCatalog{Start: layoutlog.GetPosition(restored)}
	command.Changes.Leaves = []string{"no entry"}
	requireNoChange(t, restored, protocol.CodeInvalid, ledgertest.Operator, command)
	changes, err := layoutlog.GetChanges(lost, command.Start)
	require.NoError(t, err)
	require.NoError(t, codec.Unmarshal(codec.Marshal(changes), &command.Changes))
	ledgertest.MustExecute(restored, ledgertest.Operator, command)
	ledgertest.MustExecute(restored, ledgertest.Operator, ledger.Resume{})

	getSpent := func(l *ledgertest.Ledger) budget.Total {
		account, err := ledger.GetAccountPage(l, protocol.AccountPageRequest{Site: publisher.Name})
		require.NoError(t, err)
		return account.Spent
	}
	require.Equal(t, getSpent(lost), getSpent(restored))
	release, err := ledger.FindRelease(restored, publisher.Name, manifest.ReleaseID)
	require.NoError(t, err)
	require.Equal(
		t,
		[]any{protocol.StateAccepted, registration.Layout.FileDigest},
		[]any{release.State, release.FileDigest},
	)
	requireRefusedManifest(t, restored, protocol.CodeConflict, manifest)
	registration.Manifest.Statement.ReleaseID = "renamed"
	requireNoChange(t, restored, protocol.CodeConflict, ledgertest.StorageNode, registration)
	blocked := ledgertest.MustExecute(restored, ledgertest.StorageNode, restored.NewRegisterCommand(recalled))
	require.Contains(t, blocked.Reason, "the operator recalled the generator")
}
