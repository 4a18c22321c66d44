package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestVoterThatPollsButCannotSyncIsIdle(t *testing.T) {
	first := protocol.ArchivePosition{Term: 1, Index: 5}
	tracker := NewTracker(first, nil, func(protocol.ArchivePosition) {})
	tracker.SetVoters([]string{"failing", "healthy", "silent", "without-log"})
	poll := protocol.ArchiveRequest{Archive: first, IsRecovered: true, SyncedIndex: first.Index}
	tracker.RecordPoll("healthy", poll, true)
	tracker.RecordPoll("without-log", poll, false)
	poll.SyncedIndex = 0
	tracker.RecordPoll("failing", poll, true)
	voters, idleVoters := tracker.ListIdleVoters()
	require.Len(t, voters, 4)
	require.Equal(t, []string{"failing", "silent", "without-log"}, idleVoters)
}
