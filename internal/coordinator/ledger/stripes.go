package ledger

import (
	"slices"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
)

// A stripe packs concurrent batches of one node into one coded file. The first of its registrations that succeeds
// commits its layout, so it is garbage only if none does. See journal/packed-stripes.md.

// unregisteredFiles is keyed by stripe digest, and has a bit for each packed file that no release refers to. It has no
// record of a stripe without such a file.
var unregisteredFiles = newCollection[uint64]("unregistered")

func (c *RegisterRelease) getFile() (protocol.PackedFile, error) {
	files := c.Layout.ListFiles()
	if c.FileIndex < 0 || c.FileIndex >= len(files) {
		return protocol.PackedFile{}, protocol.NewError(protocol.CodeInvalid,
			"file_index is %d; expected 0 to %d", c.FileIndex, len(files)-1)
	}
	return files[c.FileIndex], nil
}

// OmitRepeatedLayouts leaves only the Attempt of each stripe that an earlier entry has, so the log holds it once.
func (c Block) OmitRepeatedLayouts() {
	c.visitRepeatedLayouts(
		func(repeated, first *protocol.Layout) { *repeated = protocol.Layout{Attempt: first.Attempt} },
	)
}

func (c Block) restoreRepeatedLayouts() {
	c.visitRepeatedLayouts(func(repeated, first *protocol.Layout) { *repeated = *first })
}

func (c Block) visitRepeatedLayouts(visit func(repeated, first *protocol.Layout)) {
	stripes := map[protocol.Attempt]*protocol.Layout{}
	for _, entry := range c {
		if entry.Registration == nil {
			continue
		}
		layout := &entry.Registration.Layout
		if first := stripes[layout.Attempt]; first != nil {
			visit(layout, first)
		} else if layout.IsStripe() {
			stripes[layout.Attempt] = layout
		}
	}
}

func validatePackedFiles(layout *protocol.Layout) error {
	if !layout.IsStripe() {
		return nil
	}
	var fileSize, storedSize int64
	isValid := len(layout.Options.PackedFiles) <= protocol.MaxPackedFileCount
	for _, file := range layout.Options.PackedFiles {
		isValid = isValid && !file.FileDigest.IsZero() && file.FileSize > 0 && file.CompressedSize >= 0
		fileSize += file.FileSize
		storedSize += file.GetStoredSize()
	}
	if !isValid || fileSize != layout.FileSize || storedSize != layout.Options.CompressedSize {
		return protocol.NewError(protocol.CodeInvalid,
			"a stripe needs up to %d packed_files with digests, whose sizes sum to its file_size and compressed_size",
			protocol.MaxPackedFileCount)
	}
	return nil
}

// commitBatchLayout is commitLayout for the file at fileIndex of layout.
func (tx *transaction) commitBatchLayout(layout protocol.Layout, fileIndex int) error {
	if !layout.IsStripe() {
		return tx.commitLayout(layout)
	}
	key := string(layout.FileDigest[:])
	unregistered := uint64(1)<<len(layout.Options.PackedFiles) - 1
	if committed := layoutlog.FindLayout(tx, layout.FileDigest); committed == nil {
		if err := tx.commitLayout(layout); err != nil {
			return err
		}
	} else if committed.Attempt != layout.Attempt || committed.Options.IsAbandoned ||
		committed.Epoch != alliance.getShared(tx).StorageEpoch {
		// Nothing shows that the stripe is still as durable as an acknowledgement promises.
		return protocol.NewError(protocol.CodeOutdatedLayout,
			"stripe %s has been re-encoded or abandoned, or awaits a migration", layout.FileDigest)
	} else {
		unregistered, _ = unregisteredFiles.get(tx, key)
	}
	if unregistered &^= 1 << fileIndex; unregistered == 0 {
		unregisteredFiles.delete(tx, key)
	} else {
		unregisteredFiles.set(tx, key, unregistered)
	}
	return nil
}

// hasSameFiles reports whether layout packs the same files as the committed one, which it would replace.
func hasSameFiles(tx *transaction, layout *protocol.Layout) bool {
	committed := layoutlog.FindLayout(tx, layout.FileDigest)
	return slices.Equal(committed.Options.PackedFiles, layout.Options.PackedFiles)
}

// unpackFile gives a packed file, which was restored from a backup, a layout of its own. That also replaces each of
// its stripes that no other release needs, so the nodes collect their shards.
func (tx *transaction) unpackFile(layout protocol.Layout, stripeDigests []digest.Digest) error {
	if layout.IsStripe() || layoutlog.HasLayout(tx, layout.FileDigest) {
		return nil
	}
	isPacked := false
	layout.Options.ReplacedStripes = nil
	for _, stripeDigest := range stripeDigests {
		stripe := layoutlog.FindStripe(tx, stripeDigest)
		if stripe == nil || stripe.FindFileIndex(layout.FileDigest) < 0 {
			continue
		}
		isPacked = true
		if !isStripeNeeded(tx, stripe, layout.FileDigest) &&
			!slices.Contains(layout.Options.ReplacedStripes, stripeDigest) {
			layout.Options.ReplacedStripes = append(layout.Options.ReplacedStripes, stripeDigest)
		}
	}
	if !isPacked {
		return nil
	}
	// After a refusal, the restore sends the file again.
	if err := tx.commitLayout(layout); err != nil {
		return err
	}
	for _, stripeDigest := range layout.Options.ReplacedStripes {
		unregisteredFiles.delete(tx, string(stripeDigest[:]))
	}
	tx.finishMigrationIfDone()
	return nil
}

// isStripeNeeded reports whether a registered file of stripe, other than the excluded one, has no layout of its own.
func isStripeNeeded(tx *transaction, stripe *protocol.Layout, excluded digest.Digest) bool {
	unregistered, _ := unregisteredFiles.get(tx, string(stripe.FileDigest[:]))
	for index, file := range stripe.Options.PackedFiles {
		if unregistered>>index&1 == 0 && file.FileDigest != excluded && !layoutlog.HasLayout(tx, file.FileDigest) {
			return true
		}
	}
	return false
}
