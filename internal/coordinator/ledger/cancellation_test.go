package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

// newLedgerWithBacklog returns a ledger of 8 sites with enough pending releases that their rejection by panels
// would limit the publisher's rate.
func newLedgerWithBacklog(version protocol.ClusterVersion) *ledgertest.Ledger {
	l := ledgertest.NewLedgerAtVersion(version, 8, false)
	l.CalibrateTable()
	for index := range 20 {
		ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(newManifest(fmt.Sprint("r", index))))
	}
	return l
}

func setSuspensions(l *ledgertest.Ledger, isSuspended bool, siteIndexes ...int) {
	for _, index := range siteIndexes {
		ledgertest.MustExecute(l, ledgertest.Operator,
			ledger.SetSuspension{Name: ledgertest.GetSiteName(index), IsSuspended: isSuspended, Reason: "test"})
	}
}

func checkNextRelease(l *ledgertest.Ledger) error {
	manifest := newManifest("next")
	_, err := ledger.CheckManifest(l, &manifest, l.TimeMs)
	return err
}

func TestCancelledReleasesDoNotLimitThePublisher(t *testing.T) {
	recallReleases := func(version protocol.ClusterVersion) error {
		l := newLedgerWithBacklog(version)
		ledgertest.MustExecute(
			l,
			ledgertest.Operator,
			ledger.Recall{RequestID: "r", Site: publisher.Name, Reason: "test"},
		)
		require.Empty(t, ledger.ListPanels(l))
		return checkNextRelease(l)
	}
	require.NoError(t, recallReleases(protocol.ClusterVersion4))
	require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(recallReleases(protocol.ClusterVersion3)),
		"an old log must replay to the same state")
}

func TestReleaseIsRejectedOnceItsQuorumIsImpossible(t *testing.T) {
	l := newLedgerWithBacklog(protocol.ClusterVersion4)
	setSuspensions(l, true, 5, 6)
	require.Len(t, ledger.ListPanels(l), 20)
	setSuspensions(l, true, 7)
	require.Empty(t, ledger.ListPanels(l))
	release, err := ledger.FindRelease(l, publisher.Name, "r0")
	require.NoError(t, err)
	require.Equal(t, protocol.StateRejected, release.State)
	require.Contains(t, release.Reason, "validators were suspended or removed")
	setSuspensions(l, false, 7)
	require.NoError(t, checkNextRelease(l))
}

func TestRemovalsAndSuspensionsAddUpToAnImpossibleQuorum(t *testing.T) {
	l := newLedgerWithBacklog(protocol.ClusterVersion4)
	setSuspensions(l, true, 5)
	var names []string
	for index := range 6 {
		names = append(names, ledgertest.GetSiteName(index))
	}
	ledgertest.MustExecute(
		l,
		ledgertest.Operator,
		ledger.SetTableMembership{Table: ledgertest.TableName, Members: names},
	)
	require.Empty(t, ledger.ListPanels(l))
}

func TestUpgradeRejectsReleasesWhoseQuorumIsImpossible(t *testing.T) {
	l := newLedgerWithBacklog(protocol.ClusterVersion3)
	setSuspensions(l, true, 5, 6, 7)
	require.Len(t, ledger.ListPanels(l), 20)
	raise := ledger.RaiseClusterVersion{Version: protocol.ClusterVersion4}
	for _, node := range ledger.GetDirectory(l).Coordinators {
		raise.Coordinators = append(raise.Coordinators, node.Name)
	}
	ledgertest.MustExecute(l, ledgertest.Coordinator, raise)
	require.Empty(t, ledger.ListPanels(l))
}

func TestSplitScoresOfTheLastValidatorsEndTheRelease(t *testing.T) {
	l := newLedgerWithBacklog(protocol.ClusterVersion4)
	setSuspensions(l, true, 6, 7)
	state := ledger.ListPanels(l)[0]
	scores := ledger.RecordScores{Sequence: state.Sequence, InvitedCount: 7}
	// Three passing and two failing scores are short of the majority of four.
	for index := 1; index <= 5; index++ {
		statistics := ledgertest.NewStatistics(len(state.Policy.ReferenceThresholds), index <= 3)
		scores.Scores = append(scores.Scores, l.NewScore(&state, ledgertest.GetSiteName(index), statistics))
	}
	require.Equal(t, protocol.StateRejected, ledgertest.MustExecute(l, ledgertest.Coordinator, scores))
	require.Len(t, ledger.ListPanels(l), 19)
}

func TestLiftIsPublishedInTheDirectory(t *testing.T) {
	for version, isPublished := range map[protocol.ClusterVersion]bool{
		protocol.ClusterVersion3: false, protocol.ClusterVersion4: true,
	} {
		l := ledgertest.NewLedgerAtVersion(version, 8, false)
		setSuspensions(l, true, 0)
		setSuspensions(l, false, 0)
		require.Equal(t, isPublished, ledger.GetMember(l, publisher.Name).LiftTimeMs > 0)
	}
}

func TestLiftEmptiesTheFailedWindowOfARecalledGenerator(t *testing.T) {
	t.Run("failure before the recall", func(t *testing.T) { checkLiftAfterRecall(t, true) })
	t.Run("failure after the recall", func(t *testing.T) { checkLiftAfterRecall(t, false) })
}

func checkLiftAfterRecall(t *testing.T, failsBeforeRecall bool) {
	l := newCalibratedLedger(7)
	manifest := newManifest("failing")
	command := l.NewRegisterCommand(manifest)
	command.Inspection[1] = 2
	if failsBeforeRecall {
		ledgertest.MustExecute(l, ledgertest.StorageNode, command)
	}
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.Recall{
		RequestID: "recall", Site: publisher.Name, GeneratorID: manifest.GeneratorID, Reason: "poison",
	})
	if !failsBeforeRecall {
		ledgertest.MustExecute(l, ledgertest.StorageNode, command)
	}
	charge := ledgertest.NewCharge(publisher.Name, ledgertest.TableName, protocol.ArtifactGenerator)
	charge.ArtifactID[0]++
	ledgertest.MustExecute(l, publisher, ledger.ChargeArtifact(charge))
	// Accepted batches cancel the penalty points.
	for index := range 20 {
		accepted := newManifest(fmt.Sprint("accepted-", index))
		accepted.GeneratorID = charge.ArtifactID
		release := ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(accepted))
		require.Equal(t, protocol.StateAccepted, l.DecideRelease(release.Sequence, ledgertest.NewStatistics(2, true)))
	}
	lift := ledger.SetSuspension{Name: publisher.Name, Reason: "retrained"}
	ledgertest.MustExecute(l, ledgertest.Operator, lift)
	require.Positive(t, ledger.GetMember(l, publisher.Name).LiftTimeMs)
	requireNoChange(t, l, "", ledgertest.Operator, lift)
}
