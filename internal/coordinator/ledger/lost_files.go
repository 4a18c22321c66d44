package ledger

import (
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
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

const lostPendingReason = "its file was lost before the verdict; publish a new batch under a new release ID"

// AbandonLostFiles is AbandonFiles that also settles the releases which need each file, so that no verdict or
// rewrite can intervene. It returns the attempts that were still committed.
type AbandonLostFiles []protocol.Abandonment

func (c AbandonLostFiles) apply(tx *transaction) (abandoned []protocol.Attempt, _ error) {
	for _, file := range c {
		if !isCommitted(tx, file.Attempt) {
			continue
		}
		for _, batch := range file.Batches {
			// A restore gives a packed file a layout of its own, and leaves its stripe's attempt.
			if batch.FileDigest != file.Attempt.FileDigest && layoutlog.HasLayout(tx, batch.FileDigest) {
				continue
			}
			if err := tx.settleLostBatch(batch); err != nil {
				return nil, err
			}
		}
		abandoned = append(abandoned, file.Attempt)
	}
	_, err := AbandonFiles(abandoned).apply(tx)
	return abandoned, err
}

// settleLostBatch rejects a pending release without a penalty, and recalls an accepted one. It reads no record of a
// release that was listed as accepted, because that record's tile may be lost too.
func (tx *transaction) settleLostBatch(batch protocol.LostBatch) error {
	if batch.IsPending {
		release, err := FindRelease(tx, batch.Site, batch.ReleaseID)
		if err != nil {
			return err
		}
		if state, isPending := GetPanel(tx, release.Sequence); isPending {
			event := protocol.Event{
				Verdict: tx.cancelRelease(&state, lostPendingReason), AbandonedFile: &release.FileDigest,
			}
			tx.recordAction(event, "rejected the pending release %s of %s: %s",
				batch.ReleaseID, batch.Site, protocol.LostFileReason)
		}
		if release.State != protocol.StateAccepted {
			return nil
		}
	}
	// This request ID makes a second abandonment of the batch append no second recall.
	_, err := Recall{
		RequestID: "lost-" + digest.Sum([]byte(batch.Site + "/" + batch.ReleaseID)).String()[:32],
		Site:      batch.Site, ReleaseID: batch.ReleaseID, Reason: protocol.LostFileReason,
	}.apply(tx)
	return err
}

// ListPendingBatches serves protocol.ListPendingBatches.
func ListPendingBatches(store kv.Reader) (batches []protocol.LostBatch) {
	for _, state := range ListPanels(store) {
		batches = append(batches, protocol.LostBatch{
			Site: state.Manifest.Site, ReleaseID: state.Manifest.ReleaseID, FileDigest: state.FileDigest,
			IsPending: true,
		})
	}
	return batches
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

// ListAbandonedLayoutTiles returns the tiles that await ReplaceLayoutTile.
func ListAbandonedLayoutTiles(store kv.Reader) (abandoned []protocol.TileDescriptor) {
	for _, descriptor := range tiles.selectGroup(string(protocol.TileLayouts)).scan(store, "") {
		if layoutlog.FindLayout(store, descriptor.Digest).Options.IsAbandoned {
			abandoned = append(abandoned, descriptor)
		}
	}
	return abandoned
}

// ReplaceLayoutTile commits a tile with the layouts that a catalog has of an abandoned one. It lacks those that have
// been replaced, as the catalog does. Without it, no catalog could be copied from the ledger or from a backup.
type ReplaceLayoutTile struct {
	Abandoned protocol.TileDescriptor
	Layout    protocol.Layout
}

func (c ReplaceLayoutTile) apply(tx *transaction) (empty protocol.Empty, _ error) {
	group, key := tiles.selectGroup(string(protocol.TileLayouts)), encodeAscending(c.Abandoned.End)
	descriptor, isFound := group.get(tx, key)
	if !isFound || descriptor != c.Abandoned || !layoutlog.FindLayout(tx, descriptor.Digest).Options.IsAbandoned {
		return empty, protocol.NewError(protocol.CodeConflict, "the tile %s is not abandoned", c.Abandoned.Digest)
	}
	if err := tx.commitLayout(c.Layout); err != nil {
		return empty, err
	}
	descriptor.Digest, descriptor.Size = c.Layout.FileDigest, c.Layout.FileSize
	group.set(tx, key, descriptor)
	tileFiles.set(tx, string(descriptor.Digest[:]), true)
	tx.recordAction(protocol.Event{}, "rebuilt the abandoned tile %s from a catalog", c.Abandoned.Digest)
	return empty, nil
}
