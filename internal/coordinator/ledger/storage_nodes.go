package ledger

import (
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// ListStorageNodes returns the storage nodes, and those that remain after the migration in progress.
func ListStorageNodes(store kv.Reader) (current, targets []protocol.Node) {
	record := alliance.get(store)
	return record.StorageNodes, record.getTargetNodes()
}
