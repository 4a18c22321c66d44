package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

func listSiteNames(start, end int) (names []string) {
	for index := start; index < end; index++ {
		names = append(names, ledgertest.GetSiteName(index))
	}
	return names
}

func setMembership(l *ledgertest.Ledger, command ledger.SetTableMembership) protocol.TableMembership {
	command.Table = ledgertest.TableName
	return ledgertest.MustExecute(l, ledgertest.Operator, command)
}

func newSiteManifest(siteIndex int, releaseID string) protocol.Manifest {
	return ledgertest.NewManifest(ledgertest.GetSiteName(siteIndex), ledgertest.TableName, releaseID)
}

func registerSiteRelease(l *ledgertest.Ledger, siteIndex int, releaseID string) uint64 {
	command := l.NewRegisterCommand(newSiteManifest(siteIndex, releaseID))
	return ledgertest.MustExecute(l, ledgertest.StorageNode, command).Sequence
}

func TestIdleSitesDoNotCloseAListedTable(t *testing.T) {
	for _, hasList := range []bool{false, true} {
		l := &viewLedger{Ledger: ledgertest.NewLedger(6, false), t: t}
		l.CalibrateTable()
		for index := range 6 {
			l.publishBatch(index, "first")
		}
		version := l.registerModel(l.batchIndexes)
		if hasList {
			membership := setMembership(l.Ledger, ledger.SetTableMembership{Members: listSiteNames(0, 6)})
			require.Equal(t, 1, membership.ColluderCount)
			require.Empty(t, membership.DescribeClaim())
		}
		for index := range 54 {
			l.JoinSite(fmt.Sprint("idle-", index))
		}
		if !hasList {
			requireRefusedManifest(t, l.Ledger, protocol.CodeNotReady, newSiteManifest(0, "second"))
			require.Contains(t, l.getLogIndex(poollog.GetVersion(l)).Refusal, "colluder count rose")
			continue
		}
		l.publishBatch(0, "second")
		require.Equal(t, version-1, l.getLogIndex(poollog.GetVersion(l)).ModelIndex)
		directory := ledger.GetDirectory(l)
		require.Contains(t, directory.GetMembership(&directory.Tables[0]).DescribeClaim(), "at most 1 of the 6")
	}
}

func TestSmallListInALargeAllianceNeedsAnExplicitColluderCount(t *testing.T) {
	l := ledgertest.NewLedger(60, false)
	requireRefusal := func(expected protocol.Code, command ledger.SetTableMembership) {
		t.Helper()
		command.Table = ledgertest.TableName
		requireNoChange(t, l, expected, ledgertest.Operator, command)
	}
	requireRefusal(protocol.CodeInvalid, ledger.SetTableMembership{ColluderCount: 1})
	requireRefusal(protocol.CodeInvalid, ledger.SetTableMembership{RemovedMembers: listSiteNames(0, 1)})
	requireRefusal(protocol.CodeInvalid, ledger.SetTableMembership{Members: listSiteNames(0, 13)})
	requireRefusal(protocol.CodeInvalid, ledger.SetTableMembership{Members: listSiteNames(0, 5), ColluderCount: 1})
	requireRefusal(protocol.CodeInvalid, ledger.SetTableMembership{Members: listSiteNames(0, 11), ColluderCount: 1})
	requireRefusal(protocol.CodeInvalid, ledger.SetTableMembership{Members: listSiteNames(0, 7), ColluderCount: 3})
	requireRefusal(protocol.CodeInvalid, ledger.SetTableMembership{Members: listSiteNames(0, 7), ColluderCount: -1})
	requireRefusal(protocol.CodeNotFound, ledger.SetTableMembership{Members: listSiteNames(55, 61), ColluderCount: 1})
	require.Equal(t, 6, setMembership(l, ledger.SetTableMembership{Members: listSiteNames(0, 14)}).ColluderCount)

	setMembership(l, ledger.SetTableMembership{Members: listSiteNames(0, 7), ColluderCount: 1})
	requireRefusal(protocol.CodeInvalid, ledger.SetTableMembership{AddedMembers: listSiteNames(7, 8)})
	requireRefusal(protocol.CodeInvalid, ledger.SetTableMembership{Members: listSiteNames(1, 8)})
	requireRefusal(protocol.CodeNotFound, ledger.SetTableMembership{RemovedMembers: []string{"mistyped"}})
	requireRefusal(protocol.CodeInvalid, ledger.SetTableMembership{RemovedMembers: listSiteNames(0, 2)})
	edit := ledger.SetTableMembership{
		AddedMembers: listSiteNames(7, 8), RemovedMembers: listSiteNames(0, 1), ColluderCount: 1,
	}
	require.Equal(t, listSiteNames(1, 8), setMembership(l, edit).Members)
	requireRefusal("", edit)

	reopened := setMembership(l, ledger.SetTableMembership{IsOpen: true})
	require.True(t, reopened.IsOpen())
	require.Equal(t, 6, reopened.ColluderCount)
}

func TestOnlyMembersChargePublishAndScore(t *testing.T) {
	l := ledgertest.NewLedger(60, false)
	setMembership(l, ledger.SetTableMembership{Members: listSiteNames(0, 6), ColluderCount: 1})
	for index := range 3 {
		policy := l.CalibrateSite(ledgertest.GetSiteName(index), ledgertest.TableName)
		require.Equal(t, listSiteNames(0, 6), policy.Validators)
		require.Equal(t, 1, policy.ColluderCount)
	}
	outsider := ledgertest.GetSitePeer(ledgertest.GetSiteName(6))
	requireRefusedManifest(t, l, protocol.CodeForbidden, newSiteManifest(6, "first"))

	sequence := registerSiteRelease(l, 0, "first")
	state, _ := ledger.GetPanel(l, sequence)
	scores := ledger.RecordScores{Sequence: sequence, InvitedCount: 5}
	for _, validator := range append(state.ListValidators(4), outsider.Name) {
		scores.Scores = append(scores.Scores, l.NewScore(&state, validator, ledgertest.NewStatistics(2, true)))
	}
	requireNoChange(t, l, protocol.CodeForbidden, ledgertest.Coordinator, scores)
	scores.Scores = scores.Scores[:4]
	require.Equal(t, protocol.StatePending, ledgertest.MustExecute(l, ledgertest.Coordinator, scores))
	require.Equal(t, protocol.StateAccepted, l.DecideRelease(sequence, ledgertest.NewStatistics(2, true)))

	charge := ledgertest.NewCharge(outsider.Name, ledgertest.TableName, protocol.ArtifactGenerator)
	requireNoChange(t, l, "", outsider, ledger.ChargeArtifact(charge))
	charge.ArtifactID[0]++
	cappedCharge := ledger.ChargeArtifactWithinCap{Charge: charge, LocalCap: budget.Cap{Budget: ledgertest.SiteCap}}
	requireNoChange(t, l, protocol.CodeForbidden, outsider, ledger.ChargeArtifact(charge))
	requireNoChange(t, l, protocol.CodeForbidden, outsider, cappedCharge)

	// A former member must be able to repeat a charge that a restore lost, but makes no new one.
	beginPool(l)
	requireNoChange(t, l, protocol.CodeForbidden, outsider, cappedCharge)
	ledgertest.MustExecute(l, outsider, ledger.ChargeArtifact(charge))

	// Such a charge only records spent budget: the site neither publishes nor becomes a validator.
	charge.ArtifactID[0]++
	charge.Kind = protocol.ArtifactReference
	ledgertest.MustExecute(l, outsider, ledger.ChargeArtifact(charge))
	ledgertest.MustExecute(l, outsider, ledger.ConfirmCharges{RestoreID: ledger.GetDirectory(l).RestoreID})
	requireRefusedManifest(t, l, protocol.CodeForbidden, newSiteManifest(6, "second"))
	charge.ArtifactID[0]++
	requireNoChange(t, l, protocol.CodeForbidden, outsider, ledger.ChargeArtifact(charge))
	require.Equal(t, listSiteNames(0, 6), ledger.GetStatus(l).Tables[0].Validators)
}

func TestRemovalRejectsOwnReleasesAndKeepsOtherPanels(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	setMembership(l, ledger.SetTableMembership{Members: listSiteNames(0, 7)})
	l.CalibrateTable()
	own := registerSiteRelease(l, 6, "own")
	other := registerSiteRelease(l, 0, "other")
	setMembership(l, ledger.SetTableMembership{RemovedMembers: listSiteNames(6, 7)})
	require.Equal(t, protocol.StateRejected, ledger.GetRelease(l, own).State)
	require.Equal(t, own, registerSiteRelease(l, 6, "own"), "a repeat returns the first outcome")

	frozen, _ := ledger.GetPanel(l, other)
	require.Equal(t, listSiteNames(0, 7), frozen.Policy.Validators)
	require.Equal(t, protocol.StateAccepted, l.DecideRelease(other, ledgertest.NewStatistics(2, true)))
	later, _ := ledger.GetPanel(l, registerSiteRelease(l, 0, "later"))
	require.Equal(t, listSiteNames(0, 6), later.Policy.Validators)

	setMembership(l, ledger.SetTableMembership{AddedMembers: listSiteNames(6, 7)})
	resumed, _ := ledger.GetPanel(l, registerSiteRelease(l, 6, "again"))
	require.Equal(t, listSiteNames(0, 7), resumed.Policy.Validators)
}

func TestOnlyMembersSetTheThresholds(t *testing.T) {
	l := ledgertest.NewLedger(8, false)
	for siteIndex, value := range []float64{2, 3, 4, 5} {
		manifest := newSiteManifest(siteIndex, "calibration")
		manifest.IsCalibration = true
		release := ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(manifest))
		l.DecideRelease(release.Sequence, check.Statistics{value, 0})
	}
	getTable := func() protocol.Table { return ledger.GetDirectory(l).Tables[0] }
	require.Equal(t, 8.0, getTable().ReferenceThresholds[0])
	setMembership(l, ledger.SetTableMembership{Members: append(listSiteNames(0, 3), listSiteNames(4, 8)...)})
	require.Equal(t, 6.0, getTable().ReferenceThresholds[0])
	setMembership(l, ledger.SetTableMembership{ColluderCount: 2})
	require.False(t, getTable().IsCalibrated)
	setMembership(l, ledger.SetTableMembership{IsOpen: true})
	require.Equal(t, 8.0, getTable().ReferenceThresholds[0])
}

func TestViewFollowsTheMembers(t *testing.T) {
	l := newViewLedger(t, protocol.ClusterVersion3, 12)
	allianceVersion := l.registerModel(l.batchIndexes)
	setMembership(l.Ledger, ledger.SetTableMembership{Members: listSiteNames(0, 6), ColluderCount: 1})
	require.Equal(t, allianceVersion-1, l.getLogIndex(allianceVersion).ModelIndex)
	require.Contains(t, l.getLogIndex(poollog.GetVersion(l)).Refusal, "site-006, which was removed")

	planModel := func(publisherCount int) ledger.RegisterModel {
		registration := l.planModel(l.batchIndexes[:publisherCount])
		registration.ColluderCount = 1
		return registration
	}
	requireNoChange(t, l.Ledger, protocol.CodeConflict, ledgertest.StorageNode, planModel(7))
	requireNoChange(t, l.Ledger, protocol.CodeConflict, ledgertest.StorageNode, l.planModel(l.batchIndexes[:6]))
	ledgertest.MustExecute(l.Ledger, ledgertest.StorageNode, planModel(6))
	model, err := poollog.FindLastModel(l, ledgertest.TableName)
	require.NoError(t, err)
	require.Equal(t, []int{6, 1, 2}, []int{model.MemberCount, model.ColluderCount, model.AllianceColluderCount})

	setMembership(l.Ledger, ledger.SetTableMembership{AddedMembers: listSiteNames(6, 7), ColluderCount: 1})
	require.Contains(t, l.getLogIndex(poollog.GetVersion(l)).Refusal, "covers 6 of 7")
	ledgertest.MustExecute(l.Ledger, ledgertest.StorageNode, planModel(7))
	setMembership(l.Ledger, ledger.SetTableMembership{ColluderCount: 2})
	require.Contains(t, l.getLogIndex(poollog.GetVersion(l)).Refusal, "rose from 1 to 2")
}

func TestTableIsCreatedWithItsMembers(t *testing.T) {
	command := ledger.AddTable{
		Name: "rare", Schema: "{}", ReferenceChecks: []check.Check{{Name: "tails", Floor: 1}},
		MemberSet: protocol.MemberSet{Members: append(listSiteNames(3, 6), listSiteNames(0, 4)...)},
	}
	old := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion2, 20, false)
	requireNoChange(t, old, protocol.CodeNotReady, ledgertest.Operator, command)
	requireNoChange(t, old, protocol.CodeNotReady, ledgertest.Operator, ledger.SetTableMembership{
		Table: ledgertest.TableName, Members: listSiteNames(0, 6),
	})

	l := ledgertest.NewLedger(20, false)
	ledgertest.MustExecute(l, ledgertest.Operator, command)
	expected := protocol.MemberSet{Members: listSiteNames(0, 6), ColluderCount: 2}
	require.Equal(t, expected, ledger.GetDirectory(l).Tables[1].MemberSet)
	requireNoChange(t, l, "", ledgertest.Operator, command)
	command.MemberSet.ColluderCount = 1
	requireNoChange(t, l, protocol.CodeConflict, ledgertest.Operator, command)
	command.MemberSet = protocol.MemberSet{}
	requireNoChange(t, l, "", ledgertest.Operator, command)
}
