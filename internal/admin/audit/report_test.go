package audit_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/test/slowtest"
)

// reportRecall applies the recall that selectRecall builds from the newest accepted batch, and returns the row
// of that batch's generator, and its site.
func reportRecall(
	t *testing.T, selectRecall func(batch *protocol.Manifest) ledger.Recall,
) (*audit.ArtifactReport, *audit.SiteReport) {
	store := runWorkload(1, 400).(kv.ReadWriter)
	var batch *protocol.Manifest
	for sequence := range ledger.GetLastSequence(store) {
		if release := ledger.GetRelease(store, sequence+1); release.State == protocol.StateAccepted {
			batch = &release.Manifest
		}
	}
	require.NotNil(t, batch)
	recall := selectRecall(batch)
	recall.RequestID, recall.Site, recall.Reason = "last", batch.Site, "poison"
	events := listEvents(store)
	command := ledger.EncodeCommand(ledgertest.Operator, events[len(events)-1].TimeMs, recall)
	ledgertest.NewSignedWorkload(1, 12).Apply(store, command)
	key := newPoolKey(t)
	report, err := audit.Verify(bytes.NewReader(key.signExport(t, store, listEvents(store))), key.verifier,
		func(*audit.Release) {})
	require.NoError(t, err)
	require.True(t, report.SelectSite(batch.Site))
	site := report.Sites[0]
	return site.Artifacts[slices.IndexFunc(site.Artifacts, func(artifact *audit.ArtifactReport) bool {
		return artifact.ArtifactID == batch.GeneratorID
	})], site
}

func TestGeneratorCountsRecallsOfItsSiteAndTable(t *testing.T) {
	for _, selectRecall := range []func(*protocol.Manifest) ledger.Recall{
		func(*protocol.Manifest) ledger.Recall { return ledger.Recall{} },
		func(batch *protocol.Manifest) ledger.Recall { return ledger.Recall{Table: batch.Table} },
	} {
		generator, _ := reportRecall(t, selectRecall)
		require.Positive(t, generator.RecalledCount)
		require.Equal(t, generator.AcceptedCount, generator.RecalledCount)
	}
}

func TestGeneratorCountsARecallByReleaseID(t *testing.T) {
	generator, site := reportRecall(t, func(batch *protocol.Manifest) ledger.Recall {
		return ledger.Recall{ReleaseID: batch.ReleaseID}
	})
	require.Len(t, site.RecalledReleaseIDs, 1)
	require.EqualValues(t, 1, generator.RecalledCount)
}

func (a *auditor) applyRecall(recall ledger.Recall) {
	events := listEvents(a.store)
	version := poollog.GetVersion(a.store)
	recall.RequestID, recall.Reason = fmt.Sprint("recall-", version), "poison"
	a.workload.Apply(a.store, ledger.EncodeCommand(ledgertest.Operator, events[len(events)-1].TimeMs, recall))
	require.Equal(a.t, version+1, poollog.GetVersion(a.store))
}

// recallRandomReleases recalls releases by ID, some repeatedly, and returns the states that they had.
func (a *auditor) recallRandomReleases(random *rand.Rand) (states []protocol.ReleaseState) {
	for sequence := range ledger.GetLastSequence(a.store) {
		if random.IntN(5) == 0 {
			release := ledger.GetRelease(a.store, sequence+1)
			a.applyRecall(ledger.Recall{Site: release.Site, ReleaseID: release.ReleaseID})
			states = append(states, release.State)
		}
	}
	return states
}

// requirePoolRecallCounts compares each RecalledCount with the pool log, and returns their sum.
func requirePoolRecallCounts(t *testing.T, store kv.Reader, report *audit.Report) (totalCount int64) {
	var entries []*protocol.Entry
	for index := range poollog.GetVersion(store) {
		entry, err := poollog.GetEntry(store, index)
		require.NoError(t, err)
		entries = append(entries, entry)
	}
	for _, site := range report.Sites {
		for _, artifact := range site.Artifacts {
			var expected int64
			for _, entry := range entries {
				if entry.Site == site.Name && entry.GeneratorID == artifact.ArtifactID &&
					slices.ContainsFunc(entries, entry.IsRecalledBy) {
					expected++
				}
			}
			require.Equal(t, expected, artifact.RecalledCount, "generator %s of %s", artifact.ArtifactID, site.Name)
			totalCount += expected
		}
	}
	return totalCount
}

func TestRecalledCountsAgreeWithThePoolLog(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed, bufferedKeyCount := range []int{1, 50, 1 << 19} {
		t.Run(fmt.Sprint(bufferedKeyCount, " buffered keys"), func(t *testing.T) {
			audit.LimitKeyBuffer(t, bufferedKeyCount)
			a := newAuditor(t, uint64(seed))
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			var states []protocol.ReleaseState
			for range 5 {
				a.applyCommands(80)
				states = append(states, a.recallRandomReleases(random)...)
				a.applyRecall(ledger.Recall{Site: ledgertest.GetSiteName(random.IntN(12))})
				a.addParts(1)
				for _, checkpointDirectory := range []string{"", a.checkpointDirectory} {
					report, err := audit.VerifyParts(a.directory, checkpointDirectory, a.key.verifier, io.Discard)
					require.NoError(t, err)
					requirePoolRecallCounts(t, a.store, report)
				}
			}
			require.Subset(t, states,
				[]protocol.ReleaseState{protocol.StateAccepted, protocol.StateRejected, protocol.StatePending})
		})
	}
}

func TestRecallByReleaseIDFindsABatchOfAnOutdatedCheckpoint(t *testing.T) {
	for _, version := range []int{1, 2} {
		a := newAuditor(t, 3)
		a.addParts(6)
		require.NoError(t, a.verifyParts())
		audit.DowngradeCheckpoint(t, a.checkpointDirectory, version)
		a.recallRandomReleases(rand.New(rand.NewPCG(1, 0)))
		a.addParts(1)
		report, err := audit.VerifyParts(a.directory, a.checkpointDirectory, a.key.verifier, io.Discard)
		require.NoError(t, err)
		require.Positive(t, requirePoolRecallCounts(t, a.store, report))
	}
}

func TestFailedAttemptDoesNotChangeRecalledCounts(t *testing.T) {
	audit.LimitKeyBuffer(t, 2)
	a := newAuditor(t, 3)
	a.addParts(3)
	a.applyCommands(90)
	a.recallRandomReleases(rand.New(rand.NewPCG(1, 0)))
	a.addParts(1)
	original := a.readPart(3)
	a.replacePart(3, original[:len(original)-10])
	require.ErrorContains(t, a.verifyParts(), "truncated or damaged")
	a.replacePart(3, original)
	report, err := audit.VerifyParts(a.directory, a.checkpointDirectory, a.key.verifier, io.Discard)
	require.NoError(t, err)
	require.Positive(t, requirePoolRecallCounts(t, a.store, report))
}

// applyUntilAcceptance returns all events, of which the last has the verdict.
func (a *auditor) applyUntilAcceptance() (events []protocol.Event, verdict *protocol.Verdict) {
	for verdict == nil || verdict.State != protocol.StateAccepted {
		a.applyCommands(1)
		events = listEvents(a.store)
		verdict = events[len(events)-1].Verdict
	}
	return events, verdict
}

func TestRecoveredRecallCountsARecoveredAcceptance(t *testing.T) {
	a := newAuditor(t, 1)
	events, verdict := a.applyUntilAcceptance()
	batch, err := poollog.GetEntry(a.store, verdict.Version-1)
	require.NoError(t, err)
	a.applyRecall(ledger.Recall{Site: batch.Site, ReleaseID: batch.ReleaseID})
	recall, err := poollog.GetEntry(a.store, verdict.Version)
	require.NoError(t, err)
	index := uint64(len(events) - 1)
	events = append(events[:index],
		protocol.Event{Index: index, Restore: protocol.RestoreStarted},
		protocol.Event{Index: index + 1, Restore: protocol.RestoreRecovered, Entry: batch, Verdict: verdict},
		protocol.Event{Index: index + 2, Restore: protocol.RestoreRecovered, Entry: recall},
	)
	report, err := audit.Verify(bytes.NewReader(a.key.signExport(t, a.store, events)), a.key.verifier, nil)
	require.NoError(t, err)
	require.EqualValues(t, 1, requirePoolRecallCounts(t, a.store, report))
}

// See journal/bugs/keys/audit-report-omitted-recalls.md.
func TestGeneratorCountsABatchWhoseSubmissionWasLost(t *testing.T) {
	a := newAuditor(t, 1)
	events, verdict := a.applyUntilAcceptance()
	batch, err := poollog.GetEntry(a.store, verdict.Version-1)
	require.NoError(t, err)
	countAcceptedBatches := func(keptEventCount int, recoveredVerdict *protocol.Verdict) (acceptedCount int) {
		index := uint64(keptEventCount)
		restored := slices.Concat(events[:index], []protocol.Event{
			{Index: index, Restore: protocol.RestoreStarted},
			{Index: index + 1, Restore: protocol.RestoreRecovered, Entry: batch, Verdict: recoveredVerdict},
		})
		report, err := audit.Verify(bytes.NewReader(a.key.signExport(t, a.store, restored)), a.key.verifier, nil)
		require.NoError(t, err)
		for _, site := range report.Sites {
			for _, artifact := range site.Artifacts {
				acceptedCount += int(artifact.AcceptedCount)
			}
		}
		return acceptedCount
	}
	require.Equal(t, 1, countAcceptedBatches(len(events)-1, verdict))

	acceptedCount := countAcceptedBatches(slices.IndexFunc(events, func(event protocol.Event) bool {
		return event.Submission != nil && event.Submission.Sequence == verdict.Sequence
	}), nil)
	require.Equal(t, 1, acceptedCount)
}

func TestRecallAfterANewPoolAppliesToALaterCharge(t *testing.T) {
	l := ledgertest.NewLedger(7, true)
	l.CalibrateTable()
	token, site := ledgertest.MakeDigest("token"), ledgertest.GetSitePeer("lost")
	ledgertest.MustExecute(l, ledgertest.Coordinator, ledger.Restore{NewPool: &ledger.NewPool{
		ID: "pool", Key: "pool+key", Lineage: 1, Operator: ledgertest.Operator.Name, TokenDigest: token,
	}})
	ledgertest.MustExecute(l, ledgertest.Anonymous,
		ledger.Join{Name: ledgertest.Operator.Name, TokenDigest: token, KeyDigest: token})
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.Invite{Peer: site, Cap: ledgertest.SiteCap})
	charge := ledgertest.NewCharge(site.Name, ledgertest.TableName, protocol.ArtifactGenerator)
	ledgertest.MustExecute(l, ledgertest.Operator,
		ledger.Recall{RequestID: "recall", Site: site.Name, GeneratorID: charge.ArtifactID, Reason: "poison"})
	l.JoinSite(site.Name)
	ledgertest.MustExecute(l, site, ledger.ChargeArtifact(charge))
	ledgertest.MustExecute(l, site, ledger.ConfirmCharges{RestoreID: 1})
	manifest := ledgertest.NewManifest(site.Name, ledgertest.TableName, "after")
	ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(manifest))

	key := newPoolKey(t)
	report, err := audit.Verify(bytes.NewReader(key.signExport(t, l, listEvents(l))), key.verifier, nil)
	require.NoError(t, err)
	require.True(t, report.SelectSite(site.Name))
	require.True(t, report.Sites[0].Artifacts[0].IsRecalled)
}
