package simulation

import (
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/overlaytest"
)

var plantsBugs = flag.Bool(
	"planted-bugs",
	false,
	"compile package core with each planted bug, and expect the tests to fail",
)

const (
	acceptor  = "../../recovery/acceptor.go"
	candidate = "../../recovery/candidate.go"
	obstacle  = "../../recovery/obstacle.go"
	reports   = "../../recovery/epoch.go"
	restore   = "../../recovery/restore.go"
	tracker   = "../../recovery/tracker.go"
)

// mutantTests names the test that must catch each mutant of the model, and some other bugs. Any test may catch the rest.
var mutantTests = map[string]string{
	"waive-archives":             "TestCommandIsNotAcknowledgedWithoutTheArchives",
	"count-declared-nodes":       "TestDeclarationReplacesNoMajority",
	"count-earlier-epoch":        "TestEntryOfAnEarlierEpochIsNotAcknowledgedByItself",
	"ignore-promise":             "TestArchivesThatHavePromisedDoNotCountForTheOldLeader",
	"delete-before-copy":         "TestInterruptedCopyOfTheStateKeepsTheLog",
	"one-round":                  "TestPromiseCountsOnlyIfOneIncarnationGivesItTwice",
	"adopt-longest-log":          "TestLaterEpochOutranksALongerLog",
	"count-blank-disks":          "TestEmptyDisksInBothTiersAreNotAFreshStart",
	"skip-coordinator-majority":  "TestMinorityOfTheCoordinatorsBeginsNoEpoch",
	"use-own-configuration":      "TestVotersAreThoseOfTheAdoptedLog",
	"skip-barrier":               "TestRestartedArchiveCountsOnlyAfterABarrier",
	"continue-epoch":             "TestOldDisksAfterAPowerCutWaitForTheSilentNodes",
	"overlap-changes":            "TestChangeOfVotersWaitsUntilThePreviousOneIsAcknowledged",
	"change-before-first-entry":  "TestChangeOfVotersWaitsUntilTheEpochIsAcknowledged",
	"timeout-beside-an-old-disk": "TestOldDisksAfterAPowerCutWaitForTheSilentNodes",
	"forget-changes-of-voters":   "TestSchedulesWithGrowth",
	"restore-never-lapses":       "TestSchedulesWithRestores",

	"evidence does not prevent a copy":   "TestLaterEpochReplacesNoLogWithAnAcknowledgedEntryThatItLacks",
	"restore gives up later epochs":      "TestRestoreNeitherReplacesALaterHistoryNorStopsForIt",
	"restore confirmed at once":          "TestRestoreThatOneArchiveHoldsReplacesNoLaterHistory",
	"restore does not wait for evidence": "TestRestoreLeavesTimeForEvidenceFromOtherNodes",
	"lapsed restore counts as data":      "TestCoordinatorWhoseRestoreHasLapsedIsBlank",
}

// plantedBugs are edits to files, whose paths are relative to package core.
// They are compiled through an overlay, so
// the product holds no switch that disables a safeguard.
var plantedBugs = []struct{ name, file, original, replacement string }{
	// The mutants of the model, under its names.
	{
		"waive-archives",
		"epoch.go",
		"leader.archives.Tick()",
		"leader.archives.Tick(); n.config.OnAcknowledged(n.log.metadata.Applied.Index)",
	},
	{"count-earlier-epoch", tracker, " && request.SyncedIndex >= t.first.Index {", " {"},
	{"ignore-promise", acceptor, "return max(a.stored.Promise, GetEpoch(end.Term))", "return GetEpoch(end.Term)"},
	{
		"delete-before-copy",
		"copy.go",
		"	stagePairs(n.log.store, state.Pairs, chunk.Sequence == 0)",
		"if stored := n.log.metadata; stored.Last != stored.Applied { n.log.update(true, func(t Transaction) { n.log.resetTo(t, stored.Applied) }) }\n" +
			"stagePairs(n.log.store, state.Pairs, chunk.Sequence == 0)",
	},
	{"one-round", candidate, "case c.request.Round == 1:", "case false:"},
	{
		"adopt-longest-log",
		"../../../protocol/archive.go",
		"cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index),",
		"cmp.Compare(p.Index, other.Index), cmp.Compare(p.Term, other.Term),",
	},
	{"count-blank-disks", reports, "{ return !report.IsBlank }", "{ return true }"},
	{
		"skip-coordinator-majority", reports, "HasQuorum: reports.hasMajority(voters.Coordinators, hasAnswered) &&",
		"HasQuorum: reports.hasMajority(voters.Archives, hasAnswered) ||",
	},
	{
		"use-own-configuration", "epoch.go", "Archives: protocol.ListNames(last.Archives),",
		`Archives: []string{"storage-1", "storage-2", "storage-3"},`,
	},
	{"skip-barrier", tracker, "case slices.Contains(t.admitted, node.incarnation):", "case true:"},
	{
		"continue-epoch", "node.go", "	node.recordMembers()\n",
		"node.recordMembers(); if stored.HasRecovered { node.startRaft(0) }\n",
	},
	{
		"overlap-changes",
		"epoch.go",
		"(isFirst || isMembershipEntry(entry)) {\n\t\t\tleader.changeIndex = entry.GetIndex()",
		"(isFirst || isMembershipEntry(entry)) {\nif isFirst { leader.changeIndex = entry.GetIndex() }",
	},
	{
		"change-before-first-entry",
		"epoch.go",
		"leader.changeIndex = entry.GetIndex()",
		"if !isFirst { leader.changeIndex = entry.GetIndex() }",
	},
	{"count-declared-nodes", obstacle, "if !tally.HasQuorum {", "if false {"},
	{"timeout-beside-an-old-disk", obstacle, "return tally.IsRecovered ||", "return true ||"},
	{"forget-changes-of-voters", candidate, "if !c.host.HasEntry(reports[name].VoterChange) {", "if false {"},
	{"restore-never-lapses", restore, "if !r.IsUnusedRestore(report) {", "if true {"},

	{
		"coordinator ignores its promise",
		"barrier.go",
		"} else if n.copier != nil",
		"} else if n.copier == nil || !n.copier.isJoining() {\nminEpoch = 0\n} else if n.copier != nil",
	},
	{
		"newer log not adopted",
		candidate,
		"case own.End.IsBefore(c.answers.maskLapsedRestores().FindNewest().End):",
		"case false:",
	},
	{
		"barrier not awaited",
		"barrier.go",
		"	if current.isCommitted {\n\t\tn.sendAdmission",
		"if true {\nn.sendAdmission",
	},
	{"conflicting state kept", "export.go", " || chunk.LacksApplied {", " {"},
	{
		"deposed leader sends no acknowledgment",
		"agreement.go",
		"if isLeaderMessage(message.Raft) {",
		"if n.leadership != nil {",
	},
	{"declaration of an earlier wait", obstacle, "if request.WaitID == c.waitID {", "if true {"},
	{"evidence does not prevent a copy", "evidence.go", "if !lacksAcknowledged || !lacksLast {", "if true {"},
	{"restore gives up later epochs", restore, "return restore == nil ||", "return true ||"},
	{"restore confirmed at once", restore, "return restore == nil ||", "return restore == nil || restore.IsFencing ||"},
	{"restore does not wait for evidence", candidate, "isDue && !isSurveying", "isDue || isSurveying && false"},
	{"lapsed restore counts as data", "install.go", "applied.Lineage, false, false", "applied.Lineage, true, false"},
	{"witness ignored", tracker, "t.witnesses[name] = true", "isLogComplete = true"},
	{"vote counts for any incarnation", "raft.go", "envelope.ReplyTo = receiver.candidateIncarnation", ""},
	{"log not synced", "sync.go", "n.logSync.writtenNumber++", ""},
	{
		"sync covers later writes", "sync.go",
		"max(n.logSync.syncedNumber, n.logSync.startedNumber)", "n.logSync.writtenNumber",
	},
	{
		"read without a quorum",
		"leader.go",
		"n.leadership.queuedReads = append(n.leadership.queuedReads, finish)",
		"finish(nil)",
	},
	{"unknown outcome reported as a refusal", "leader.go", "protocol.CodeOutcomeUnknown", "protocol.CodeNotLeader"},
	{"staged state not cleared", "store.go", "if isFirst {", "if false {"},
	{
		"snapshot installed in two writes",
		"install.go",
		"n.log.update(true, func(transaction Transaction) {\n\t\tactivateStagedState(transaction)",
		"n.log.store.Update(true, activateStagedState)\nn.log.update(true, func(transaction Transaction) {",
	},
	{
		"chunks of different snapshots",
		"copy.go",
		"chunk.SnapshotID != copier.snapshotID",
		"false",
	},
	{"state agreed without a majority", "agreement.go", "if applied.Hash == 0 {", "if true {"},
	{"diverged replica keeps running", "agreement.go", "if (isKnown && !isEqual) ||", "if (false && isKnown) ||"},
	{"diverged leader keeps running", "agreement.go", "(!canAgree && len", "(false && !canAgree && len"},
	{
		"command proposed before its version",
		"../../ledger/ledger.go",
		"if err := checkRequiredVersion(version, command); err != nil {",
		"if err := error(nil); err != nil {",
	},
	{
		"follower commits without a majority",
		"commit.go",
		"{ return n.synced.indexes[name] >= index }",
		"{ return true }",
	},
	{"sync of another term counted", "commit.go", "synced.Term != n.synced.term || ", ""},
	{"early state report dropped", "agreement.go", "	a.countEarlyReports()\n", ""},
	{"membership not copied with the state", "install.go", "n.log.setMembership(transaction, membership)", ""},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			path := filepath.Join("..", "core", bug.file)
			source := overlaytest.EditSource(t, path, bug.original, bug.replacement)
			if !*plantsBugs {
				t.Skip("run with -planted-bugs")
			}
			output := runTestsWithOverlay(
				overlaytest.WriteOverlay(t, map[string]string{path: source}),
				mutantTests[bug.name],
			)
			failures := regexp.MustCompile(`--- FAIL: \w+|\d+ of \d+ schedules failed`).FindAllString(output, -1)
			require.NotEmpty(t, failures, output)
			t.Log(failures)
		})
	}
}

func runTestsWithOverlay(overlayPath, testName string) (output string) {
	// The caller reads the outcome from the output, because a build error fails the command too.
	combined, _ := exec.Command(
		"go",
		"test",
		"-overlay",
		overlayPath,
		"-vet=off",
		"-timeout=10m",
		"-run",
		testName,
		"-skip",
		"Planted|SeedReproduces",
		".",
		"-failfast",
		"-registers",
		"-schedules",
		"1000",
	).CombinedOutput()
	return string(combined)
}
