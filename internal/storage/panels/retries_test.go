package panels

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/panel/scheduler"
	"cirrus.example/cirrus/internal/protocol"
)

// newStreamWithPanels opens panels without summaries, with the sequences 1 to panelCount in order of priority.
func newStreamWithPanels(panelCount uint64) (*Runner, *scoreStream) {
	r := &Runner{}
	r.scheduler = scheduler.NewScheduler(scheduler.Hooks{NotifyValidator: r.wakeStreams}, time.Now())
	policy := &protocol.Policy{Validators: []string{"a", "b", "c", "d", "e"}, ColluderCount: 1}
	for sequence := uint64(1); sequence <= panelCount; sequence++ {
		submission := &protocol.Submission{Sequence: sequence, FileDigest: digest.Digest{byte(sequence)}}
		r.scheduler.UpdatePanel(panel.State{Submission: submission, Policy: policy}, nil, time.Now())
	}
	return r, &scoreStream{
		site: "a", unanswered: map[uint64]*scheduler.Assignment{}, retryTimes: map[uint64]time.Time{},
	}
}

func takeSequences(r *Runner, stream *scoreStream) (sent, canceled []uint64) {
	status, assignments, _ := r.updateWindow(stream)
	for _, assignment := range assignments {
		sent = append(sent, assignment.Sequence)
	}
	return sent, status.CanceledSequences
}

func TestFailedAssignmentsTakeTurnsInHalfOfTheWindow(t *testing.T) {
	r, stream := newStreamWithPanels(7)
	for sequence := uint64(1); sequence <= 5; sequence++ {
		stream.retryTimes[sequence] = time.Now().Add(-time.Duration(sequence) * time.Minute)
	}
	sent, _ := takeSequences(r, stream)
	require.Equal(t, []uint64{5, 4, 6, 7}, sent)

	delete(stream.unanswered, 5)
	stream.retryTimes[5] = time.Now().Add(-time.Second)
	sent, _ = takeSequences(r, stream)
	require.Equal(t, []uint64{3}, sent)
}

func TestAssignmentIsWithheldWhileItsFileIsUnreadable(t *testing.T) {
	r, stream := newStreamWithPanels(5)
	takeSequences(r, stream)
	r.unreadableFiles = map[digest.Digest]bool{{1}: true, {2}: true}
	sent, canceled := takeSequences(r, stream)
	require.Equal(t, []uint64{5}, sent)
	require.ElementsMatch(t, []uint64{1, 2}, canceled)

	r.unreadableFiles = nil
	sent, _ = takeSequences(r, stream)
	require.Equal(t, []uint64{1}, sent)
}
