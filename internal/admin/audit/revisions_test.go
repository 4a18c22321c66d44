package audit_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
)

const revisedTable = "visits"

func formatRevisedSchema(values string) string {
	return fmt.Sprintf(`{name: visits, kind: table, one_row_per_patient: true, label: y, columns: [
		{name: x, type: category, values: [%s]}, {name: y, type: category, values: [n, y]}]}`, values)
}

// revisedLedger has 12 sites, and so tolerates 2 colluders.
type revisedLedger struct {
	*ledgertest.Ledger
	batchIndexes []int64
}

func (l *revisedLedger) newCharge(
	siteIndex int,
	kind protocol.ArtifactKind,
	revision protocol.SchemaRevision,
) protocol.Charge {
	charge := ledgertest.NewCharge(ledgertest.GetSiteName(siteIndex), revisedTable, kind)
	charge.ArtifactID, charge.Revision = ledgertest.MakeDigest(charge.ArtifactID, revision), revision
	return charge
}

func (l *revisedLedger) trainSites(count int, revision protocol.SchemaRevision) {
	for index := range count {
		for _, kind := range []protocol.ArtifactKind{protocol.ArtifactGenerator, protocol.ArtifactReference} {
			site := ledgertest.GetSitePeer(ledgertest.GetSiteName(index))
			ledgertest.MustExecute(l.Ledger, site, ledger.ChargeArtifact(l.newCharge(index, kind, revision)))
		}
	}
}

func (l *revisedLedger) newManifest(
	siteIndex int,
	revision protocol.SchemaRevision,
	isCalibration bool,
) protocol.Manifest {
	manifest := ledgertest.NewManifest(
		ledgertest.GetSiteName(siteIndex),
		revisedTable,
		fmt.Sprint("r", revision, "-", isCalibration),
	)
	manifest.GeneratorID = l.newCharge(siteIndex, protocol.ArtifactGenerator, revision).ArtifactID
	manifest.Revision, manifest.IsCalibration = revision, isCalibration
	return manifest
}

// publishBatch lets every validator answer with statistic, and returns the release's policy and state.
func (l *revisedLedger) publishBatch(
	manifest protocol.Manifest,
	statistic float64,
) (*protocol.Policy, protocol.ReleaseState) {
	sequence := ledgertest.MustExecute(l.Ledger, ledgertest.StorageNode, l.NewRegisterCommand(manifest)).Sequence
	state, _ := ledger.GetPanel(l, sequence)
	verdict := l.DecideRelease(sequence, check.Statistics{statistic})
	if verdict == protocol.StateAccepted {
		l.batchIndexes = append(l.batchIndexes, ledger.GetRelease(l, sequence).Version-1)
	}
	return state.Policy, verdict
}

func (l *revisedLedger) registerModel(revision protocol.SchemaRevision, previousIndex int64) error {
	file := protocol.Signed[protocol.Manifest]{
		Statement: ledgertest.NewManifest("model", revisedTable, fmt.Sprint(revision)),
	}
	_, err := ledgertest.Execute(l.Ledger, ledgertest.StorageNode, ledger.RegisterModel{
		Table: revisedTable, Revision: revision, SourceIndexes: l.batchIndexes, ColluderCount: 2,
		PreviousModelIndex: previousIndex, Layout: ledgertest.NewRegistration(ledger.GetDirectory(l), file).Layout,
	})
	return err
}

// newRevisedLedger returns a table whose sites have all calibrated and published its first revision.
func newRevisedLedger() *revisedLedger {
	l := &revisedLedger{Ledger: ledgertest.NewLedger(12, true)}
	ledgertest.MustExecute(l.Ledger, ledgertest.Operator, ledger.AddTable{
		Name:            revisedTable,
		Schema:          formatRevisedSchema("a"),
		ReferenceChecks: []check.Check{{Name: "tails", Floor: 1, Factor: 2}},
	})
	l.trainSites(12, protocol.FirstRevision)
	for _, isCalibration := range []bool{true, false} {
		for index := range 12 {
			l.publishBatch(l.newManifest(index, protocol.FirstRevision, isCalibration), 0)
		}
	}
	return l
}

func runRevisionWorkload(t *testing.T) *revisedLedger {
	l := newRevisedLedger()
	alteration := ledger.AlterTable{Table: revisedTable, Revision: 2, Schema: formatRevisedSchema("a, b")}
	ledgertest.MustExecute(l.Ledger, ledgertest.Operator, alteration)
	ledgertest.MustExecute(l.Ledger, ledgertest.Operator, alteration)
	alteration.Schema = formatRevisedSchema("a, c")
	_, err := ledgertest.Execute(l.Ledger, ledgertest.Operator, alteration)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))

	requireRefusal := func(expected protocol.Code, manifest protocol.Manifest) {
		t.Helper()
		_, err := ledger.CheckManifest(l, &manifest, l.TimeMs)
		require.Equal(t, expected, protocol.GetCode(err), err)
	}
	l.trainSites(2, 2)
	requireRefusal(protocol.CodeNotReady, l.newManifest(0, 2, true))
	l.trainSites(10, 2)
	for index := range 10 {
		requireRefusal(protocol.CodeNotReady, l.newManifest(0, 2, false))
		l.publishBatch(l.newManifest(index, 2, true), 0.75)
	}
	disguised := l.newManifest(0, 2, false)
	disguised.Revision = protocol.FirstRevision
	requireRefusal(protocol.CodeUncharged, disguised)
	earlier := l.newManifest(11, protocol.FirstRevision, false)
	earlier.ReleaseID, earlier.ContentDigest = "later", ledgertest.MakeDigest("later")
	policy, verdict := l.publishBatch(earlier, 1.25)
	require.Len(t, policy.Validators, 12)
	require.Equal(t, protocol.StateRejected, verdict, "the first revision keeps its threshold")
	for index := range 10 {
		require.ErrorContains(t, l.registerModel(2, -1), "allow only 1")
		policy, verdict = l.publishBatch(l.newManifest(index, 2, false), 1.25)
		require.Len(t, policy.Validators, 10)
		require.Equal(t, protocol.StateAccepted, verdict)
	}
	require.NoError(t, l.registerModel(2, -1))
	return l
}

func TestAuditVerifiesRevisions(t *testing.T) {
	key, l := newPoolKey(t), runRevisionWorkload(t)
	require.NoError(t, key.verifyExport(key.signExport(t, l, listEvents(l))))
	for expected, edit := range map[string]func(*protocol.Event){
		`value "a" of column "x" is removed`: func(event *protocol.Event) {
			if event.Alteration != nil {
				event.Alteration.Schema = formatRevisedSchema("b")
			}
		},
		"has no revision 2": func(event *protocol.Event) { event.Alteration = nil },
		"validator set": func(event *protocol.Event) {
			if event.Policy != nil && event.Policy.Revision == 2 {
				event.Policy.Validators = event.Policy.Validators[:6]
			}
		},
		"thresholds differ": func(event *protocol.Event) {
			if event.Policy != nil && event.Policy.Revision == 2 {
				event.Policy.ReferenceThresholds = []float64{1}
			}
		},
	} {
		events := listEvents(l)
		for index := range events {
			edit(&events[index])
		}
		require.ErrorContains(t, key.verifyExport(key.signExport(t, l, events)), expected)
	}
}

// Each change opens revision 2, and the next undoes it, with no release in between.
func TestAuditFollowsARevisionThatStaysOpen(t *testing.T) {
	setColluderCount := func(l *revisedLedger, count int) {
		ledgertest.MustExecute(l.Ledger, ledgertest.Operator, ledger.SetColluderCount{ColluderCount: count})
	}
	for name, openRevision := range map[string]func(l *revisedLedger){
		"calibration": func(l *revisedLedger) {
			setColluderCount(l, 2)
			l.publishBatch(l.newManifest(9, 2, true), 0)
		},
		"colluder count": func(l *revisedLedger) {
			l.publishBatch(l.newManifest(9, 2, true), 0)
			setColluderCount(l, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			key, l := newPoolKey(t), newRevisedLedger()
			setColluderCount(l, 3)
			ledgertest.MustExecute(l.Ledger, ledgertest.Operator,
				ledger.AlterTable{Table: revisedTable, Revision: 2, Schema: formatRevisedSchema("a, b")})
			l.trainSites(10, 2)
			for index := range 9 {
				l.publishBatch(l.newManifest(index, 2, true), 0)
			}
			openRevision(l)
			setColluderCount(l, 3)
			_, verdict := l.publishBatch(l.newManifest(0, 2, false), 0)
			require.Equal(t, protocol.StateAccepted, verdict)
			require.NoError(t, key.verifyExport(key.signExport(t, l, listEvents(l))))
		})
	}
}

func TestOnlyACalibrationWithoutSparesIsCancelledForANewValidator(t *testing.T) {
	key, l := newPoolKey(t), newRevisedLedger()
	ledgertest.MustExecute(l.Ledger, ledgertest.Operator,
		ledger.AlterTable{Table: revisedTable, Revision: 2, Schema: formatRevisedSchema("a, b")})
	registerCalibration := func(siteIndex int) uint64 {
		command := l.NewRegisterCommand(l.newManifest(siteIndex, 2, true))
		return ledgertest.MustExecute(l.Ledger, ledgertest.StorageNode, command).Sequence
	}
	cancelCalibration := func(sequence uint64, validatorIndex int) protocol.ReleaseState {
		ledgertest.MustExecute(l.Ledger, ledgertest.Coordinator,
			ledger.CancelCalibration{Sequence: sequence, NewValidator: ledgertest.GetSiteName(validatorIndex)})
		return ledger.GetRelease(l, sequence).State
	}
	l.trainSites(7, 2)
	withoutSpares := registerCalibration(0)
	require.Nil(t, ledger.PlanCalibrationCancellation(l, withoutSpares))
	for _, validatorIndex := range []int{0, 6, 7} {
		require.Equal(t, protocol.StatePending, cancelCalibration(withoutSpares, validatorIndex))
	}
	l.trainSites(9, 2)
	withSpares := registerCalibration(1)
	l.trainSites(10, 2)
	require.Equal(t, protocol.StatePending, cancelCalibration(withSpares, 9))
	require.Equal(t, protocol.StateRejected, cancelCalibration(withoutSpares, 9))
	events := listEvents(l)
	require.NoError(t, key.verifyExport(key.signExport(t, l, events)))
	events[len(events)-1].Verdict.Sequence = withSpares
	require.ErrorContains(t, key.verifyExport(key.signExport(t, l, events)), "gets a verdict without scores")
}

func TestAlterationNeedsClusterVersion5(t *testing.T) {
	l := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion4, 1, false)
	_, err := ledgertest.Execute(l, ledgertest.Operator, ledger.AlterTable{Table: ledgertest.TableName, Revision: 2})
	require.ErrorContains(t, err, "cluster version 5")
}
