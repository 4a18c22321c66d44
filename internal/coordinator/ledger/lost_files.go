package ledger

import (
	"cirrus.example/cirrus/internal/format/layoutlog"
	"cirrus.example/cirrus/internal/protocol"
)

// SkipLostFiles lets a migration finish without files that cannot be re-encoded. Each keeps its
// shards, so it is readable again if a lost disk returns.
type SkipLostFiles []protocol.Attempt

func (c SkipLostFiles) apply(tx *transaction) (protocol.Empty, error) {
	epoch := alliance.get(tx).StorageEpoch
	for _, attempt := range c {
		layout := layoutlog.FindLayout(tx, attempt.FileDigest)
		if layout == nil || layout.Attempt != attempt || layout.Epoch == epoch {
			continue
		}
		layout.Epoch = epoch
		layout.Revision = layoutlog.GetTotals(tx).Revision + 1
		layoutlog.AppendLayout(tx, layout)
		tx.recordAction(
			protocol.Event{},
			"skipped the unrecoverable file %s in storage epoch %d",
			attempt.FileDigest,
			epoch,
		)
		tx.finishMigrationIfDone()
	}
	return protocol.Empty{}, nil
}
