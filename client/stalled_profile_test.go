package client

import (
	"context"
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
)

const saveStallDuration = time.Hour

// stalledSaveHandler blocks writeState in its report of a failed save. A blocked system call would stop
// the clock of synctest.
type stalledSaveHandler struct{ slog.Handler }

func (stalledSaveHandler) Enabled(context.Context, slog.Level) bool { return true }

func (stalledSaveHandler) Handle(_ context.Context, record slog.Record) error {
	if record.Message == "client state was not saved" {
		time.Sleep(saveStallDuration)
	}
	return nil
}

// See journal/stalled-profile-hangs-readers.md.
func TestStalledSaveDoesNotHoldAVersionPastItsDeadline(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	store := kv.NewMemory()
	poollog.AppendEntry(store, &Entry{Kind: EntryBatch})
	key := cluster.OperatorClient.Identity.GetExchangeKey()
	response, err := poollog.GetCheckpoint(store, key, protocol.CheckpointRequest{Version: 1})
	require.NoError(t, err)
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(stalledSaveHandler{slog.DiscardHandler}))

	synctest.Test(t, func(t *testing.T) {
		pool := openWithoutState(t, cluster.GetProfileDirectory(pki.OperatorName))
		// A directory at the state file's path fails the save.
		require.NoError(t, os.Mkdir(pool.getStatePath(), 0o700))
		const timeout = time.Minute
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		start := time.Now()
		_, err := pool.verifyCheckpoint(ctx, response, pool.getTrustedTree())
		elapsed := time.Since(start)
		time.Sleep(saveStallDuration) // A save in the background must end inside synctest.Test.
		require.NoError(t, err)
		require.LessOrEqual(t, elapsed, timeout)
	})
}
