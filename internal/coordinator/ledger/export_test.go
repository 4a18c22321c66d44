package ledger

import (
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// HasKnownEnvelope reports whether Apply would decode encoded, instead of stopping the replica.
func HasKnownEnvelope(encoded []byte) bool {
	decoded := parseCommand(encoded)
	raise, isRaise := decoded.value.(RaiseClusterVersion)
	return decoded.err == nil && (!isRaise || raise.Version <= protocol.LatestClusterVersion)
}

// HasUnrecalledBatch is hasUnrecalledBatch for the recalls in store.
func HasUnrecalledBatch(store kv.Reader, table, site string) bool {
	return hasUnrecalledBatch(store, table, site, listSiteRecalls(store, site))
}

// BeginOpenPhase makes store read-only until Resume, as the restores of releases before 0.7.0 did.
func BeginOpenPhase(store kv.ReadWriter) { isRestoring.set(store, true) }

// SetRestoreID records a restore, as those releases also did.
func SetRestoreID(store kv.ReadWriter, restoreID int64) {
	record := alliance.get(store)
	record.RestoreID = restoreID
	alliance.set(store, record)
}
