package ledger

import (
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
)

func isCommitted(store kv.Reader, attempt protocol.Attempt) bool {
	layout := layoutlog.FindLayout(store, attempt.FileDigest)
	return layout != nil && layout.Attempt == attempt
}

func listSortedTargetNames(store kv.Reader) []string {
	if block := findBlockRecords(store); block != nil {
		return block.targetNames
	}
	record := alliance.getShared(store)
	return slices.Sorted(slices.Values(protocol.ListNames(record.getTargetNodes())))
}

func validateLayout(store kv.Reader, layout *protocol.Layout) error {
	record := alliance.getShared(store)
	if layout.Epoch != record.StorageEpoch {
		return protocol.NewError(
			protocol.CodeOutdatedLayout,
			"the layout has storage epoch %d; expected %d",
			layout.Epoch,
			record.StorageEpoch,
		)
	}
	if err := checkNotAborted(store, layout.Attempt); err != nil {
		return err
	}
	names := slices.Clone(layout.Nodes)
	slices.Sort(names)
	if layout.Options.WrittenNodeCount > 0 {
		names = slices.DeleteFunc(names, func(name string) bool { return name == protocol.VacantSlot })
	}
	if !slices.Equal(names, listSortedTargetNames(store)) || len(layout.ShardDigests) != len(layout.Nodes) {
		return protocol.NewError(
			protocol.CodeInvalid,
			"the layout needs one shard for each storage node of epoch %d",
			layout.Epoch,
		)
	}
	if layout.FileSize < 1 || layout.FileDigest.IsZero() || layout.DataShardCount < 1 ||
		layout.DataShardCount > len(layout.Nodes) {
		return protocol.NewError(
			protocol.CodeInvalid,
			"the layout needs a file_digest, a positive file_size and 1 to %d data shards",
			len(layout.Nodes),
		)
	}
	return validatePackedFiles(layout)
}

// commitLayout makes layout that of its file, or refuses it and writes nothing.
func (tx *transaction) commitLayout(layout protocol.Layout) error {
	if err := validateLayout(tx, &layout); err != nil {
		return err
	}
	layout.Revision = layoutlog.GetTotals(tx).Revision + 1
	if replaced := layoutlog.AppendLayout(tx, &layout); replaced != nil {
		tx.finishMigrationIfDone()
	}
	return nil
}

// ReplaceLayouts commits re-encoded files. It skips each replacement that is outdated.
type ReplaceLayouts []protocol.LayoutReplacement

func (c ReplaceLayouts) apply(tx *transaction) (response protocol.ReplacementResponse, _ error) {
	for _, replacement := range c {
		var err error
		if len(replacement.Stripes) > 0 {
			err = tx.unpackFile(replacement.Layout, replacement.Stripes)
		} else if isCommitted(
			tx,
			protocol.Attempt{FileDigest: replacement.Layout.FileDigest, AttemptID: replacement.PreviousAttemptID},
		) && hasSameFiles(tx, &replacement.Layout) {
			err = tx.commitLayout(replacement.Layout)
		}
		// After a refusal, the file keeps its layout and a node re-encodes it again.
		if err == nil {
			continue
		}
		if response.RefusedCount++; response.Refusal == nil {
			response.Refusal = protocol.NewError(
				protocol.GetCode(err), "file %s: %v", replacement.Layout.FileDigest, err)
			response.MinAttemptTimeMs = minAttemptTime.get(tx)
		}
	}
	return response, nil
}
