package dashboard

import (
	"context"
	"html/template"
	"image"
	"log/slog"
	"slices"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/pngurl"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	sampleScanCount = 18
	// sampleRefreshPollCount spaces the downloads of a table that has a sample.
	sampleRefreshPollCount = 30
)

// scanSample is the first scans of one accepted batch.
type scanSample struct {
	*client.Entry
	Scans []labeledScan
}

type labeledScan struct {
	Label string
	URL   template.URL
}

// getSample returns nil if table has no sample, or one of recalls covers it.
func (d *Dashboard) getSample(table string, recalls []*client.Entry) *scanSample {
	stored, _ := d.samples.Load(table)
	sample, hasSample := stored.(*scanSample)
	if !hasSample || slices.ContainsFunc(recalls, sample.IsRecalledBy) {
		return nil
	}
	return sample
}

func (d *Dashboard) pollSamples(ctx context.Context) {
	for pollCount := 0; ; pollCount++ {
		current := d.snapshot.Load()
		for _, table := range current.Tables {
			isFresh := d.getSample(table.Name, current.Recalls) != nil && pollCount%sampleRefreshPollCount != 0
			if table.AcceptedCount == 0 || isFresh {
				continue
			}
			if sample, err := readSample(ctx, d.pool, table.Name, current.Version); err != nil && ctx.Err() == nil {
				slog.Warn("reading sample scans failed", "table", table.Name, "error", err)
			} else if sample != nil {
				d.samples.Store(table.Name, sample)
			} else {
				d.samples.Delete(table.Name)
			}
		}
		if rpc.Sleep(ctx, pollInterval) != nil {
			return
		}
	}
}

// readSample returns nil for a table that holds no scans or has no unrecalled batch.
func readSample(ctx context.Context, pool *client.Client, table string, number int64) (*scanSample, error) {
	tableSchema, err := pool.GetSchema(ctx, table)
	if err != nil || !tableSchema.HasImages() {
		return nil, err
	}
	entry, err := findNewestBatch(ctx, pool, table, number)
	if entry == nil {
		return nil, err
	}
	if tableSchema, err = pool.GetRevisionSchema(ctx, table, entry.Revision.GetNumber()); err != nil {
		return nil, err
	}
	file, err := pool.ReadFile(ctx, entry, nil)
	if err != nil {
		return nil, err
	}
	rows, err := batchfile.Decode(tableSchema, file)
	if err != nil {
		return nil, err
	}
	return encodeSample(entry, rows), nil
}

func findNewestBatch(ctx context.Context, pool *client.Client, table string, number int64) (*client.Entry, error) {
	version, err := pool.OpenVersion(ctx, number)
	if err != nil {
		return nil, err
	}
	view, err := version.OpenView(ctx, table, client.ViewPublished)
	if err != nil || view.BatchCount == 0 {
		return nil, err
	}
	batches, err := view.GetBatches(ctx, []int64{view.BatchCount - 1})
	if err != nil || batches[0].Recall != nil {
		return nil, err
	}
	return batches[0].Entry, nil
}

func encodeSample(entry *client.Entry, rows *batch.Batch) *scanSample {
	sample := &scanSample{Entry: entry}
	for row := range min(sampleScanCount, rows.RowCount) {
		scan := image.NewGray(image.Rect(0, 0, schema.ImageSide, schema.ImageSide))
		copy(scan.Pix, rows.Pixels()[row*schema.ImageSize:])
		sample.Scans = append(sample.Scans, labeledScan{
			Label: rows.Schema.Columns[rows.Schema.LabelIndex()].Values[rows.Labels()[row]],
			URL:   pngurl.Encode(scan),
		})
	}
	return sample
}
