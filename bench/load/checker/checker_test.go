package checker

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	testSiteCount     = 60
	testColluderCount = 6
	testQuorum        = 6
	publisher         = "site-00"
)

var testCost = budget.Budget{MicroEpsilon: 1_000_000, PicoDelta: 1000}

func deriveKey(name string) ed25519.PrivateKey {
	seed := digest.Sum([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// newValidHistory has one site that spends its whole cap on two accepted releases, in the
// intervals 100 to 150 and 200 to 250.
func newValidHistory() *history.History {
	directory := &protocol.Directory{ColluderCount: testColluderCount}
	policy := protocol.Policy{
		ColluderCount:        testColluderCount,
		ReferenceThresholds:  []float64{1},
		InspectionThresholds: []float64{1},
	}
	for index := range testSiteCount {
		name := fmt.Sprintf("site-%02d", index)
		policy.Validators = append(policy.Validators, name)
		directory.Members = append(
			directory.Members,
			protocol.Member{Peer: protocol.Peer{Name: name}, SigningKey: deriveKey(name).Public().(ed25519.PublicKey)},
		)
	}
	account := protocol.Account{Balance: protocol.Balance{Cap: budget.Cap{Budget: testCost.Add(testCost)}}}
	h := &history.History{
		Runs:          []history.Run{{RunnerCount: 1, Directory: directory}},
		Sites:         []history.Site{{Name: publisher, Account: account}},
		Policies:      []history.Policy{{Policy: policy}},
		Verifications: []history.Verification{{}},
	}
	for index := range int64(2) {
		account.Charges = append(account.Charges, addAcceptedRelease(h, index))
		account.Spent = protocol.SumCharges(account.Charges...)
	}
	h.Accounts = []history.Account{{Interval: newInterval(900), Site: publisher, Account: account}}
	return h
}

func newInterval(start time.Duration) history.Interval {
	return history.Interval{Start: start, End: start + 10}
}

func addAcceptedRelease(h *history.History, index int64) protocol.Charge {
	start := time.Duration(100 * (index + 1))
	key := history.ReleaseKey{Site: publisher, ReleaseID: fmt.Sprint(index)}
	generator := protocol.Charge{ArtifactID: digest.Digest{1, byte(index)}, Cost: testCost}
	manifest := protocol.Manifest{Site: publisher, ReleaseID: key.ReleaseID, GeneratorID: generator.ArtifactID}
	pending := protocol.Release{
		Manifest:   manifest,
		Sequence:   uint64(index + 1),
		FileDigest: digest.Digest{2, byte(index)},
		State:      protocol.StatePending,
	}
	accepted := pending
	accepted.State = protocol.StateAccepted
	accepted.Version = index + 1
	record := history.Panel{
		Submission: protocol.Submission{
			Sequence:   pending.Sequence,
			Manifest:   manifest,
			Signature:  protocol.Sign(deriveKey(publisher), manifest).Signature,
			FileDigest: pending.FileDigest,
			Inspection: []float64{0},
		},
		Verdicts: []protocol.Verdict{{State: accepted.State, Version: accepted.Version}},
	}
	setScores(h, &record, testQuorum, 0)
	entry := record.Submission.NewEntry(testCost, 0)
	entry.Index = index

	h.Publishes = append(
		h.Publishes,
		history.Publish{Interval: newInterval(start), ReleaseKey: key, Generator: generator, Release: &pending},
	)
	h.Statuses = append(
		h.Statuses,
		history.Status{Interval: newInterval(start + 20), ReleaseKey: key, Release: &accepted},
	)
	h.LatestReads = append(
		h.LatestReads,
		history.LatestRead{Interval: newInterval(start + 40), Version: accepted.Version},
	)
	h.Entries = append(h.Entries, history.Entry{Time: start + 50, Entry: *entry})
	h.Listings = append(
		h.Listings,
		history.Listing{Node: "a", Version: accepted.Version},
		history.Listing{Node: "b", Version: accepted.Version},
	)
	h.Fetches = append(h.Fetches, history.Fetch{ReleaseKey: key, Digest: pending.FileDigest})
	h.Panels = append(h.Panels, record)
	return generator
}

func setScores(h *history.History, record *history.Panel, passCount, failCount int) {
	record.InvitedCount = passCount + failCount
	record.Scores = nil
	for position, name := range panel.DrawValidators(record.Submission.Seed, h.Policies[0].Policy.Validators, publisher, record.InvitedCount) {
		score := protocol.Score{Sequence: record.Submission.Sequence, Validator: name, Statistics: []float64{1}}
		if position >= passCount {
			score.Statistics[0] = 1.01
		}
		record.Scores = append(record.Scores, protocol.NewScoreRecord(protocol.Sign(deriveKey(name), score)))
	}
}

func listMembers(h *history.History, memberCount, colluderCount int) {
	memberSet := protocol.MemberSet{
		Members:       h.Policies[0].Policy.Validators[:memberCount],
		ColluderCount: colluderCount,
	}
	h.Runs[0].Directory.Tables = []protocol.Table{{MemberSet: memberSet}}
}

// repeatPublish appends a later attempt at the first release.
func repeatPublish(h *history.History, code protocol.Code) *history.Publish {
	attempt := h.Publishes[0]
	release := *h.Statuses[0].Release
	attempt.Interval = newInterval(500)
	attempt.Code = code
	attempt.Release = nil
	if code == "" {
		attempt.Release = &release
	}
	h.Publishes = append(h.Publishes, attempt)
	return &h.Publishes[len(h.Publishes)-1]
}

func TestLegalHistoriesPass(t *testing.T) {
	for name, change := range map[string]func(*history.History){
		"duplicate":        func(h *history.History) { repeatPublish(h, "") },
		"refused conflict": func(h *history.History) { repeatPublish(h, protocol.CodeConflict).IsConflict = true },
		"spent budget":     func(h *history.History) { repeatPublish(h, protocol.CodeOverBudget).Generator.ArtifactID[0]++ },
		"unknown outcome without effect": func(h *history.History) {
			attempt := repeatPublish(h, protocol.CodeOutcomeUnknown)
			attempt.ReleaseID = "lost"
			attempt.Generator.ArtifactID = digest.Digest{9}
			h.Statuses = append(h.Statuses, history.Status{Interval: newInterval(800), ReleaseKey: attempt.ReleaseKey})
		},
		"unknown outcome with effect": func(h *history.History) {
			h.Publishes[0].Code = protocol.CodeOutcomeUnknown
			h.Publishes[0].Release = nil
		},
		"table with a lower colluder count": func(h *history.History) {
			listMembers(h, testSiteCount, 1)
			h.Policies[0].Policy.ColluderCount = 1
			setScores(h, &h.Panels[0], 5, 0)
		},
		"outvoted vetoes": func(h *history.History) { setScores(h, &h.Panels[0], 7, 6) },
		"older read within the clock skew": func(h *history.History) {
			h.LatestReads[1].Runner = 1
			h.LatestReads[1].Version = 1
		},
	} {
		h := newValidHistory()
		change(h)
		require.Empty(t, FindViolations(h, 50), name)
	}
}

func TestEachAnomalyIsReported(t *testing.T) {
	for _, test := range []struct {
		promise Promise
		message string
		change  func(*history.History)
	}{
		{PromiseDurability, "cannot be fetched", func(h *history.History) { h.Fetches[0].Code = protocol.CodeUnavailable }},
		{PromiseDurability, "has digest", func(h *history.History) { h.Fetches[0].Digest[0]++ }},
		{PromiseDurability, "not found", func(h *history.History) { h.Statuses[0].Release = nil }},

		{PromiseBudget, "its cap is", func(h *history.History) { h.Entries[0].Entry.GeneratorCost.MicroEpsilon++ }},
		{PromiseBudget, "its artifacts cost", func(h *history.History) { h.Accounts[0].Account.Spent.MicroEpsilon *= 2 }},
		{PromiseBudget, "not linearizable", func(h *history.History) { h.Accounts[0].Account = h.Sites[0].Account }},
		{PromiseBudget, "not linearizable", func(h *history.History) { repeatPublish(h, protocol.CodeOverBudget) }},
		{PromiseBudget, "not linearizable", func(h *history.History) { repeatPublish(h, "").Generator.ArtifactID[0]++ }},

		{PromiseReleaseID, "not linearizable", func(h *history.History) { repeatPublish(h, "").Release.Sequence++ }},
		{PromiseReleaseID, "not linearizable", func(h *history.History) { repeatPublish(h, "").IsConflict = true }},
		{PromiseReleaseID, "not linearizable", func(h *history.History) { repeatPublish(h, protocol.CodeConflict) }},
		{PromiseReleaseID, "not linearizable", func(h *history.History) { h.Publishes[0].Code, h.Publishes[0].Release = protocol.CodeOverloaded, nil }},
		{PromiseReleaseID, "at indexes 0 and 1", func(h *history.History) { h.Entries[1].Entry.ReleaseID = "0" }},

		{PromiseVersions, "was read both as", func(h *history.History) { h.Entries[1].Entry.Index = 0 }},
		{PromiseVersions, "differs between", func(h *history.History) { h.Listings[0].Root = "fork" }},
		{PromiseVersions, "readable from 1 nodes", func(h *history.History) { h.Listings[0].Code = protocol.CodeUnavailable }},
		{PromiseVersions, "a reader at version", func(h *history.History) {
			h.Reads = []history.Read{{Outcome: history.Outcome{Code: history.CodeUnverifiable}}}
		}},
		{PromiseVersions, "a read of latest", func(h *history.History) { h.LatestReads[1].Version = 1 }},

		{PromiseScreening, "is rejected, but", func(h *history.History) { h.Statuses[0].Release.State = protocol.StateRejected }},
		{PromiseScreening, "still pending", func(h *history.History) { repeatPublish(h, "").Release = h.Publishes[0].Release }},
		{PromiseScreening, "is not in the log", func(h *history.History) { h.Entries = h.Entries[1:] }},
		{PromiseScreening, "differs from release", func(h *history.History) { h.Entries[0].Entry.FileDigest[0]++ }},
		{PromiseScreening, "saw no acceptance", func(h *history.History) { h.Statuses = h.Statuses[1:] }},

		{PromiseQuorum, "at least 6", func(h *history.History) { setScores(h, &h.Panels[0], 5, 0) }},
		{PromiseQuorum, "at least 7", func(h *history.History) { setScores(h, &h.Panels[0], 6, 1) }},
		{PromiseQuorum, "8 failing", func(h *history.History) { setScores(h, &h.Panels[0], 8, 8) }},
		{PromiseQuorum, "at least 10", func(h *history.History) { h.Panels[0].InvitedCount = 40 }},
		{PromiseQuorum, "no member", func(h *history.History) { listMembers(h, testSiteCount-1, testColluderCount) }},
		{PromiseQuorum, "at least 7", func(h *history.History) { listMembers(h, testSiteCount, 12) }},
		{PromiseQuorum, "scored twice", func(h *history.History) { h.Panels[0].Scores[1] = h.Panels[0].Scores[0] }},
		{PromiseQuorum, "without an invitation", func(h *history.History) { h.Panels[0].Submission.Seed[0]++ }},
		{PromiseQuorum, "signature", func(h *history.History) { h.Panels[0].Scores = h.Panels[1].Scores }},
		{PromiseQuorum, "signature", func(h *history.History) { h.Panels[0].Scores[0].SummaryDigest[0]++ }},
		{PromiseQuorum, "failed inspection", func(h *history.History) { h.Panels[0].Submission.Inspection[0] = 2 }},
		{PromiseQuorum, "not its only verdict", func(h *history.History) { h.Panels = h.Panels[1:] }},

		{PromiseNoCrash, "exited", func(h *history.History) { h.Crashes = []history.Crash{{Message: "exited"}} }},
		{PromiseEvidence, "never fetched", func(h *history.History) { h.Fetches = nil }},
		{PromiseEvidence, "runner 1 is missing", func(h *history.History) { h.Runs[0].RunnerCount = 2 }},
	} {
		h := newValidHistory()
		test.change(h)
		violations := FindViolations(h, 50)
		require.True(t, slices.ContainsFunc(violations, func(violation Violation) bool {
			return violation.Promise == test.promise && strings.Contains(violation.Message, test.message)
		}), "expected %s %q in %v", test.promise, test.message, violations)
	}
}

func TestLatestSweepAgreesWithLinearizabilitySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	resultCounts := map[int]int{}
	for range 3000 {
		sweep := checker{new(history.History), map[Promise][]string{}}
		search := checker{nil, map[Promise][]string{}}
		var operations []porcupine.Operation
		for range 8 {
			start := time.Duration(random.IntN(40))
			read := history.LatestRead{Interval: newInterval(start), Version: int64(start)/10 + random.Int64N(3)}
			sweep.LatestReads = append(sweep.LatestReads, read)
			operations = append(
				operations,
				newOperation(
					read.Interval,
					func(version int64) (int64, bool) { return read.Version, read.Version >= version },
				),
			)
		}
		sweep.checkLatest(0)
		checkLinearizability(&search, PromiseVersions, "latest", int64(0), operations)
		require.Len(t, sweep.violations, len(search.violations))
		resultCounts[len(search.violations)]++
	}
	require.Greater(t, min(resultCounts[0], resultCounts[1]), 300)
}
