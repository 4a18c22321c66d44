package agent

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestCalibrationIsRepeatedUntilOneIsScored(t *testing.T) {
	generatorID := digest.Digest{1}
	firstID := GetCalibrationReleaseID(generatorID)
	states := map[string]protocol.ReleaseState{}
	uploadedIDs := map[string]bool{}
	account := protocol.Account{BlockedGenerators: map[string]string{}}
	c := &calibration{
		generatorID: generatorID,
		getAccount:  func(context.Context) (protocol.Account, error) { return account, nil },
		getRelease: func(_ context.Context, releaseID string) (protocol.Release, error) {
			if states[releaseID] == "" {
				return protocol.Release{}, protocol.NewError(protocol.CodeNotFound, "no such release")
			}
			return protocol.Release{State: states[releaseID]}, nil
		},
		publishBatch: func(_ context.Context, releaseID string) error {
			if uploadedIDs[releaseID] {
				return protocol.NewError(protocol.CodeConflict, "already published")
			}
			uploadedIDs[releaseID] = true
			states[releaseID] = protocol.StatePending
			return nil
		},
	}
	round := 0
	requireProgress := func(expectedSettled bool, expectedUploadCount int) {
		t.Helper()
		isSettled, err := c.advance(t.Context(), round)
		require.NoError(t, err)
		require.Equal(t, expectedSettled, isSettled)
		require.Len(t, uploadedIDs, expectedUploadCount)
	}
	requireProgress(false, 1)
	requireProgress(false, 1)

	states[firstID] = protocol.StateRejected
	account.BlockedGenerators[generatorID.String()] = "recalled"
	requireProgress(true, 1)
	clear(account.BlockedGenerators)
	requireProgress(false, 2)
	states[firstID+"-2"] = protocol.StateCalibrated
	requireProgress(true, 2)

	clear(states) // A restore without archives.
	_, err := c.advance(t.Context(), round)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))
	requireProgress(false, 3)

	round++
	requireProgress(false, 4)
	require.True(t, uploadedIDs[firstID+"-r1"])
}
