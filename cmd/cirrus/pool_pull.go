package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cli"
	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/durable"
)

const pullWorkerCount = 16

type pullReport struct {
	Version   int64           `json:"version"`
	Citation  string          `json:"citation"`
	View      client.ViewKind `json:"view"`
	FileCount int             `json:"file_count"`
	RowCount  int64           `json:"row_count"`
}

func init() {
	command := &cobra.Command{
		Use:     "pull",
		Short:   "Download one table of a version as Parquet files",
		Long:    "Download one table of a version as Parquet files, one for each batch. Published files that are already there are kept.",
		Example: "  cirrus pool pull --profile reader --table labs --view consensus --output labs",
	}
	selection := addSelectionFlags(command, client.ViewPublished)
	outputDirectory := command.Flags().String("output", "", "output directory")
	cli.RequireFlags(command, "output")
	cli.AddJSONFlag(command)
	runWithVersion(command, func(command *cobra.Command, _ *client.Client, version *client.Version) error {
		view, batches, err := selection.selectBatches(command, version)
		if err != nil {
			return err
		}
		if err := pullBatches(command.Context(), view, batches, *outputDirectory); err != nil {
			return err
		}
		report := pullReport{Version: version.Number, Citation: version.GetCitation(), View: view.Kind, FileCount: len(batches)}
		for _, batch := range batches {
			report.RowCount += int64(batch.RowCount)
		}
		return cli.PrintReport(command, report, func(text *cli.Text) {
			text.AddLine("%s holds the %s view of version %d: %d rows in %d files.",
				*outputDirectory, view.Kind, version.Number, report.RowCount, report.FileCount)
			text.AddLine("Cite it as %s", report.Citation)
			if view.Kind == client.ViewPublished {
				text.AddLine("For training, use --view consensus, which resists poison that passed screening.")
			}
		})
	})
	poolCommand.AddCommand(command)
}

// pullBatches refuses a directory with other Parquet files, which a job would read as part of
// the version.
func pullBatches(ctx context.Context, view *client.View, batches []client.Batch, outputDirectory string) error {
	if err := durable.MakeDirectory(outputDirectory); err != nil {
		return err
	}
	existingFiles, err := os.ReadDir(outputDirectory)
	if err != nil {
		return err
	}
	isExpected := make(map[string]bool, len(batches))
	for _, batch := range batches {
		isExpected[view.GetFileName(batch)] = true
	}
	for _, file := range existingFiles {
		if filepath.Ext(file.Name()) == ".parquet" && !isExpected[file.Name()] {
			return fmt.Errorf("%s holds %s, which is not part of this pull; choose an empty --output", outputDirectory, file.Name())
		}
	}
	progress := cli.StartProgress("downloading", len(batches))
	defer progress.Finish()
	group, groupContext := errgroup.WithContext(ctx)
	for worker := range pullWorkerCount {
		group.Go(func() (err error) {
			var buffer []byte
			for index := worker; index < len(batches) && err == nil; index += pullWorkerCount {
				buffer, err = pullBatch(groupContext, view, batches[index], outputDirectory, buffer)
				progress.AddStep()
			}
			return err
		})
	}
	return group.Wait()
}

// pullBatch keeps an existing file only if it has the digest that the log lists.
func pullBatch(ctx context.Context, view *client.View, batch client.Batch, outputDirectory string, buffer []byte) ([]byte, error) {
	path := filepath.Join(outputDirectory, view.GetFileName(batch))
	if existing, err := os.ReadFile(path); err == nil && digest.Sum(existing) == batch.FileDigest {
		return buffer, nil
	}
	file, err := view.ReadBatch(ctx, batch, buffer)
	if err != nil {
		return nil, err
	}
	return file, durable.WriteFile(path, file)
}
