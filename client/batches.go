package client

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/reader/filename"
)

const (
	// drawnBatchRowCount and the digests of drawn batches are a stored format: they select the rows.
	drawnBatchRowCount = 20_000
	// maxSkippedCount is the number of entries outside the view after which a listing asks for the next batch.
	maxSkippedCount = protocol.PageSize
)

// Batch is an accepted batch of a view. A batch of drawn rows has no Site, and its Index is its position.
// In a cohort, RowCount counts the selected rows.
type Batch struct {
	*Entry
	// Recall is the first recall that covers the batch, or nil. It may postdate the version.
	Recall *Entry `json:"recall,omitempty"`
}

// BatchLocation holds a batch's index in the log, and the range of its rows in the view.
type BatchLocation = protocol.BatchLocation

// LocateBatches finds the batches at positions, which are below BatchCount, without fetching their entries.
func (v *View) LocateBatches(ctx context.Context, positions []int64) ([]BatchLocation, error) {
	for _, position := range positions {
		if position < 0 || position >= v.BatchCount {
			return nil, protocol.NewError(
				protocol.CodeInvalid,
				"position is %d, but the view has %d batches",
				position,
				v.BatchCount,
			)
		}
	}
	if v.DrawnRowCount > 0 {
		locations := make([]BatchLocation, len(positions))
		for offset, position := range positions {
			firstRow := position * drawnBatchRowCount
			locations[offset] = BatchLocation{
				Index:    position,
				FirstRow: firstRow,
				RowCount: min(drawnBatchRowCount, v.RowCount-firstRow),
			}
		}
		return locations, nil
	}
	if v.cohort != nil {
		locations := make([]BatchLocation, len(positions))
		for offset, position := range positions {
			locations[offset] = v.cohort.batches[position].BatchLocation
		}
		return locations, nil
	}
	locations, err := lookUpAll(positions, func(chunk []int64) ([]BatchLocation, error) {
		return callStorage(
			ctx,
			v.Version.client,
			protocol.LocateBatches,
			protocol.LocationRequest{BatchSelection: v.batches, Positions: chunk},
		)
	})
	if err != nil {
		return nil, fmt.Errorf("locate batches of table %q in version %d: %w", v.Table, v.Version.Number, err)
	}
	return locations, nil
}

// GetBatches returns the batches at positions, which are below BatchCount. Ask for many at once.
func (v *View) GetBatches(ctx context.Context, positions []int64) ([]Batch, error) {
	locations, err := v.LocateBatches(ctx, positions)
	if err != nil {
		return nil, err
	}
	return v.GetLocatedBatches(ctx, locations)
}

// GetLocatedBatches returns the batches that LocateBatches found.
func (v *View) GetLocatedBatches(ctx context.Context, locations []BatchLocation) ([]Batch, error) {
	batches := make([]Batch, len(locations))
	indexes := make([]int64, len(locations))
	for offset, location := range locations {
		indexes[offset] = location.Index
	}
	if v.DrawnRowCount > 0 {
		for offset, location := range locations {
			batches[offset].Entry = newDrawnEntry(v.Table, location.Index, int(location.RowCount))
		}
		return batches, nil
	}
	entries, err := v.Version.GetEntries(ctx, indexes)
	if err != nil {
		return nil, err
	}
	for offset, entry := range entries {
		selected, isSelected := v.selectBatch(entry)
		if !isSelected || int64(selected.RowCount) != locations[offset].RowCount {
			return nil, newVerificationError(
				fmt.Errorf("entry %d is not the batch that a storage node located", entry.Index),
			)
		}
		batches[offset] = selected
	}
	return batches, nil
}

func newDrawnEntry(table string, position int64, rowCount int) *Entry {
	return &Entry{
		Index: position, Kind: EntryBatch, Table: table, RowCount: rowCount,
		FileDigest: digest.Sum(fmt.Appendf(nil, "drawn batch %d", position)),
	}
}

// isDrawn reports whether entry stands for rows that Selection.DrawnRowCount asked for.
func isDrawn(entry *Entry) bool { return entry.Site == "" }

// selectBatch applies the view's selection, apart from MaxBatchCount, to a verified entry.
func (v *View) selectBatch(entry *Entry) (selected Batch, isSelected bool) {
	if entry.Kind != EntryBatch || entry.Table != v.Table ||
		(len(v.Sites) > 0 && !slices.Contains(v.Sites, entry.Site)) {
		return selected, false
	}
	selected.Entry = entry
	if position := slices.IndexFunc(v.Recalls, entry.IsRecalledBy); position >= 0 {
		selected.Recall = v.Recalls[position]
	}
	if v.cohort != nil {
		found, err := v.cohort.findCohortBatch(entry.Index)
		if err != nil {
			return selected, false
		}
		selected.Entry = new(*entry)
		selected.RowCount, selected.ClassCounts = int(found.RowCount), nil
	}
	isWithdrawn := v.batches.OmitsRecalled && selected.Recall != nil && selected.Recall.Index < v.Version.Number
	return selected, !isWithdrawn
}

// ListBatches yields the view's batches in log order, and ends after the first error.
func (v *View) ListBatches(ctx context.Context) iter.Seq2[Batch, error] {
	return v.ListBatchesFrom(ctx, 0)
}

// ListBatchesFrom is ListBatches from the position start on. It reads the log where that holds batches of the
// view, and skips the rest.
func (v *View) ListBatchesFrom(ctx context.Context, start int64) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		for position := start; position < v.BatchCount; {
			first, err := v.GetBatches(ctx, []int64{position})
			if err != nil {
				yield(Batch{}, err)
				return
			}
			if !yield(first[0], nil) {
				return
			}
			position++
			if v.DrawnRowCount > 0 || position == v.BatchCount {
				continue
			}
			for next, err := range v.scanLog(ctx, first[0].Index+1) {
				position++
				if !yield(next, err) || err != nil || position == v.BatchCount {
					return
				}
			}
		}
	}
}

// scanLog yields the selected batches from the log index start on, until it meets a long gap between them.
func (v *View) scanLog(ctx context.Context, start int64) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		skippedCount := 0
		for entry, err := range v.Version.ListEntries(ctx, start) {
			if err != nil {
				yield(Batch{}, err)
				return
			}
			selected, isSelected := v.selectBatch(entry)
			skippedCount++
			if isSelected {
				skippedCount = 0
			}
			if skippedCount == maxSkippedCount || (isSelected && !yield(selected, nil)) {
				return
			}
		}
	}
}

// GetFileName returns a name that sorts in the view's order and differs whenever the rows do.
func (v *View) GetFileName(batch Batch) string {
	name := fmt.Sprintf("%010d-%s-%.8s", batch.Index, filename.EscapeSite(batch.Site), batch.FileDigest)
	if isDrawn(batch.Entry) {
		name = fmt.Sprintf("%010d-drawn-%d", batch.Index, batch.RowCount)
	}
	if v.Kind == ViewConsensus {
		name += fmt.Sprintf("-consensus-%.8s", v.Model.FileDigest)
	}
	if v.IsConverted(batch) {
		name += fmt.Sprintf("-revision-%d", v.Revision)
	}
	if v.Seed != 0 {
		name += fmt.Sprintf("-seed-%d", v.Seed)
	}
	if v.Where != "" {
		name += fmt.Sprintf("-where-%.16s", digest.Sum([]byte(v.Where)))
	}
	return name + ".parquet"
}
