package ledger

import (
	"sync"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/tile"
)

// maxPolicyAgeMs bounds the time for which an UploadFilter overlooks that a table has lost its validators.
const maxPolicyAgeMs = 1000

// policyLoader is getPolicyEvent or a cache of it.
type policyLoader func(kv.Reader, *protocol.Table, protocol.SchemaRevision, tableState) *protocol.Event

// UploadFilter is the quick check before an upload, which promises nothing. It reuses each table's policy: from a
// change of the roster until the next registration, deriving that reads every member. The zero value is ready for
// concurrent use.
type UploadFilter struct {
	mutex    sync.Mutex
	policies map[string]recentPolicy
}

type recentPolicy struct {
	event  *protocol.Event
	timeMs int64
}

// IsAdmissible reports whether CheckManifest would return neither a release nor a refusal. It needs no tile.
func (f *UploadFilter) IsAdmissible(store kv.Reader, manifest *protocol.Manifest, timeMs int64) bool {
	getPolicy := func(
		store kv.Reader, table *protocol.Table, revision protocol.SchemaRevision, state tableState,
	) *protocol.Event {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.policies == nil {
			f.policies = map[string]recentPolicy{}
		}
		key := makeRevisionKey(table.Name, revision)
		if recent, exists := f.policies[key]; !exists ||
			max(timeMs-recent.timeMs, recent.timeMs-timeMs) > maxPolicyAgeMs {
			f.policies[key] = recentPolicy{getPolicyEvent(store, table, revision, state), timeMs}
		}
		return f.policies[key].event
	}
	refuseTile := func(protocol.TileDescriptor, *protocol.Layout) (*tile.Tile, error) { return nil, ErrSealed }
	admitted, err := ReadHistory(store, refuseTile, func(history kv.Reader) (admission, error) {
		return admitManifest(history, manifest, minFileSize, timeMs, getPolicy)
	})
	return admitted.existing == nil && err == nil
}
