package ledger

import (
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// originEventCount bounds the search for the end of a restore that began at event 1.
const originEventCount = 64

// TrailOrigin distinguishes alliances whose ledgers name none. The zero value is no evidence.
type TrailOrigin struct {
	// TimeMs is the time of event 1, or zero. Event 0 has no time, and is equal in alliances with equal addresses.
	TimeMs int64
	// IsSealed reports that event 1 has moved to a tile.
	IsSealed bool
	// RetainedTimeMs is then the time of the first later event that the ledger still holds, or zero.
	RetainedTimeMs int64
}

// GetTrailOrigin reads no tile. store may be one chunk of a snapshot, if the earlier chunks gave the zero value.
func GetTrailOrigin(store kv.Reader) TrailOrigin {
	list := ListEvents(store, 1, originEventCount)
	switch {
	case len(list) == 0:
		return TrailOrigin{IsSealed: GetTrailHead(store).EventCount > 1}
	case list[0].Index != 1:
		return TrailOrigin{IsSealed: true, RetainedTimeMs: list[0].TimeMs}
	case list[0].Restore != protocol.RestoreStarted:
		return TrailOrigin{TimeMs: list[0].TimeMs}
	}
	// A restore of the founding state may have replaced another event 1, unless it resumed under the same pool ID.
	for _, event := range list {
		if event.Entry != nil && event.Entry.Kind == protocol.EntryPool {
			break
		}
		if event.Restore == protocol.RestoreFinished {
			return TrailOrigin{TimeMs: list[0].TimeMs}
		}
	}
	return TrailOrigin{}
}
