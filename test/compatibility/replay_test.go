package compatibility

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/coordinator/replication/pebblestore"
	"cirrus.example/cirrus/internal/transport/pki"
)

func collectPairs(store kv.Reader) map[string]string {
	pairs := map[string]string{}
	for key, value := range store.Scan(nil, []byte{0xff}) {
		pairs[string(key)] = string(value)
	}
	return pairs
}

// A coordinator with an empty disk does the same, beside replicas that applied the log as it was written.
func TestStoredLogReplaysToTheStoredLedger(t *testing.T) {
	// A stored entry is its term, its type, the number of its proposal, and its command.
	const commandOffset = 8 + 1 + 8
	runOnEachRelease(t, func(t *testing.T, a *alliance, _ storedContent) {
		profile, err := pki.LoadProfile(a.getPath(coordinatorName))
		require.NoError(t, err)
		store, err := pebblestore.Open(
			filepath.Join(a.getPath(coordinatorName), pki.DataDirectory),
			func(err error) { panic(err) },
		)
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()

		replayed := kv.NewMemory()
		ledger.Initialize(replayed, profile.Genesis)
		for _, entry := range store.Scan([]byte("l"), []byte("m")) {
			if len(entry) > commandOffset {
				ledger.Apply(replayed, entry[commandOffset:])
			}
		}
		require.Positive(t, ledger.GetLastSequence(replayed))
		require.Equal(t, collectPairs(core.NewStateReader(store)), collectPairs(replayed))
	})
}
