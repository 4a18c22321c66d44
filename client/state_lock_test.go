package client

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// See journal/state-lock-timeout-repeats.md.
func TestSuspendedLockHolderCostsAVersionOneTimeout(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	directory := cluster.GetProfileDirectory(pki.OperatorName)
	store := kv.NewMemory()
	signNextVersion := func() protocol.CheckpointResponse {
		knownVersion := poollog.GetVersion(store)
		poollog.AppendEntry(store, &Entry{Kind: EntryBatch})
		request := protocol.CheckpointRequest{Version: knownVersion + 1, KnownVersion: knownVersion}
		response, err := poollog.GetCheckpoint(store, cluster.OperatorClient.Identity.GetExchangeKey(), request)
		require.NoError(t, err)
		return response
	}
	first, second := signNextVersion(), signNextVersion()
	firstTree, err := poollog.ParseCheckpoint(first.Note)
	require.NoError(t, err)
	firstState, err := json.Marshal(savedState{FormatVersion: stateFormatVersion, Checkpoint: first.Note})
	require.NoError(t, err)
	lock := flock.New(filepath.Join(directory, stateLockFile))
	require.NoError(t, lock.Lock())
	t.Cleanup(func() { require.NoError(t, lock.Close()) })

	synctest.Test(t, func(t *testing.T) {
		pool := openWithoutState(t, directory)
		start := time.Now()
		verifyError := make(chan error, 1)
		go func() {
			_, err := pool.verifyCheckpoint(t.Context(), second, firstTree)
			verifyError <- err
		}()
		// Another client saves version 1 while this one waits for the lock.
		synctest.Wait()
		require.NoError(t, os.WriteFile(pool.getStatePath(), firstState, 0o600))
		require.NoError(t, <-verifyError)
		elapsed := time.Since(start)
		require.LessOrEqual(t, elapsed, stateLockTimeout)
	})
}
