package ledger_test

import (
	"fmt"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// countingStore counts each record that is looked up or scanned.
type countingStore struct {
	kv.ReadWriter
	readCount int
}

func (s *countingStore) Get(key []byte) []byte {
	s.readCount++
	return s.ReadWriter.Get(key)
}

func (s *countingStore) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range s.ReadWriter.Scan(start, end) {
			if s.readCount++; !yield(key, value) {
				return
			}
		}
	}
}

// replicaLedger applies commands as a replica does, and keeps the read count of the last one.
type replicaLedger struct {
	*viewLedger
	prefetcher *ledger.Prefetcher
	readCount  int
}

func newReplicaLedger(t *testing.T, store kv.ReadWriter) *replicaLedger {
	l := &ledgertest.Ledger{ReadWriter: store, TimeMs: 1_900_000_000_000}
	return &replicaLedger{viewLedger: &viewLedger{Ledger: l, t: t}, prefetcher: newPrefetcher(store, nil)}
}

func applyAtReplica[Value any](l *replicaLedger, actor protocol.Peer, command ledger.Command[Value]) Value {
	store := &countingStore{ReadWriter: l.ReadWriter}
	result := l.prefetcher.Apply(store, ledger.EncodeCommand(actor, l.TimeMs, command))
	require.NoError(l.t, result.Err)
	l.readCount = store.readCount
	return result.Value.(Value)
}

func (l *replicaLedger) applyEntry(entry ledger.BlockEntry) ledger.BlockResult {
	entry.Node, entry.VerifiedRevision = ledgertest.StorageNode.Name, ledger.GetRevision(l)
	result := applyAtReplica(l, ledgertest.Coordinator, ledger.Block{entry})[0]
	require.NoError(l.t, result.Err)
	return result
}

// submitRelease registers a batch, and returns a function that adds the scores of all invited validators.
func (l *replicaLedger) submitRelease(siteIndex int, releaseID string, isCalibration bool) func(check.Statistics) {
	manifest := ledgertest.NewManifest(ledgertest.GetSiteName(siteIndex), ledgertest.TableName, releaseID)
	manifest.IsCalibration = isCalibration
	state := l.applyEntry(ledger.BlockEntry{Registration: new(l.NewRegisterCommand(manifest))}).Panel
	return func(statistics check.Statistics) {
		scores := ledger.RecordScores{Sequence: state.Sequence}
		for _, validator := range state.ListValidators(state.GetRules().ValidatorCount) {
			if state.DecideState() == protocol.StatePending {
				scores.InvitedCount++
				scores.Scores = append(scores.Scores, l.NewScore(state, validator, statistics))
				state.InvitedCount, state.Scores = scores.InvitedCount, scores.Scores
			}
		}
		require.Nil(l.t, l.applyEntry(ledger.BlockEntry{Scores: &scores, ContentDigest: &manifest.ContentDigest}).Panel)
	}
}

// newSizedLedger returns an alliance with a served model, whose last two sites have not published. Site 0 has published
// from two generators, and site 1 has roundCount times 64 batches and as many recalls. All of them are sealed.
func newSizedLedger(t *testing.T, siteCount, roundCount int) *viewLedger {
	l := &viewLedger{Ledger: ledgertest.NewLedger(siteCount, false), t: t}
	for index := range siteCount {
		l.CalibrateSite(ledgertest.GetSiteName(index), ledgertest.TableName)
	}
	for index := range siteCount - 2 {
		l.publishBatch(index, "first")
	}
	sources := l.batchIndexes
	for index := range 64 * roundCount {
		id := fmt.Sprint("lost-", index)
		l.publishBatch(1, id)
		ledgertest.MustExecute(l.Ledger, ledgertest.Operator,
			ledger.Recall{RequestID: id, Site: ledgertest.GetSiteName(1), ReleaseID: id, Reason: "test"})
	}
	site := ledgertest.GetSiteName(0)
	charge := ledgertest.NewCharge(site, ledgertest.TableName, protocol.ArtifactGenerator)
	manifest := ledgertest.NewManifest(site, ledgertest.TableName, "second")
	charge.ArtifactID, manifest.GeneratorID = secondGeneratorID, secondGeneratorID
	ledgertest.MustExecute(l.Ledger, ledgertest.GetSitePeer(site), ledger.ChargeArtifact(charge))
	sequence := ledgertest.MustExecute(l.Ledger, ledgertest.StorageNode, l.NewRegisterCommand(manifest)).Sequence
	l.DecideRelease(sequence, passing)
	l.batchIndexes = append([]int64{poollog.GetVersion(l) - 1}, sources[1:]...)
	l.registerModel(l.batchIndexes)
	seal := ledgertest.Tiles{}.PlanSeal(l, protocol.TileLeaves, ledger.MaxTileRecordCount)
	ledgertest.MustExecute(l.Ledger, ledgertest.Coordinator, *seal)
	return l
}

var secondGeneratorID = ledgertest.MakeDigest("second generator")

type readCountCase struct {
	// readsEachSite marks a command whose input or effect concerns all sites. No site can cause one.
	readsEachSite    bool
	readsEachRecall  bool
	applyLastCommand func(l *replicaLedger, siteCount int)
}

func newOperatorCase[Value any](readsEachSite bool, command ledger.Command[Value]) readCountCase {
	return readCountCase{readsEachSite: readsEachSite, applyLastCommand: func(l *replicaLedger, _ int) {
		applyAtReplica(l, ledgertest.Operator, command)
	}}
}

func listReadCountCases() map[string]readCountCase {
	site, late := ledgertest.GetSiteName(0), ledgertest.GetSitePeer("late")
	token := ledgertest.MakeDigest("late token")
	invite := ledger.Invite{Peer: late, TokenDigest: token, Cap: ledgertest.SiteCap}
	joinSite := func(l *replicaLedger, _ int) {
		applyAtReplica(l, ledgertest.Operator, invite)
		applyAtReplica(l, ledgertest.Anonymous, ledger.Join{
			Name: late.Name, TokenDigest: token, KeyDigest: token, SigningKey: ledgertest.GetPublicKey(late.Name),
		})
	}
	changeThresholds := func(l *replicaLedger, statistics check.Statistics) {
		l.TimeMs += ledger.RecalibrationInterval.Milliseconds()
		for index, revision := 0, ledger.GetRevision(l); ledger.GetRevision(l) == revision; index++ {
			l.submitRelease(index, fmt.Sprint("calibration-", revision), true)(statistics)
		}
	}
	newRecall := func(recall ledger.Recall) readCountCase {
		recall.RequestID, recall.Site, recall.Reason = "recall", site, "test"
		return newOperatorCase(false, recall)
	}
	checks := []check.Check{
		{Name: "label_scan", Floor: 1},
		{Name: "tails", Floor: 1},
		{Name: "new", Floor: 1, Factor: 2},
	}
	return map[string]readCountCase{
		"invite": newOperatorCase(false, invite),
		"join":   {applyLastCommand: joinSite},
		"charge a reference": {applyLastCommand: func(l *replicaLedger, siteCount int) {
			joinSite(l, siteCount)
			charge := ledgertest.NewCharge(late.Name, ledgertest.TableName, protocol.ArtifactReference)
			applyAtReplica(l, late, ledger.ChargeArtifact(charge))
		}},
		"calibration": {
			applyLastCommand: func(l *replicaLedger, _ int) { changeThresholds(l, check.Statistics{5, 5}) },
		},
		"registration with new thresholds": {applyLastCommand: func(l *replicaLedger, _ int) {
			changeThresholds(l, check.Statistics{0.75, 0.75})
			changeThresholds(l, check.Statistics{5, 5})
			l.submitRelease(0, "new", false)
		}},
		"acceptance": {applyLastCommand: func(l *replicaLedger, _ int) { l.submitRelease(0, "new", false)(passing) }},
		"rejection":  {applyLastCommand: func(l *replicaLedger, _ int) { l.submitRelease(0, "new", false)(failing) }},
		"new publisher": {applyLastCommand: func(l *replicaLedger, siteCount int) {
			l.submitRelease(siteCount-2, "new", false)(passing)
			l.submitRelease(siteCount-1, "new", false)(passing)
		}},
		"abort attempts": {applyLastCommand: func(l *replicaLedger, _ int) {
			applyAtReplica(l, ledgertest.StorageNode, ledger.AbortAttempts{{FileDigest: token}})
		}},
		"seal": {applyLastCommand: func(l *replicaLedger, _ int) {
			applyAtReplica(l, ledgertest.Coordinator, *ledgertest.Tiles{}.PlanSeal(l, protocol.TileReleases, 16))
		}},
		"recall a release":   newRecall(ledger.Recall{ReleaseID: "second"}),
		"recall a generator": newRecall(ledger.Recall{GeneratorID: secondGeneratorID}),
		"recall a site":      newRecall(ledger.Recall{}),
		"set limits":         newOperatorCase(false, ledger.SetLimits{Site: site, QuotaBytes: 1 << 50}),
		"replace a key": newOperatorCase(false,
			ledger.ReplaceKey{Peer: ledgertest.GetSitePeer(site), TokenDigest: token}),
		"add a table": newOperatorCase(false, ledger.AddTable{Name: "new", Schema: "{}", ReferenceChecks: checks}),
		"alter a table": newOperatorCase(true,
			ledger.AlterTable{Table: ledgertest.TableName, Revision: 2, Schema: `{"new": 1}`}),
		"suspend": newOperatorCase(true,
			ledger.SetSuspension{Name: site, IsSuspended: true, IgnoresCalibrations: true, Reason: "test"}),
		"set the colluder count": newOperatorCase(true, ledger.SetColluderCount{ColluderCount: 17}),
		"register a model": {
			readsEachSite:   true,
			readsEachRecall: true,
			applyLastCommand: func(l *replicaLedger, _ int) {
				applyAtReplica(l, ledgertest.StorageNode, l.planModel(l.batchIndexes))
			},
		},
	}
}

// Every replica applies a command on the goroutine that also sends its heartbeats.
func TestReadsOfACommandDoNotGrowWithSitesOrHistory(t *testing.T) {
	t.Parallel()
	const siteCount, addedSiteCount, addedRoundCount = 41, 120, 15
	// An append to the pool log reads a hash for each complete subtree, and larger panels have more voters.
	const tolerance = 12
	base, wide := newSizedLedger(t, siteCount, 1), newSizedLedger(t, siteCount+addedSiteCount, 1)
	long := newSizedLedger(t, siteCount, 1+addedRoundCount)
	for name, testCase := range listReadCountCases() {
		t.Run(name, func(t *testing.T) {
			countReads := func(initial *viewLedger, siteCount int) int {
				l := newReplicaLedger(t, initial.ReadWriter.(*kv.Memory).Clone())
				l.batchIndexes = initial.batchIndexes
				testCase.applyLastCommand(l, siteCount)
				return l.readCount
			}
			limit := countReads(base, siteCount) + tolerance
			wideLimit, longLimit := limit, limit
			if testCase.readsEachSite {
				wideLimit += 8 * addedSiteCount
			}
			if testCase.readsEachRecall {
				longLimit += 2 * 64 * addedRoundCount
			}
			require.LessOrEqual(t, countReads(wide, siteCount+addedSiteCount), wideLimit, "with more sites")
			require.LessOrEqual(t, countReads(long, siteCount), longLimit, "with a longer history")
		})
	}
}
