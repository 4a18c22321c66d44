package main

import (
	"context"
	"errors"
	"path/filepath"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/reader/meds"
)

// pullMEDS writes view as a MEDS data set, with the metadata last.
func pullMEDS(ctx context.Context, view *client.View, outputDirectory string) error {
	converter, err := meds.NewConverter(view.Schema)
	if err != nil {
		return cli.NewUsageError("--format: %w", err)
	}
	writeEvents := func(ctx context.Context, view *client.View, batch client.Batch, path string, _ []byte) ([]byte, error) {
		rows, err := view.ReadRows(ctx, batch)
		if err != nil {
			return nil, err
		}
		defer rows.Release()
		file, err := converter.ConvertBatch(rows.Columns, rows.CourseIDs)
		if err != nil {
			return nil, err
		}
		return nil, durable.WriteUserFile(path, file)
	}
	return pullView(ctx, view, pullOutput{
		directory: outputDirectory, dataName: meds.DataDirectory, metadataPaths: meds.ListParquetMetadataPaths(),
		writeMetadata: func() error { return writeMEDSMetadata(converter, view, outputDirectory) },
	}, writeEvents)
}

func writeMEDSMetadata(converter *meds.Converter, view *client.View, outputDirectory string) error {
	metadataDirectory := filepath.Join(outputDirectory, meds.MetadataDirectory)
	files, err := converter.ListMetadataFiles(view.Version.GetCitation())
	if err = errors.Join(err, durable.MakeUserDirectory(metadataDirectory)); err != nil {
		return err
	}
	for name, content := range files {
		err = errors.Join(err, durable.WriteUserFile(filepath.Join(metadataDirectory, name), content))
	}
	return err
}
