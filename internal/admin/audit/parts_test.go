package audit_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

// auditor exports and verifies a ledger that keeps growing.
type auditor struct {
	t                              *testing.T
	key                            poolKey
	workload                       *ledgertest.Workload
	store                          kv.ReadWriter
	directory, checkpointDirectory string
	partPaths                      []string
}

func newAuditor(t *testing.T, seed uint64) *auditor {
	a := &auditor{
		t: t, key: newPoolKey(t), workload: ledgertest.NewSignedWorkload(seed, 12), store: kv.NewMemory(),
		directory: filepath.Join(t.TempDir(), "trail"), checkpointDirectory: filepath.Join(t.TempDir(), "verified"),
	}
	a.workload.Initialize(a.store)
	return a
}

func (a *auditor) applyCommands(commandCount int) {
	for range commandCount {
		a.workload.Apply(a.store, a.workload.NextCommand(a.store))
	}
}

func (a *auditor) writePart(events []protocol.Event) (audit.ExportResult, error) {
	return a.writeTrail(a.key.signTrail(a.t, a.store, events))
}

func (a *auditor) writeTrail(trail audit.Trail) (audit.ExportResult, error) {
	return audit.WritePart(a.directory, func() (audit.Trail, error) { return trail, nil }, io.Discard)
}

func (a *auditor) addParts(partCount int) {
	for range partCount {
		a.applyCommands(30)
		result, err := a.writePart(listEvents(a.store))
		require.NoError(a.t, err)
		a.partPaths = append(a.partPaths, result.Path)
	}
}

func (a *auditor) verifyParts() error {
	_, err := audit.VerifyParts(a.directory, a.checkpointDirectory, a.key.verifier, io.Discard)
	return err
}

func (a *auditor) readPart(index int) []byte {
	content, err := os.ReadFile(a.partPaths[index])
	require.NoError(a.t, err)
	return content
}

func (a *auditor) removePart(index int) { require.NoError(a.t, os.Remove(a.partPaths[index])) }

// replacePart changes the time explicitly, because a file system's clock may be coarse.
func (a *auditor) replacePart(index int, content []byte) {
	require.NoError(a.t, os.WriteFile(a.partPaths[index], content, 0o600))
	require.NoError(a.t, os.Chtimes(a.partPaths[index], time.Time{}, time.Now().Add(time.Hour)))
}

func requireEqualReports(t *testing.T, expected, actual *audit.Report) {
	actual.ResumedEventCount = expected.ResumedEventCount
	expectedJSON, err := json.Marshal(expected)
	require.NoError(t, err)
	actualJSON, err := json.Marshal(actual)
	require.NoError(t, err)
	require.JSONEq(t, string(expectedJSON), string(actualJSON))
}

func TestResumedVerificationReadsOnlyTheNewPartAndGivesTheSameReport(t *testing.T) {
	audit.LimitKeyBuffer(t, 7)
	a := newAuditor(t, 3)
	var report *audit.Report
	var previousEventCount uint64
	pendingCount := 0
	for index := range 10 {
		a.addParts(1)
		var input bytes.Buffer
		var err error
		report, err = audit.VerifyParts(a.directory, a.checkpointDirectory, a.key.verifier, &input)
		require.NoError(t, err)
		require.Equal(t, a.readPart(index), input.Bytes())
		require.Equal(t, previousEventCount, report.ResumedEventCount)
		require.EqualValues(t, report.EventCount-previousEventCount+1, bytes.Count(input.Bytes(), []byte("\n")))
		previousEventCount = report.EventCount
		pendingCount += report.PendingCount
	}
	require.Positive(t, pendingCount)

	export := a.key.signExport(t, a.store, listEvents(a.store))
	fromFile, err := audit.Verify(bytes.NewReader(export), a.key.verifier, nil)
	require.NoError(t, err)
	requireEqualReports(t, fromFile, report)
	for _, checkpointDirectory := range []string{"", a.checkpointDirectory} {
		report, err = audit.VerifyParts(a.directory, checkpointDirectory, a.key.verifier, io.Discard)
		require.NoError(t, err)
		requireEqualReports(t, fromFile, report)
	}
	result, err := a.writePart(listEvents(a.store))
	require.NoError(t, err)
	require.Empty(t, result.Path)
}

func TestDamagedPartIsCaughtBeforeAndAfterItsVerification(t *testing.T) {
	for _, row := range []struct {
		name, expectedBefore, expectedAfter string
		damage                              func(*auditor)
	}{
		{"edited", "trail hash|with root", "modified after", func(a *auditor) {
			a.replacePart(1, bytes.Replace(a.readPart(1), []byte(`"time_ms":18`), []byte(`"time_ms":17`), 1))
		}},
		{"truncated", "truncated or extended", "modified after", func(a *auditor) {
			content := bytes.TrimSpace(a.readPart(1))
			a.replacePart(1, content[:bytes.LastIndexByte(content, '\n')+1])
		}},
		{"missing first", "is missing", "is missing", func(a *auditor) { a.removePart(0) }},
		{"missing middle", "is missing", "is missing", func(a *auditor) { a.removePart(1) }},
		// Without a checkpoint, this is an older export.
		{"missing last", "", "is missing", func(a *auditor) { a.removePart(2) }},
		{"reordered", "reordered", "reordered", func(a *auditor) {
			second := a.readPart(1)
			third := a.readPart(2)
			a.replacePart(1, third)
			a.replacePart(2, second)
		}},
		{"other pool", "not signed", "not signed", func(a *auditor) { a.key = newPoolKey(t) }},
		{"copied", "", "", func(a *auditor) { a.replacePart(1, a.readPart(1)) }},
	} {
		for _, isVerified := range []bool{false, true} {
			t.Run(fmt.Sprint(row.name, " ", isVerified), func(t *testing.T) {
				a := newAuditor(t, 1)
				a.addParts(3)
				expected := row.expectedBefore
				if isVerified {
					require.NoError(t, a.verifyParts())
					expected = row.expectedAfter
				}
				row.damage(a)
				if err := a.verifyParts(); expected == "" {
					require.NoError(t, err)
				} else {
					require.Error(t, err)
					require.Regexp(t, expected, err.Error())
				}
			})
		}
	}
}

func TestFailedAttemptLeavesNothingInTheCheckpoint(t *testing.T) {
	audit.LimitKeyBuffer(t, 2)
	a := newAuditor(t, 1)
	a.addParts(3)
	original := a.readPart(1)
	a.replacePart(1, original[:len(original)-10])
	require.ErrorContains(t, a.verifyParts(), "truncated or damaged")
	a.replacePart(1, original)
	report, err := audit.VerifyParts(a.directory, a.checkpointDirectory, a.key.verifier, io.Discard)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("%012d.jsonl", report.ResumedEventCount), filepath.Base(a.partPaths[1]))
}

// callbackWriter is called at each write.
type callbackWriter func()

func (w callbackWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

// Only the listed head of the last part is known to have the signature of a key that is not retired.
func TestPartThatIsReplacedAfterTheListingIsRefused(t *testing.T) {
	a := newAuditor(t, 1)
	a.addParts(2)
	listed := a.readPart(1)
	a.removePart(1)
	a.addParts(1)
	replacement := a.readPart(1)
	a.replacePart(1, listed)

	progress := callbackWriter(sync.OnceFunc(func() {
		assert.NoError(t, os.WriteFile(a.partPaths[1], replacement, 0o600))
	}))
	_, err := audit.VerifyParts(a.directory, a.checkpointDirectory, a.key.verifier, progress)
	require.ErrorContains(t, err, "replaced during the verification")
	a.replacePart(1, listed)
	require.NoError(t, a.verifyParts())
}

func TestReleaseIDOfAnEarlierPartCannotBeUsedAgain(t *testing.T) {
	for _, keyCount := range []int{3, 1000} {
		audit.LimitKeyBuffer(t, keyCount)
		a := newAuditor(t, 1)
		a.addParts(1)
		require.NoError(t, a.verifyParts())
		firstIndex := len(listEvents(a.store))
		a.applyCommands(30)
		events := listEvents(a.store)
		editedCount := 0
		for _, event := range events[firstIndex:] {
			// Sites 0 to 4 calibrated the table under this ID.
			submission := event.Submission
			if submission != nil && submission.Manifest.Site < ledgertest.GetSiteName(5) && editedCount == 0 {
				submission.Manifest.ReleaseID = "calibration"
				signingKey := ledgertest.GetSigningKey(submission.Manifest.Site)
				submission.Signature = protocol.Sign(signingKey, submission.Manifest).Signature
				editedCount++
			}
		}
		_, err := a.writePart(events)
		require.NoError(t, err)
		require.ErrorContains(t, a.verifyParts(), "registered twice")
		a.checkpointDirectory = ""
		require.ErrorContains(t, a.verifyParts(), "registered twice")
	}
}

func TestExportRefusesATrailThatDoesNotContinueTheLastPart(t *testing.T) {
	a := newAuditor(t, 1)
	a.addParts(2)
	exportedCount := len(listEvents(a.store))
	a.applyCommands(30)
	rewritten := listEvents(a.store)
	rewritten[5].TimeMs++
	shortened := listEvents(a.store)[:exportedCount-1]
	for _, events := range [][]protocol.Event{rewritten, rewritten[:exportedCount], shortened} {
		_, err := a.writePart(events)
		require.ErrorContains(t, err, "does not continue")
	}
	failing := a.key.signTrail(t, a.store, listEvents(a.store))
	failing.ListEvents = func(protocol.EventRange) ([]protocol.Event, error) { return nil, errors.ErrUnsupported }
	_, err := a.writeTrail(failing)
	require.ErrorIs(t, err, errors.ErrUnsupported)

	require.NoError(t, a.verifyParts())
	a.addParts(1)
	require.NoError(t, a.verifyParts())
}

func TestLaterPartDoesNotVerifyAlone(t *testing.T) {
	a := newAuditor(t, 1)
	a.addParts(2)
	require.NoError(t, a.key.verifyExport(a.readPart(0)))
	require.ErrorContains(t, a.key.verifyExport(a.readPart(1)), "pass the directory")
}

func TestCorruptCheckpointIsRefused(t *testing.T) {
	a := newAuditor(t, 1)
	a.addParts(1)
	// The second run moves the first one's writes from the log to a table file.
	require.NoError(t, errors.Join(a.verifyParts(), a.verifyParts()))
	tablePaths, err := filepath.Glob(filepath.Join(a.checkpointDirectory, "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, tablePaths)
	for _, path := range tablePaths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		clear(content[:len(content)-100])
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	a.addParts(1)
	require.ErrorContains(t, a.verifyParts(), "delete it")
}

func newAuditorOfRelease5(t *testing.T) *auditor {
	a := newAuditor(t, 3)
	a.addParts(10)
	require.NoError(t, a.verifyParts())
	audit.WriteRelease5State(t, a.checkpointDirectory)
	return a
}

func TestCheckpointOfRelease5IsRebuiltOnce(t *testing.T) {
	a := newAuditorOfRelease5(t)
	expected, err := audit.VerifyParts(a.directory, "", a.key.verifier, io.Discard)
	require.NoError(t, err)
	for _, resumedEventCount := range []uint64{0, expected.EventCount} {
		report, err := audit.VerifyParts(a.directory, a.checkpointDirectory, a.key.verifier, io.Discard)
		require.NoError(t, err)
		require.Equal(t, resumedEventCount, report.ResumedEventCount)
		requireEqualReports(t, expected, report)
	}
}

type limitedWriter struct{ remainingSize int }

func (w *limitedWriter) Write(data []byte) (int, error) {
	if w.remainingSize -= len(data); w.remainingSize < 0 {
		return 0, errors.ErrUnsupported
	}
	return len(data), nil
}

func TestInterruptedRebuildStillShowsAMissingOrEditedPart(t *testing.T) {
	a := newAuditorOfRelease5(t)
	_, err := audit.VerifyParts(a.directory, a.checkpointDirectory, a.key.verifier, &limitedWriter{len(a.readPart(0))})
	require.ErrorIs(t, err, errors.ErrUnsupported)

	last := a.readPart(9)
	a.removePart(9)
	require.ErrorContains(t, a.verifyParts(), "is missing")
	a.replacePart(9, append(last, '\n'))
	require.ErrorContains(t, a.verifyParts(), "modified after it was verified")
	a.replacePart(9, last)
	require.NoError(t, a.verifyParts())
}
