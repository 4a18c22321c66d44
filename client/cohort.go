package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/predicate"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/viewrender"
)

const (
	// A probe draws rows until it has maxProbeMatchCount of the cohort, or has drawn maxProbeSize bytes.
	maxProbeMatchCount = 1000
	maxProbeSize       = 64 << 20
	// minProbeMatchCount bounds the time of a draw: a batch takes at most 2,000 probes.
	minProbeMatchCount = 10
	cachedCohortCount  = 16
	// minCountingTaskCount overlaps downloads on a machine with few cores.
	minCountingTaskCount = 8
)

// cohort is what a view knows of Selection.Where. It is immutable.
type cohort struct {
	predicate *predicate.Predicate
	// share is the cohort's part of the rows.
	share float64
	// batches lists the batches with a selected row, in log order. It is nil for drawn rows.
	batches []cohortBatch
	warning string
}

// cohortBatch locates the selected rows of a batch that has sourceRowCount rows in all.
type cohortBatch struct {
	BatchLocation
	sourceRowCount int
}

func newCohortError(format string, arguments ...any) error {
	return protocol.NewError(protocol.CodeInvalid, "where: %s", fmt.Sprintf(format, arguments...))
}

// compileWhere refuses a predicate that no row of the schema can satisfy, before anything is downloaded.
func compileWhere(tableSchema *Schema, text string) (*predicate.Predicate, error) {
	compiled, err := tableSchema.CompilePredicate(text)
	if err != nil {
		return nil, newCohortError("%v", err)
	}
	if compiled.FindMaxTruth() != predicate.True {
		return nil, newCohortError("the cohort is empty, because no value of its columns satisfies %.200q; "+
			"a number has at most 255 values between the schema's min and max, so select a range", text)
	}
	return compiled, nil
}

// applyCohort restricts a view that is otherwise complete. A view that is opened again reuses the result.
func (v *View) applyCohort(ctx context.Context, compiled *predicate.Predicate) error {
	selection, err := json.Marshal(v.Selection)
	if err != nil {
		return err
	}
	key := v.Version.RootHash + string(selection)
	found, isCached := v.Version.client.cohorts.Get(key)
	if !isCached {
		if found, err = v.measureCohort(ctx, compiled); err != nil {
			return err
		}
		v.Version.client.cohorts.Add(key, found)
	}
	v.cohort, v.CohortShare, v.CohortWarning = found, found.share, found.warning
	if found.batches != nil {
		last := found.batches[len(found.batches)-1]
		v.BatchCount, v.RowCount = int64(len(found.batches)), last.FirstRow+last.RowCount
	}
	return nil
}

func (v *View) measureCohort(ctx context.Context, compiled *predicate.Predicate) (_ *cohort, err error) {
	found := &cohort{predicate: compiled}
	hasSiteRows, err := v.HasSiteRows(ctx)
	if err == nil && !hasSiteRows {
		found.share, err = v.probeModel(ctx, compiled)
	}
	if err == nil && v.DrawnRowCount == 0 {
		err = v.countCohort(ctx, found)
	}
	if err == nil {
		found.warning = v.describeCohortNoise(ctx, found)
	}
	return found, err
}

// probeModel returns the cohort's share of the consensus model's rows. Its result does not depend on the seed.
func (v *View) probeModel(ctx context.Context, compiled *predicate.Predicate) (float64, error) {
	matchCount, rowCount := 0, 0
	for rowCount*batch.ComputeRowSize(v.Schema) < maxProbeSize && matchCount < maxProbeMatchCount {
		source := newDrawnEntry(v.Table, int64(rowCount/drawnBatchRowCount), drawnBatchRowCount)
		rows, _, err := v.Version.client.renderRows(ctx, v.Schema, v.Model, source, viewrender.Draw{})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return 0, err
		}
		matchCount += len(compiled.SelectRows(rows.Columns, rows.RowCount))
		rowCount += rows.RowCount
		bufferpool.Put(rows.Bytes())
	}
	if matchCount < minProbeMatchCount {
		return 0, newCohortError("the cohort is empty or too rare: %d of %d rows of the consensus model satisfy %.200q",
			matchCount, rowCount, compiled)
	}
	return float64(matchCount) / float64(rowCount), nil
}

// countCohort reads every batch of the view, and sets the batches and the share of found.
func (v *View) countCohort(ctx context.Context, found *cohort) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(max(runtime.GOMAXPROCS(0), minCountingTaskCount))
	var counted []*cohortBatch
	for source, err := range v.ListBatches(groupContext) {
		if err = cmp.Or(err, groupContext.Err()); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		result := &cohortBatch{BatchLocation{Index: source.Index}, source.RowCount}
		counted = append(counted, result)
		group.Go(func() error {
			rows, _, err := v.readWholeBatch(groupContext, source.Entry, 0)
			if err != nil {
				return v.describeReadError(source, err)
			}
			defer bufferpool.Put(rows.Bytes())
			result.RowCount = int64(len(found.predicate.SelectRows(rows.Columns, rows.RowCount)))
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var rowCount int64
	for _, result := range counted {
		if result.RowCount > 0 {
			result.FirstRow = rowCount
			rowCount += result.RowCount
			found.batches = append(found.batches, *result)
		}
	}
	if rowCount == 0 {
		return newCohortError(
			"the cohort is empty: none of the view's %d rows satisfies %.200q",
			v.RowCount,
			found.predicate,
		)
	}
	found.share = cmp.Or(found.share, float64(rowCount)/float64(v.RowCount))
	return nil
}

// findCohortBatch returns the batch with the log index.
func (c *cohort) findCohortBatch(index int64) (cohortBatch, error) {
	position, isFound := slices.BinarySearchFunc(c.batches, index, func(candidate cohortBatch, index int64) int {
		return cmp.Compare(candidate.Index, index)
	})
	if !isFound {
		return cohortBatch{}, protocol.NewError(protocol.CodeInvalid, "entry %d is not a batch of the cohort", index)
	}
	return c.batches[position], nil
}

// readCohortRows returns the selected rows of a batch, or draws until source.RowCount rows are selected.
func (v *View) readCohortRows(ctx context.Context, source Batch) (*batch.Batch, []float32, error) {
	whole := *source.Entry
	whole.RowCount = drawnBatchRowCount
	if v.DrawnRowCount == 0 {
		found, err := v.cohort.findCohortBatch(source.Index)
		if err != nil {
			return nil, nil, err
		}
		whole.RowCount = found.sourceRowCount
	}
	collector := batch.NewCollector(v.Schema, source.RowCount)
	for attempt := uint64(0); collector.CountMissingRows() > 0; attempt++ {
		if attempt > 0 && v.DrawnRowCount == 0 {
			return nil, nil, protocol.NewError(protocol.CodeInvalid,
				"entry %d has fewer than %d rows of the cohort", source.Index, source.RowCount)
		}
		rows, predictions, err := v.readWholeBatch(ctx, &whole, attempt)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, nil, err
		}
		assignCourseIDs(rows)
		collector.AddRows(rows, predictions, v.cohort.predicate.SelectRows(rows.Columns, rows.RowCount))
		bufferpool.Put(rows.Bytes())
	}
	rows, predictions := collector.GetRows()
	return rows, predictions, nil
}
