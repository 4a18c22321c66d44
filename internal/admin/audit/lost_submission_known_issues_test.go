package audit_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/keys/audit-report-omitted-recalls.md.
func TestGeneratorCountsABatchWhoseSubmissionWasLost(t *testing.T) {
	a := newAuditor(t, 1)
	var events []protocol.Event
	var verdict *protocol.Verdict
	for verdict == nil || verdict.State != protocol.StateAccepted {
		a.applyCommands(1)
		events = listEvents(a.store)
		verdict = events[len(events)-1].Verdict
	}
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
