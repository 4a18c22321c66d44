package client

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/stall-loses-saved-checkpoint.md.
func TestSaveStateSavesAVersionThatWasAcceptedDuringAStall(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	store := kv.NewMemory()
	acceptNextVersion := func(ctx context.Context, pool *Client) error {
		trusted := pool.getTrustedTree()
		poollog.AppendEntry(store, &Entry{Kind: EntryBatch})
		request := protocol.CheckpointRequest{Version: trusted.N + 1, KnownVersion: trusted.N}
		response, err := poollog.GetCheckpoint(store, cluster.OperatorClient.Identity.GetExchangeKey(), request)
		if err == nil {
			_, err = pool.verifyCheckpoint(ctx, response, trusted)
		}
		return err
	}
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(stalledSaveHandler{slog.DiscardHandler}))

	synctest.Test(t, func(t *testing.T) {
		pool := openWithoutState(t, cluster.GetProfileDirectory(pki.OperatorName))
		require.NoError(t, acceptNextVersion(t.Context(), pool))

		// A directory at statePath fails the save, which then stalls in stalledSaveHandler.
		statePath := pool.getStatePath()
		require.NoError(t, os.Remove(statePath))
		require.NoError(t, os.Mkdir(statePath, 0o700))
		require.NoError(t, acceptNextVersion(t.Context(), pool))
		stalledState := savedState{FormatVersion: stateFormatVersion, Checkpoint: pool.saved.Checkpoint}
		stalledDocument, err := json.Marshal(stalledState)
		require.NoError(t, err)
		require.NoError(t, acceptNextVersion(t.Context(), pool))

		// When a real disk recovers, the stalled write of version 2 completes.
		require.NoError(t, os.Remove(statePath))
		require.NoError(t, os.WriteFile(statePath, stalledDocument, 0o600))
		time.Sleep(saveStallDuration)

		pool.SaveState()
		file, err := pool.readStateFile()
		require.NoError(t, err)
		knownissue.ExpectFailure(t, func(t require.TestingT) { require.EqualValues(t, 3, file.tree.N) })
	})
}

// See journal/stalled-profile-hangs-save-state.md.
func TestSaveStateReturnsDuringAStall(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(stalledSaveHandler{slog.DiscardHandler}))

	synctest.Test(t, func(t *testing.T) {
		pool := openWithoutState(t, cluster.GetProfileDirectory(pki.OperatorName))
		// A directory at the state file's path fails the save, which then stalls in stalledSaveHandler.
		require.NoError(t, os.Mkdir(pool.getStatePath(), 0o700))
		start := time.Now()
		pool.SaveState()
		elapsed := time.Since(start)
		time.Sleep(saveStallDuration) // A save in the background must end inside synctest.Test.
		knownissue.ExpectFailure(t, func(t require.TestingT) { require.Less(t, elapsed, saveStallDuration) })
	})
}
