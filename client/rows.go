package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/viewrender"
)

// Rows holds the cells of one batch.
type Rows struct {
	// Columns[i] holds the cells of Schema.Columns[i]. An image is its 784 pixels. Any other cell is one byte:
	// an index into the column's Values or Levels, or its MissingCode.
	Columns  [][]byte
	RowCount int
	// Probabilities is row-major. Each outcome has in turn a probability for each class, or a number's mean.
	// They are NaN where the outcome is missing. It is nil in the published view.
	Probabilities []float32
	// CourseIDs holds each row's synthetic patient ID in a table of kind course, and is nil in any other. There, a cell
	// of the first column is 1 in a course's first step, and Probabilities has the event's at each step, or NaN after it.
	CourseIDs []int64

	buffer []byte
}

// Release lets a later read reuse the memory of Columns, which the caller must no longer use. It is optional.
func (r *Rows) Release() {
	bufferpool.Put(r.buffer)
	r.Columns, r.buffer = nil, nil
}

// ReadRows returns the rows of ReadBatch's file, without encoding them.
func (v *View) ReadRows(ctx context.Context, source Batch) (*Rows, error) {
	rows, probabilities, err := v.readRows(ctx, source)
	if err != nil {
		return nil, v.describeReadError(source, err)
	}
	var courseIDs []int64
	if v.Schema.Course() != nil {
		courseIDs = batchfile.ListCourseIDs(rows)
	}
	return &Rows{
		CourseIDs:     courseIDs,
		Columns:       rows.Columns,
		RowCount:      rows.RowCount,
		Probabilities: probabilities,
		buffer:        rows.Bytes(),
	}, nil
}

func (v *View) readRows(ctx context.Context, source Batch) (*batch.Batch, []float32, error) {
	if v.cohort != nil {
		return v.readCohortRows(ctx, source)
	}
	if v.Schema.Course() != nil && isDrawn(source.Entry) && source.RowCount < batchfile.CourseIDRowCount {
		return v.readShortDraw(ctx, *source.Entry)
	}
	return v.readWholeBatch(ctx, source.Entry, 0)
}

// assignCourseIDs precedes a selection of rows, which then keep the IDs that they have in the whole batch.
func assignCourseIDs(rows *batch.Batch) {
	if rows.Schema.Course() != nil {
		rows.CourseIDs = batchfile.ListCourseIDs(rows)
	}
}

// readShortDraw also draws the further rows that determine the courses' IDs.
func (v *View) readShortDraw(ctx context.Context, source Entry) (*batch.Batch, []float32, error) {
	collector := batch.NewCollector(v.Schema, source.RowCount)
	source.RowCount = batchfile.CourseIDRowCount
	rows, probabilities, err := v.readWholeBatch(ctx, &source, 0)
	if err != nil {
		return nil, nil, err
	}
	defer bufferpool.Put(rows.Bytes())
	indexes := make([]int32, rows.RowCount)
	for row := range indexes {
		indexes[row] = int32(row)
	}
	assignCourseIDs(rows)
	collector.AddRows(rows, probabilities, indexes)
	rows, probabilities = collector.GetRows()
	return rows, probabilities, nil
}

// readWholeBatch ignores Where. In the consensus view, each attempt gives other rows.
func (v *View) readWholeBatch(ctx context.Context, source *Entry, attempt uint64) (*batch.Batch, []float32, error) {
	if v.Kind == ViewConsensus {
		return v.Version.client.renderRows(
			ctx,
			v.Schema,
			v.Model,
			source,
			viewrender.Draw{Seed: v.Seed, Attempt: attempt},
		)
	}
	rows, err := v.readStoredRows(ctx, source)
	return rows, nil, err
}

// ReadBatch returns the Parquet file of source. It reuses buffer, which may be nil, if that is large enough.
//
// The first read of a consensus view downloads its model, and checks it against the signed log.
// The client then computes each file on the calling goroutine.
func (v *View) ReadBatch(ctx context.Context, source Batch, buffer []byte) (file []byte, err error) {
	if v.Kind == ViewConsensus || v.cohort != nil || v.IsConverted(source) {
		file, err = v.renderFile(ctx, source, buffer)
	} else if file, err = v.Version.client.ReadFile(ctx, source.Entry, buffer); err == nil {
		file, err = batchfile.Export(v.Schema, file)
	}
	if err != nil {
		return nil, v.describeReadError(source, err)
	}
	return file, nil
}

func (v *View) describeReadError(source Batch, err error) error {
	return fmt.Errorf("read %s of table %q in version %d: %w", v.GetFileName(source), v.Table, v.Version.Number, err)
}

func (v *View) renderFile(ctx context.Context, source Batch, buffer []byte) ([]byte, error) {
	rows, probabilities, err := v.readRows(ctx, source)
	if err != nil {
		return nil, err
	}
	var file []byte
	if v.Kind == ViewConsensus {
		file = batchfile.EncodeView(rows, probabilities)
	} else {
		file = batchfile.Encode(rows)
	}
	bufferpool.Put(rows.Bytes())
	if cap(buffer) < len(file) {
		return file, nil
	}
	defer bufferpool.Put(file)
	return append(buffer[:0], file...), nil
}

// renderRows lets a storage node render a model of a later release, so that an upgrade of the exchange stops no job.
func (c *Client) renderRows(
	ctx context.Context,
	tableSchema *Schema,
	model, source *Entry,
	draw viewrender.Draw,
) (*batch.Batch, []float32, error) {
	rows, probabilities, err := c.renderer.RenderRows(ctx, tableSchema, model, source, draw)
	if !errors.Is(err, viewrender.ErrUnknownModel) || isDrawn(source) || draw != (viewrender.Draw{}) {
		return rows, probabilities, classifyDeadline(err)
	}
	c.unknownModelWarning.Do(func() {
		slog.Warn("storage nodes render this view, which is slower and cannot be verified", "cause", err)
	})
	file, err := runTransfer(ctx, c, func() ([]byte, error) {
		return c.nodes.DownloadView(ctx, model.FileDigest, source.FileDigest, nil)
	})
	if err != nil {
		return nil, nil, err
	}
	rows, err = batchfile.DecodeView(tableSchema, file)
	if err != nil {
		return nil, nil, err
	}
	probabilities, err = batchfile.DecodeProbabilities(tableSchema, file)
	return rows, probabilities, err
}

// HasSiteRows reports whether each file holds rows of its batch's site. That is true of the published
// view, and of a consensus view of scans whose model has format 1.
func (v *View) HasSiteRows(ctx context.Context) (bool, error) {
	if v.Kind == ViewPublished {
		return true, nil
	}
	model, err := v.Version.client.renderer.LoadModel(ctx, v.Schema, v.Model)
	if errors.Is(err, viewrender.ErrUnknownModel) {
		return false, nil
	}
	return err == nil && aggregate.NeedsSource(model), classifyDeadline(err)
}

// GetFileSize returns the size of the file that ReadBatch returns. It renders any file but a stored one.
func (v *View) GetFileSize(ctx context.Context, source Batch) (int64, error) {
	if v.Kind == ViewPublished && v.cohort == nil && !v.IsConverted(source) {
		return int64(batchfile.ComputeExportSize(v.Schema, source.RowCount, int(source.FileSize))), nil
	}
	file, err := v.ReadBatch(ctx, source, nil)
	return int64(len(file)), err
}
