package ledger_test

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// The leader checks most of these first, but a replica must refuse them by itself, and write nothing.

func TestInvalidTableChangesAreRefused(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	operator, leader, name := ledgertest.Operator, ledgertest.Coordinator, ledgertest.TableName
	table := ledger.GetDirectory(l).Tables[0]
	checks, invalidChecks := table.ReferenceChecks, []check.Check{{Name: "no_floor"}}
	largeSchema := strings.Repeat(" ", 48<<20)
	for _, added := range []ledger.AddTable{
		{Name: "new"},
		{Name: "new", ReferenceChecks: invalidChecks},
		{Name: "new", ReferenceChecks: checks, MinRowCount: -1},
	} {
		requireNoChange(t, l, protocol.CodeInvalid, operator, added)
	}
	requireNoChange(
		t,
		l,
		protocol.CodeNotFound,
		operator,
		ledger.AddTable{
			Name:            "new",
			ReferenceChecks: checks,
			MemberSet:       protocol.MemberSet{Members: listSiteNames(1, 8)},
		},
	)
	requireNoChange(t, l, protocol.CodeTooLarge, operator,
		ledger.AddTable{Name: "new", ReferenceChecks: checks, Schema: largeSchema})
	requireNoChange(t, l, protocol.CodeConflict, operator, ledger.AddTable{Name: name, Schema: "other"})

	requireNoChange(t, l, protocol.CodeNotFound, leader, ledger.UpdateChecks{Table: "absent"})
	update := ledger.UpdateChecks{Table: name, ReferenceChecks: checks[1:], InspectionChecks: table.InspectionChecks}
	requireNoChange(t, l, protocol.CodeConflict, leader, update)
	update.ReferenceChecks = append(checks[:2:2], invalidChecks...)
	requireNoChange(t, l, protocol.CodeInvalid, leader, update)

	requireNoChange(t, l, protocol.CodeNotFound, operator, ledger.AlterTable{Table: "absent", Revision: 2})
	requireNoChange(t, l, protocol.CodeConflict, operator, ledger.AlterTable{Table: name, Revision: 3, Schema: "third"})
	requireNoChange(
		t,
		l,
		protocol.CodeTooLarge,
		operator,
		ledger.AlterTable{Table: name, Revision: 2, Schema: largeSchema},
	)
	alteration := ledger.AlterTable{Table: name, Revision: 2, Schema: "second"}
	ledgertest.MustExecute(l, operator, alteration)
	requireNoChange(t, l, "", operator, alteration)

	requireNoChange(t, l, protocol.CodeNotFound, operator, ledger.SetTableMembership{Table: "absent", IsOpen: true})
	members := listSiteNames(0, 7)
	requireNoChange(
		t,
		l,
		protocol.CodeInvalid,
		operator,
		ledger.SetTableMembership{Table: name, IsOpen: true, Members: members},
	)
	requireNoChange(t, l, protocol.CodeInvalid, operator,
		ledger.SetTableMembership{Table: name, Members: members, RemovedMembers: members[:1]})
}

func TestInvalidMemberCommandsAreRefused(t *testing.T) {
	l := ledgertest.NewLedger(1, false)
	operator, site := ledgertest.Operator, ledgertest.GetSitePeer("new")
	token := ledgertest.MakeDigest("token")
	requireNoChange(
		t,
		l,
		protocol.CodeInvalid,
		operator,
		ledger.Invite{Peer: ledgertest.GetSitePeer("a/b"), TokenDigest: token},
	)
	requireNoChange(t, l, protocol.CodeInvalid, operator,
		ledger.Invite{Peer: site, TokenDigest: token, Cap: budget.Budget{MicroEpsilon: -1}})
	requireNoChange(t, l, protocol.CodeNotFound, operator, ledger.CancelInvitation(site.Name))
	requireNoChange(t, l, protocol.CodeConflict, operator, ledger.CancelInvitation(publisher.Name))
	requireNoChange(t, l, protocol.CodeNotFound, operator, ledger.ReplaceKey{Peer: site, TokenDigest: token})
	requireNoChange(t, l, protocol.CodeInvalid, operator, ledger.ReplaceKey{Peer: operator, TokenDigest: token})
	replacement := ledger.ReplaceKey{Peer: publisher, TokenDigest: token}
	ledgertest.MustExecute(l, operator, replacement)
	requireNoChange(t, l, "", operator, replacement)

	ledgertest.MustExecute(l, operator, ledger.Invite{Peer: site, TokenDigest: token, Cap: ledgertest.SiteCap})
	requireNoChange(
		t,
		l,
		protocol.CodeInvalid,
		ledgertest.Anonymous,
		ledger.Join{Name: site.Name, TokenDigest: token, KeyDigest: token},
	)
	readerJoin := inviteMember(l, protocol.Peer{Name: "reader", Role: protocol.RoleReader}, "reader")
	readerJoin.SigningKey = ledgertest.GetPublicKey("reader")
	requireNoChange(t, l, protocol.CodeInvalid, ledgertest.Anonymous, readerJoin)
	ledgertest.MustExecute(l, operator, ledger.CancelInvitation(site.Name))
	requireNoChange(t, l, "", operator, ledger.CancelInvitation(site.Name))
	requireNoChange(t, l, protocol.CodeInvalid, operator, ledger.SetLimits{Site: publisher.Name, QuotaBytes: -1})
	requireNoChange(t, l, protocol.CodeNotFound, operator, ledger.SetZones{publisher.Name: "east"})
	requireNoChange(t, l, protocol.CodeInvalid, operator, ledger.SetZones{ledgertest.StorageNode.Name: "a/b"})
}

func TestKeyChangesMustFollowTheHistory(t *testing.T) {
	l := ledgertest.NewLedger(1, false)
	operator, names := ledgertest.Operator, []string{ledgertest.Coordinator.Name}
	introduction := protocol.KeyChange{PreviousDigest: ledger.GetKeyHistory(l).ComputeDigest()}
	requireNoChange(t, l, protocol.CodeConflict, operator, ledger.ChangeKeys{Change: introduction})
	requireNoChange(
		t,
		l,
		protocol.CodeConflict,
		operator,
		ledger.ChangeKeys{Change: protocol.KeyChange{Index: 1}, Coordinators: names},
	)
	// A change that only the leader's profile had has no actor, so a node may have left since.
	ledgertest.MustExecute(l, ledgertest.Coordinator, ledger.RecoverKeyChange(introduction))
	requireNoChange(t, l, "", ledgertest.Coordinator, ledger.RecoverKeyChange(introduction))
	requireNoChange(t, l, "", operator, ledger.ChangeKeys{Change: introduction, Coordinators: names})
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(ledger.CheckNodesSinceIntroduction(l, introduction)))
	requireNoChange(
		t,
		l,
		protocol.CodeUnavailable,
		publisher,
		ledger.ConfirmGeneration{Generation: protocol.FoundingGeneration},
	)
	retirement := protocol.KeyChange{Index: 1, PreviousDigest: ledger.GetKeyHistory(l).ComputeDigest()}
	requireNoChange(t, l, protocol.CodeNotReady, operator, ledger.ChangeKeys{Change: retirement})

	l = ledgertest.NewLedger(1, false)
	introduceGeneration(l)
	require.NoError(t, ledger.CheckNodesSinceIntroduction(l, introduction))
}

func TestInvalidRegistrationsAndRecallsAreRefused(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	l.CalibrateTable()
	for index, edit := range []func(*ledger.RegisterRelease){
		func(c *ledger.RegisterRelease) { c.Manifest.Statement.ReleaseID = "a/b" },
		func(c *ledger.RegisterRelease) { c.Inspection[0] = math.NaN() },
		func(c *ledger.RegisterRelease) { c.Effects = []check.Effect{{}} },
		func(c *ledger.RegisterRelease) { c.FileIndex = 1 },
		func(c *ledger.RegisterRelease) { c.Layout.Nodes = []string{"other"} },
		func(c *ledger.RegisterRelease) { c.Layout.DataShardCount = 0 },
	} {
		command := l.NewRegisterCommand(newManifest("invalid"))
		edit(&command)
		t.Log("edit", index)
		requireNoChange(t, l, protocol.CodeInvalid, ledgertest.StorageNode, command)
	}
	manifest := newManifest("later revision")
	manifest.ReleaseID, manifest.Revision = "later", protocol.NewSchemaRevision(2)
	requireRefusedManifest(t, l, protocol.CodeNotFound, manifest)
	charge := ledgertest.NewCharge(publisher.Name, ledgertest.TableName, protocol.ArtifactGenerator)
	charge.ArtifactID, charge.Revision = ledgertest.MakeDigest("later"), manifest.Revision
	requireNoChange(t, l, protocol.CodeNotFound, publisher, ledger.ChargeArtifact(charge))
	requireNoChange(t, l, protocol.CodeInvalid, publisher, ledger.ChargeArtifact{Table: ledgertest.TableName})

	recall := ledger.Recall{RequestID: "recall", Site: "absent", Reason: "test"}
	requireNoChange(t, l, protocol.CodeNotFound, ledgertest.Operator, recall)
	recall.Site, recall.Table = publisher.Name, "absent"
	requireNoChange(t, l, protocol.CodeNotFound, ledgertest.Operator, recall)
	recall.Table, recall.ReleaseID = "", registerRelease(l, "registered").ReleaseID
	ledgertest.MustExecute(l, ledgertest.Operator, recall)
	recall.Reason = "other"
	requireNoChange(t, l, protocol.CodeConflict, ledgertest.Operator, recall)
}

func TestModelNeedsFiniteNumbersAndARevisionOfItsPublishers(t *testing.T) {
	l := newViewLedger(t, protocol.LatestClusterVersion, 11)
	for _, edit := range []func(*ledger.RegisterModel){
		func(c *ledger.RegisterModel) { c.ShiftBounds = []protocol.ShiftBound{{LogOdds: math.Inf(1)}} },
		func(c *ledger.RegisterModel) { c.Classes = []protocol.ViewClass{{Share: math.NaN()}} },
		func(c *ledger.RegisterModel) {
			c.Deviations = []protocol.GeneratorDeviation{{Values: []protocol.DeviatingValue{{LogOdds: math.NaN()}}}}
		},
		func(c *ledger.RegisterModel) { c.Revision = protocol.NewSchemaRevision(2) },
		func(c *ledger.RegisterModel) { c.Layout.FileSize = 0 },
	} {
		model := l.planModel(l.batchIndexes)
		edit(&model)
		requireNoChange(t, l.Ledger, protocol.CodeInvalid, ledgertest.StorageNode, model)
	}

	// The audit trail gets a deviation again only if it has changed.
	steady := protocol.GeneratorDeviation{Site: publisher.Name, GeneratorID: digest.Digest{1}, Score: 1}
	changing := protocol.GeneratorDeviation{Site: publisher.Name, GeneratorID: digest.Digest{2}, Score: 1}
	for _, expectedCount := range []int{2, 1} {
		model := l.planModel(l.batchIndexes)
		changing.Score++
		model.Deviations = []protocol.GeneratorDeviation{changing, steady}
		ledgertest.MustExecute(l.Ledger, ledgertest.StorageNode, model)
		event := ledger.ListEvents(l, ledger.GetTrailHead(l).EventCount-1, 1)[0]
		require.Equal(t, model.Deviations[:expectedCount], event.Deviations)
	}
}
