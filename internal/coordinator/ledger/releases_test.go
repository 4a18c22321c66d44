package ledger_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

var (
	publisher        = ledgertest.GetSitePeer(ledgertest.GetSiteName(0))
	passing, failing = check.Statistics{1, 1}, check.Statistics{1.5, 1}
)

func newCalibratedLedger(siteCount int) *ledgertest.Ledger {
	l := ledgertest.NewLedger(siteCount, true)
	l.CalibrateTable()
	return l
}

func newManifest(releaseID string) protocol.Manifest {
	return ledgertest.NewManifest(publisher.Name, ledgertest.TableName, releaseID)
}

func registerRelease(l *ledgertest.Ledger, releaseID string) protocol.Release {
	return ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(newManifest(releaseID)))
}

func dumpStore(store kv.Reader) map[string]string {
	pairs := map[string]string{}
	for key, value := range store.Scan(nil, []byte{0xff}) {
		pairs[string(key)] = string(value)
	}
	return pairs
}

// requireNoChange checks that command has the expected code, "" for success, and writes nothing.
func requireNoChange[Value any](
	t *testing.T,
	l *ledgertest.Ledger,
	expected protocol.Code,
	actor protocol.Peer,
	command ledger.Command[Value],
) Value {
	t.Helper()
	before := dumpStore(l)
	value, err := ledgertest.Execute(l, actor, command)
	require.Equal(t, expected, protocol.GetCode(err), "%v", err)
	require.Equal(t, before, dumpStore(l))
	return value
}

func requireRefusedManifest(t *testing.T, l *ledgertest.Ledger, expected protocol.Code, manifest protocol.Manifest) {
	t.Helper()
	requireNoChange(t, l, expected, ledgertest.StorageNode, l.NewRegisterCommand(manifest))
	_, err := ledger.CheckManifest(l, &manifest, l.TimeMs)
	require.Equal(t, expected, protocol.GetCode(err))
}

func TestReleaseIDKeepsItsFirstOutcome(t *testing.T) {
	l := newCalibratedLedger(7)
	for expected, statistics := range map[protocol.ReleaseState]check.Statistics{protocol.StateAccepted: passing, protocol.StateRejected: failing} {
		first := registerRelease(l, string(expected))
		l.TimeMs++
		retry := l.NewRegisterCommand(first.Manifest)
		require.Equal(t, first, requireNoChange(t, l, "", ledgertest.StorageNode, retry))
		require.Equal(t, expected, l.DecideRelease(first.Sequence, statistics))
		require.Equal(t, expected, requireNoChange(t, l, "", ledgertest.StorageNode, retry).State)
		require.Equal(
			t,
			expected,
			requireNoChange(t, l, "", ledgertest.Coordinator, ledger.RecordScores{Sequence: first.Sequence}),
		)
	}
	require.EqualValues(t, 1, poollog.GetVersion(l))
}

func TestInvalidManifestsAreRefused(t *testing.T) {
	l := newCalibratedLedger(7)
	first := registerRelease(l, "first")
	referenceID := ledgertest.NewCharge(publisher.Name, ledgertest.TableName, protocol.ArtifactReference).ArtifactID
	for _, row := range []struct {
		expected protocol.Code
		edit     func(*protocol.Manifest)
	}{
		{protocol.CodeConflict, func(m *protocol.Manifest) { m.ReleaseID = first.ReleaseID }},
		{protocol.CodeConflict, func(m *protocol.Manifest) { m.ContentDigest = first.ContentDigest }},
		{protocol.CodeUncharged, func(m *protocol.Manifest) { m.GeneratorID = referenceID }},
		{protocol.CodeUncharged, func(m *protocol.Manifest) { m.Site = ledgertest.GetSiteName(1) }},
		{protocol.CodeForbidden, func(m *protocol.Manifest) { m.Site = "unknown" }},
		{protocol.CodeNotFound, func(m *protocol.Manifest) { m.Table = "unknown" }},
		{protocol.CodeInvalid, func(m *protocol.Manifest) { m.ReleaseID = "a/b" }},
		{protocol.CodeInvalid, func(m *protocol.Manifest) { m.RowCount = 0 }},
	} {
		manifest := newManifest("second")
		row.edit(&manifest)
		requireRefusedManifest(t, l, row.expected, manifest)
	}
	forged := l.NewRegisterCommand(newManifest("second"))
	forged.Manifest.Statement.RowCount--
	requireNoChange(t, l, protocol.CodeForbidden, ledgertest.StorageNode, forged)
	requireNoChange(t, l, protocol.CodeForbidden, publisher, l.NewRegisterCommand(newManifest("second")))

	ledgertest.MustExecute(
		l,
		ledgertest.Operator,
		ledger.SetLimits{Site: publisher.Name, QuotaBytes: 3 * ledgertest.FileSize},
	)
	registerRelease(l, "second")
	requireRefusedManifest(t, l, protocol.CodeOverQuota, newManifest("third"))
	require.Equal(t, first, registerRelease(l, "first"))
}

func TestLedgerChecksEveryScore(t *testing.T) {
	l := newCalibratedLedger(7)
	state, _ := ledger.GetPanel(l, registerRelease(l, "batch").Sequence)
	other, _ := ledger.GetPanel(l, registerRelease(l, "other").Sequence)
	order := state.ListValidators(6)
	withFifthScore := func(fifth protocol.ScoreRecord) ledger.RecordScores {
		command := ledger.RecordScores{Sequence: state.Sequence, InvitedCount: 5, Scores: []protocol.ScoreRecord{fifth}}
		for _, validator := range order[:4] {
			command.Scores = append(command.Scores, l.NewScore(&state, validator, passing))
		}
		return command
	}
	forged := l.NewScore(&state, order[0], passing)
	forged.Validator = order[4]
	for _, score := range []protocol.ScoreRecord{forged, l.NewScore(&state, order[5], passing), l.NewScore(&state, publisher.Name, passing), l.NewScore(&other, order[4], passing)} {
		requireNoChange(t, l, protocol.CodeForbidden, ledgertest.Coordinator, withFifthScore(score))
	}
	for _, statistics := range []check.Statistics{nil, {0}, {0, math.NaN()}, {0, math.Inf(1)}, {-1, 0}} {
		requireNoChange(
			t,
			l,
			protocol.CodeInvalid,
			ledgertest.Coordinator,
			withFifthScore(l.NewScore(&state, order[4], statistics)),
		)
	}
	require.Equal(
		t,
		protocol.StatePending,
		ledgertest.MustExecute(l, ledgertest.Coordinator, withFifthScore(l.NewScore(&state, order[0], passing))),
	)
	require.Zero(t, poollog.GetVersion(l))
	require.Equal(
		t,
		protocol.StateAccepted,
		ledgertest.MustExecute(l, ledgertest.Coordinator, withFifthScore(l.NewScore(&state, order[4], passing))),
	)
}

func TestCalibrationSetsThresholdsThatReleasesFreeze(t *testing.T) {
	l := ledgertest.NewLedger(5, true)
	newCalibration := func(siteIndex int, releaseID string) protocol.Manifest {
		manifest := ledgertest.NewManifest(ledgertest.GetSiteName(siteIndex), ledgertest.TableName, releaseID)
		manifest.IsCalibration = true
		return manifest
	}
	calibrateSite := func(siteIndex int, value float64) {
		command := l.NewRegisterCommand(newCalibration(siteIndex, fmt.Sprint(int(value))))
		command.Inspection = check.Statistics{value, value}
		release := ledgertest.MustExecute(l, ledgertest.StorageNode, command)
		require.Equal(t, protocol.StateCalibrated, l.DecideRelease(release.Sequence, check.Statistics{value, 0}))
	}
	requireRefusedManifest(t, l, protocol.CodeNotReady, newCalibration(0, "early"))
	l.AddSite("site-005", ledgertest.TableName)
	for siteIndex, value := range []float64{check.MaxStatistic, 2, 3} {
		requireRefusedManifest(t, l, protocol.CodeNotReady, newManifest("batch"))
		calibrateSite(siteIndex, value)
	}
	table := ledger.GetDirectory(l).Tables[0]
	require.Equal(t, []float64{6, 1}, table.ReferenceThresholds)
	require.Equal(t, []float64{6, 1}, table.InspectionThresholds)
	require.Zero(t, poollog.GetVersion(l))

	frozen := registerRelease(l, "frozen")
	requireRefusedManifest(t, l, protocol.CodeOverloaded, newCalibration(1, "again"))
	l.TimeMs += ledger.RecalibrationInterval.Milliseconds()
	calibrateSite(1, 10)
	l.AddSite("site-006", ledgertest.TableName)
	state, _ := ledger.GetPanel(l, frozen.Sequence)
	require.Len(t, state.Policy.Validators, 6)
	require.Equal(t, protocol.StateRejected, l.DecideRelease(frozen.Sequence, check.Statistics{7, 0}))
	require.Equal(
		t,
		protocol.StateAccepted,
		l.DecideRelease(registerRelease(l, "later").Sequence, check.Statistics{7, 0}),
	)
}

func TestFailedInspectionRejectsAndFailedWindowBlocks(t *testing.T) {
	l := newCalibratedLedger(7)
	for checkIndex, expectedNext := range []protocol.ReleaseState{protocol.StatePending, protocol.StateRejected} {
		command := l.NewRegisterCommand(newManifest(fmt.Sprint("failing-", checkIndex)))
		command.Inspection[checkIndex] = 2
		require.Equal(t, protocol.StateRejected, ledgertest.MustExecute(l, ledgertest.StorageNode, command).State)
		require.Equal(t, expectedNext, registerRelease(l, fmt.Sprint("next-", checkIndex)).State)
	}
	lift := ledger.SetSuspension{Name: publisher.Name, Reason: "false alarm"}
	ledgertest.MustExecute(l, ledgertest.Operator, lift)
	requireNoChange(t, l, "", ledgertest.Operator, lift)
	require.Equal(t, protocol.StatePending, registerRelease(l, "reinstated").State)
}

func TestRepeatedRejectionsSlowOnlyTheOffender(t *testing.T) {
	l := newCalibratedLedger(7)
	for index := range 120 {
		l.DecideRelease(
			registerRelease(l, fmt.Sprint("honest-", index)).Sequence,
			ledgertest.NewStatistics(2, index%10 != 0),
		)
	}
	for index := range 9 {
		l.DecideRelease(registerRelease(l, fmt.Sprint("probe-", index)).Sequence, failing)
	}
	for _, interval := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second} {
		l.TimeMs += interval.Milliseconds() - 1
		requireRefusedManifest(t, l, protocol.CodeOverloaded, newManifest(interval.String()))
		l.TimeMs++
		l.DecideRelease(registerRelease(l, interval.String()).Sequence, failing)
	}
	_, err := ledgertest.Execute(
		l,
		ledgertest.StorageNode,
		l.NewRegisterCommand(ledgertest.NewManifest("site-001", ledgertest.TableName, "batch")),
	)
	require.NoError(t, err)
}

func TestListReleasesPagesNewestFirst(t *testing.T) {
	l := newCalibratedLedger(7)
	first := registerRelease(l, "z")
	second := registerRelease(l, "a")
	third := registerRelease(l, "m")
	require.Equal(
		t,
		[]protocol.Release{third, second},
		ledger.ListReleases(l, publisher.Name, protocol.ListReleasesRequest{MaxCount: 2}),
	)
	require.Equal(
		t,
		[]protocol.Release{first},
		ledger.ListReleases(
			l,
			publisher.Name,
			protocol.ListReleasesRequest{BeforeSequence: second.Sequence, MaxCount: 1},
		),
	)
	require.Empty(t, ledger.ListReleases(l, "site-006", protocol.ListReleasesRequest{MaxCount: 2}))
}

func TestCancelledCalibrationCanBeRepeatedAtOnce(t *testing.T) {
	suspendAndLift := func(l *ledgertest.Ledger) {
		for _, isSuspended := range []bool{true, false} {
			suspension := ledger.SetSuspension{Name: publisher.Name, IsSuspended: isSuspended, Reason: "test"}
			ledgertest.MustExecute(l, ledgertest.Operator, suspension)
		}
	}
	restore := func(l *ledgertest.Ledger) {
		beginPool(l)
		ledgertest.MustExecute(l, publisher, ledger.ConfirmCharges{RestoreID: testLineage})
	}
	for _, cancel := range []func(*ledgertest.Ledger){suspendAndLift, restore} {
		l := ledgertest.NewLedger(7, false)
		first := newManifest("first")
		second := newManifest("second")
		first.IsCalibration = true
		second.IsCalibration = true
		ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(first))
		_, err := ledger.CheckManifest(l, &second, l.TimeMs)
		require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
		cancel(l)
		_, err = ledger.CheckManifest(l, &second, l.TimeMs)
		require.NoError(t, err)
	}
}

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

func TestReleasesOfARecalledGeneratorDoNotLimitThePublisher(t *testing.T) {
	for version, expected := range map[protocol.ClusterVersion]protocol.Code{
		protocol.ClusterVersion5: protocol.CodeOverloaded, protocol.ClusterVersion6: "",
	} {
		l := ledgertest.NewLedgerAtVersion(version, 8, false)
		l.CalibrateTable()
		first := newManifest("first")
		ledgertest.MustExecute(l, ledgertest.Operator,
			ledger.Recall{RequestID: "recall", Reason: "test", Site: first.Site, GeneratorID: first.GeneratorID})
		var err error
		for index := 0; index < 30 && err == nil; index++ {
			command := l.NewRegisterCommand(newManifest(fmt.Sprint("release-", index)))
			_, err = ledgertest.Execute(l, ledgertest.StorageNode, command)
		}
		require.Equal(t, expected, protocol.GetCode(err))
	}
}

func TestOneSilentSiteOfTenKeepsNoRevisionClosed(t *testing.T) {
	const siteCount, table, revision = 10, "visits", protocol.SchemaRevision(2)
	const schemaFormat = `{name: visits, kind: table, one_row_per_patient: true, label: y, columns: [
		{name: x, type: category, values: [%s]}, {name: y, type: category, values: [n, y]}]}`
	l := ledgertest.NewLedger(siteCount, false)
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.AddTable{
		Name: table, Schema: fmt.Sprintf(schemaFormat, "a"),
		ReferenceChecks: []check.Check{{Name: "tails", Floor: 1, Factor: 2}},
	})
	trainSite := func(site string, revision protocol.SchemaRevision) {
		for _, kind := range []protocol.ArtifactKind{protocol.ArtifactGenerator, protocol.ArtifactReference} {
			charge := ledgertest.NewCharge(site, table, kind)
			if revision != protocol.FirstRevision {
				charge.ArtifactID, charge.Revision = ledgertest.MakeDigest(site, kind, revision), revision
			}
			ledgertest.MustExecute(l, ledgertest.GetSitePeer(site), ledger.ChargeArtifact(charge))
		}
	}
	for index := range siteCount {
		trainSite(ledgertest.GetSiteName(index), protocol.FirstRevision)
	}
	for index := range siteCount {
		l.CalibrateSite(ledgertest.GetSiteName(index), table)
	}
	alteration := ledger.AlterTable{Table: table, Revision: 2, Schema: fmt.Sprintf(schemaFormat, "a, b")}
	ledgertest.MustExecute(l, ledgertest.Operator, alteration)

	// As an agent does, a site submits a calibration batch unless it has one that is pending or scored.
	silentSite, sequences := ledgertest.GetSiteName(0), map[string]uint64{}
	advanceCalibration := func(site string) {
		if sequences[site] == 0 || ledger.GetRelease(l, sequences[site]).State == protocol.StateRejected {
			manifest := ledgertest.NewManifest(site, table, fmt.Sprint("calibration-", l.TimeMs))
			manifest.GeneratorID = ledgertest.MakeDigest(site, protocol.ArtifactGenerator, revision)
			manifest.Revision, manifest.IsCalibration = revision, true
			release, err := ledgertest.Execute(l, ledgertest.StorageNode, l.NewRegisterCommand(manifest))
			if protocol.GetCode(err) == protocol.CodeNotReady {
				return
			}
			require.NoError(t, err)
			sequences[site] = release.Sequence
		}
		if ledger.GetRelease(l, sequences[site]).State != protocol.StatePending {
			return
		}
		state, _ := ledger.GetPanel(l, sequences[site])
		for index, validator := range state.ListValidators(len(state.Policy.Validators)) {
			if validator != silentSite && state.DecideState() == protocol.StatePending && !state.HasScore(validator) {
				state.InvitedCount = max(state.InvitedCount, index+1)
				state.Scores = append(state.Scores, l.NewScore(&state, validator, check.Statistics{0}))
			}
		}
		scores := ledger.RecordScores{Sequence: state.Sequence, InvitedCount: state.InvitedCount, Scores: state.Scores}
		ledgertest.MustExecute(l, ledgertest.Coordinator, scores)
		// The leader does this for a panel that has stalled.
		if cancellation := ledger.PlanCalibrationCancellation(l, state.Sequence); cancellation != nil {
			ledgertest.MustExecute(l, ledgertest.Coordinator, *cancellation)
		}
	}
	// The silent site trains first. One more trains in each hour, and all then keep running.
	for hour := range 2 * siteCount {
		if hour < siteCount {
			trainSite(ledgertest.GetSiteName(hour), revision)
		}
		for index := 1; index <= min(hour, siteCount-1); index++ {
			advanceCalibration(ledgertest.GetSiteName(index))
		}
		l.TimeMs += time.Hour.Milliseconds()
	}
	require.Len(t, sequences, siteCount-1)
	revised, err := ledger.GetDirectory(l).FindRevision(table, revision)
	require.NoError(t, err)
	require.True(t, revised.IsCalibrated, "the revision is closed")
}
