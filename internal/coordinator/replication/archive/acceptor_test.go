package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func requestPromise(t *testing.T, a *Archive, epoch, candidate uint64) protocol.LogReport {
	report, err := a.answerPromise(
		t.Context(),
		protocol.Peer{},
		protocol.PromiseRequest{Epoch: epoch, Candidate: candidate},
	)
	require.NoError(t, err)
	return report
}

func reopenArchive(t *testing.T, a *Archive) *Archive {
	reopened := New(filepath.Dir(a.file.path), a.client, a.getCatalogPosition)
	require.NoError(t, reopened.loadFile())
	return reopened
}

func markRecovered(t *testing.T, a *Archive) {
	isAccepted, err := a.acceptor.AcceptResponse(
		a.acceptor.MakePoll(a.file.end, 0),
		protocol.ArchiveResponse{IsRecovered: true},
	)
	require.NoError(t, err)
	require.True(t, isAccepted)
}

func TestPromiseOutlastsARestartAndRefusesTheOldLeader(t *testing.T) {
	t.Parallel()
	a := startLeader(t, new(fakeLeader))
	require.True(t, requestPromise(t, a, 7, 1).IsGranted)
	require.True(t, requestPromise(t, a, 7, 1).IsGranted)
	require.False(t, requestPromise(t, a, 7, 2).IsGranted)

	a = reopenArchive(t, a)
	report := requestPromise(t, a, 7, 1)
	require.False(t, report.IsGranted)
	require.EqualValues(t, 7, report.Promise)
	_, err := a.copyChanges(t.Context())
	require.NoError(t, err)
	require.Equal(t, report.End, a.file.end)
}

func TestDamagedArchiveCountsAsARestart(t *testing.T) {
	t.Parallel()
	a := startLeader(t, new(fakeLeader))
	require.True(t, requestPromise(t, a, 0, 0).IsBlank)
	markRecovered(t, a)
	recovered := requestPromise(t, a, 0, 0)
	require.True(t, recovered.IsRecovered)
	require.False(t, requestPromise(t, reopenArchive(t, a), 0, 0).IsBlank)

	require.NoError(t, os.Truncate(a.file.path, a.file.size-1))
	require.NoError(t, a.loadFile())
	truncated := requestPromise(t, a, 0, 0)
	require.NotEqual(t, recovered.Incarnation, truncated.Incarnation)
	require.False(t, truncated.IsRecovered || truncated.IsBlank)

	// The node stays blank after its next snapshot, until it recovers.
	content, err := os.ReadFile(a.file.path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(a.file.path))
	require.NoError(t, a.loadFile())
	require.NoError(t, os.WriteFile(a.file.path, content, 0o600))
	require.True(t, requestPromise(t, reopenArchive(t, a), 0, 0).IsBlank)
}

func TestNodeThatCannotSyncAPromiseAnswersNoProbeUntilItCan(t *testing.T) {
	t.Parallel()
	a := startLeader(t, new(fakeLeader))
	require.NoError(t, os.Mkdir(a.getPath(stateName), 0o700)) // No file can replace a directory.
	for _, epoch := range []uint64{7, 0} {
		_, err := a.answerPromise(t.Context(), protocol.Peer{}, protocol.PromiseRequest{Epoch: epoch})
		require.Error(t, err)
	}
	require.NoError(t, os.Remove(a.getPath(stateName)))
	require.Zero(t, requestPromise(t, a, 0, 0).Promise)
	require.True(t, requestPromise(t, a, 8, 1).IsGranted)
}
