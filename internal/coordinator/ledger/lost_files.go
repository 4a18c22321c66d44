package ledger

import (
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
)

// AbandonFiles lets migrations finish without files that cannot be read. Each keeps its shards, so it
// is readable again if a lost disk returns to a node that remains.
type AbandonFiles []protocol.Attempt

func (c AbandonFiles) apply(tx *transaction) (protocol.Empty, error) {
	tx.skipFiles(c, "abandoned the unreadable file %s in storage epoch %d")
	return protocol.Empty{}, nil
}

// SkipLostFiles is AbandonFiles from a storage node. Below ClusterVersion5, it marks no layout.
type SkipLostFiles []protocol.Attempt

func (c SkipLostFiles) apply(tx *transaction) (protocol.Empty, error) {
	tx.skipFiles(c, "skipped the unrecoverable file %s in storage epoch %d")
	return protocol.Empty{}, nil
}

func (tx *transaction) skipFiles(attempts []protocol.Attempt, actionFormat string) {
	epoch, isAbandoned := alliance.get(tx).StorageEpoch, HasClusterVersion(tx, protocol.ClusterVersion5)
	for _, attempt := range attempts {
		layout := layoutlog.FindLayout(tx, attempt.FileDigest)
		if layout == nil || layout.Attempt != attempt ||
			(layout.Epoch == epoch && layout.Options.IsAbandoned == isAbandoned) {
			continue
		}
		layout.Epoch = epoch
		layout.Options.IsAbandoned = isAbandoned
		layout.Revision = layoutlog.GetTotals(tx).Revision + 1
		layoutlog.AppendLayout(tx, layout)
		tx.recordAction(protocol.Event{}, actionFormat, attempt.FileDigest, epoch)
		tx.finishMigrationIfDone()
	}
}
