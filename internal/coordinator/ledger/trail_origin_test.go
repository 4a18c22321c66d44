package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

func TestGetTrailOrigin(t *testing.T) {
	started := protocol.Event{Restore: protocol.RestoreStarted}
	finished := protocol.Event{Restore: protocol.RestoreFinished}
	newPoolID := protocol.Event{Entry: &protocol.Entry{Kind: protocol.EntryPool}}
	for name, test := range map[string]struct {
		trail    []protocol.Event
		expected TrailOrigin
	}{
		"founding state":    {[]protocol.Event{{}}, TrailOrigin{}},
		"command":           {[]protocol.Event{{}, {}, started}, TrailOrigin{TimeMs: 1}},
		"unresumed restore": {[]protocol.Event{{}, started, {}}, TrailOrigin{}},
		"resumed restore":   {[]protocol.Event{{}, started, finished}, TrailOrigin{TimeMs: 1}},
		"new pool ID":       {[]protocol.Event{{}, started, newPoolID, finished}, TrailOrigin{}},
		"partly sealed":     {[]protocol.Event{{}, {}, {}}, TrailOrigin{IsSealed: true, RetainedTimeMs: 2}},
		"fully sealed":      {[]protocol.Event{{}, {}}, TrailOrigin{IsSealed: true}},
	} {
		tx := &transaction{ReadWriter: kv.NewMemory()}
		for index, event := range test.trail {
			tx.timeMs = int64(index)
			tx.appendEvent(&event)
		}
		if test.expected.IsSealed {
			events.delete(tx, encodeAscending(1))
		}
		require.Equal(t, test.expected, GetTrailOrigin(tx), name)
	}
}
