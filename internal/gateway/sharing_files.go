package gateway

import (
	"context"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/client"
)

const (
	concurrentSizeCount = 8
	chunkFileCount      = 1024
)

type fileLine struct {
	File struct {
		ID              string   `json:"id"`
		PartitionValues struct{} `json:"partitionValues"`
		Size            int64    `json:"size"`
		URL             string   `json:"url"`
	} `json:"file"`
}

// listFiles passes the view's batches to visit in chunks. It stops after rowLimit rows, if set,
// because sizing a consensus file renders it.
func listFiles(ctx context.Context, view *client.View, rowLimit *int64, visit func([]client.Batch) error) error {
	modelRecalls, err := view.ListModelRecalls(ctx)
	if err != nil {
		return err
	}
	if len(modelRecalls) > 0 {
		slog.Warn("a query read a consensus model that was fitted to recalled batches; 'cirrus pool show' gives the reasons",
			"table", view.Table, "version", view.Version.Number)
	}
	var chunk []client.Batch
	recalledCount, rowCount := 0, int64(0)
	for batch, err := range view.ListBatches(ctx) {
		if err == nil && len(chunk) == chunkFileCount {
			chunk, err = nil, visit(chunk)
		}
		if err != nil {
			return err
		}
		if chunk = append(chunk, batch); batch.Recall != nil {
			recalledCount++
		}
		if rowCount += int64(batch.RowCount); rowLimit != nil && rowCount >= *rowLimit {
			break
		}
	}
	if recalledCount > 0 {
		// Delta Sharing has no field for a warning.
		slog.Warn("a query returned recalled batches; 'cirrus pool show' gives the reasons",
			"table", view.Table, "version", view.Version.Number, "count", recalledCount)
	}
	return visit(chunk)
}

func describeFiles(ctx context.Context, view *client.View, signer Signer, batches []client.Batch) (lines []any, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentSizeCount)
	for _, batch := range batches {
		line := new(fileLine)
		line.File.ID, line.File.URL = view.GetFileName(batch), signer.SignURL(view, batch)
		lines = append(lines, line)
		group.Go(func() (err error) {
			line.File.Size, err = view.GetFileSize(ctx, batch)
			return err
		})
	}
	return lines, group.Wait()
}
