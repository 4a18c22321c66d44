package gateway

import (
	"context"
	"time"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/format/batchfile"
)

const chunkFileCount = 1024

type fileLine struct {
	File struct {
		ID              string   `json:"id"`
		PartitionValues struct{} `json:"partitionValues"`
		Size            int64    `json:"size"`
		URL             string   `json:"url"`
		// Without it, Spark repeats the query after 45 minutes, and fails if a refit has changed the files.
		ExpirationTimestamp int64 `json:"expirationTimestamp"`
	} `json:"file"`
}

// listFiles passes the lines of the view's files to visit in chunks. It stops after rowLimit rows, if set.
func listFiles(ctx context.Context, view *client.View, signer Signer, rowLimit *int64, visit func([]any) error) error {
	var chunk []any
	var rowCount int64
	for batch, err := range view.ListBatches(ctx) {
		if err == nil && len(chunk) == chunkFileCount {
			err = visit(chunk)
			chunk = nil
		}
		if err != nil {
			return err
		}
		chunk = append(chunk, describeFile(view, signer, batch))
		rowCount += int64(batch.RowCount)
		if rowLimit != nil && rowCount >= *rowLimit {
			break
		}
	}
	return visit(chunk)
}

func describeFile(view *client.View, signer Signer, batch client.Batch) (line fileLine) {
	line.File.ID = view.GetFileName(batch)
	line.File.URL = signer.SignURL(view, batch) + "?" + paddedParameter
	line.File.Size = int64(computeListedSize(view, batch))
	line.File.ExpirationTimestamp = signer.Expiry.Truncate(time.Second).UnixMilli()
	return line
}

// computeListedSize returns the size to which a shared file is padded. The size of a consensus file depends
// on its missing cells, so a listing of exact sizes would have to render every file.
func computeListedSize(view *client.View, batch client.Batch) int {
	if view.Kind == client.ViewConsensus || view.IsConverted(batch) {
		return batchfile.ComputeMaxViewSize(view.Schema, batch.RowCount)
	}
	return batchfile.ComputeExportSize(view.Schema, batch.RowCount, int(batch.FileSize))
}
