package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/reader/filename"
)

const pullWorkerCount = 16

type pullReport struct {
	Version       int64           `json:"version"`
	Citation      string          `json:"citation"`
	View          client.ViewKind `json:"view"`
	FileCount     int64           `json:"file_count"`
	RowCount      int64           `json:"row_count"`
	Seed          uint64          `json:"seed,omitempty"`
	Where         string          `json:"where,omitempty"`
	CohortShare   float64         `json:"cohort_share,omitempty"`
	CohortWarning string          `json:"cohort_warning,omitempty"`
}

func newPoolPullCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "pull",
		Short: "Write one table of a version as Parquet files",
		Long: "Write one table of a version as Parquet files, one for each batch.\n" +
			"The default is the consensus view, which is the one to train on.\n" +
			"A file that is already there is kept if it has the digest that the log lists.\n" +
			"Consensus files and compact scans never do, and are written again.",
		Example: "  cirrus pool pull --profile reader --table labs --output labs\n" +
			`  cirrus pool pull --profile reader --table labs --where "age < 25 AND sex = 'F'" --rows 50000 --seed 2 --output cohort`,
	}
	selection := addSelectionFlags(command)
	command.Flags().StringVar(
		&selection.Where,
		"where",
		"",
		"write only the rows for which this SQL predicate is true; --rows counts those",
	)
	outputDirectory := command.Flags().String("output", "", "output directory")
	format := command.Flags().String(
		"format",
		"parquet",
		"parquet, or meds for courses in the Medical Event Data Standard",
	)
	cli.RequireFlags(command, "output")
	cli.AddJSONFlag(command)
	runWithVersion(command, func(command *cobra.Command, _ *client.Client, version *client.Version) error {
		if *format != "parquet" && *format != "meds" {
			return cli.NewUsageError("--format is %q; expected parquet or meds", *format)
		}
		view, err := selection.openView(command, version)
		if err != nil {
			return err
		}
		if *format == "meds" {
			err = pullMEDS(command.Context(), view, *outputDirectory)
		} else {
			err = pullView(command.Context(), view, pullOutput{directory: *outputDirectory}, pullBatch)
		}
		if err != nil {
			return err
		}
		report := pullReport{
			version.Number, version.GetCitation(), view.Kind, view.BatchCount, view.RowCount,
			view.Seed, view.Where, view.CohortShare, view.CohortWarning,
		}
		return cli.PrintReport(command, report, func(text *cli.Text) {
			text.AddLine("%s holds the %s view of version %d: %d rows in %d files.",
				*outputDirectory, view.Kind, version.Number, report.RowCount, report.FileCount)
			if view.Where != "" {
				text.AddLine("The cohort is %.3g%% of the view.", 100*view.CohortShare)
			}
			text.AddLine("Cite it as %s", report.Citation)
			if view.Kind == client.ViewPublished {
				text.AddLine("For training, use --view consensus, which resists poison that passed screening.")
			}
		})
	})
	return command
}

func listFileNames(ctx context.Context, view *client.View) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for batch, err := range view.ListBatches(ctx) {
			if err != nil {
				yield("", err)
				return
			}
			if !yield(view.GetFileName(batch), nil) {
				return
			}
		}
	}
}

// prepareOutputDirectory refuses a directory with Parquet files other than fileNames, which a job would read as
// part of the version. It renames the files that an earlier release wrote under unescaped names.
func prepareOutputDirectory(fileNames iter.Seq2[string, error], output pullOutput) error {
	otherCount, err := output.countParquetFiles()
	if err != nil || otherCount == 0 {
		return err
	}
	getPath := func(name string) string { return filepath.Join(output.getDataDirectory(), name) }
	isPresent := func(name string) bool {
		_, err := os.Lstat(getPath(name))
		return err == nil
	}
	newNames := map[string]string{}
	for name, err := range fileNames {
		if err != nil {
			return err
		}
		if isPresent(name) {
			otherCount--
		}
		if oldName := filename.Unescape(name); oldName != name && isPresent(oldName) {
			newNames[oldName] = name
			otherCount--
		}
		if otherCount <= 0 {
			break
		}
	}
	if otherCount > 0 {
		return fmt.Errorf(
			"%s holds %d Parquet files that are not part of this pull; choose an empty --output",
			output.directory,
			otherCount,
		)
	}
	for oldName, name := range newNames {
		if err := os.Rename(getPath(oldName), getPath(name)); err != nil {
			return err
		}
	}
	return nil
}

// batchWriter writes one batch to path. It may use buffer, and returns one for the next call.
type batchWriter func(ctx context.Context, view *client.View, batch client.Batch, path string, buffer []byte) ([]byte, error)

func pullBatches(ctx context.Context, view *client.View, outputDirectory string, writeBatch batchWriter) error {
	progress := cli.StartProgress("writing", int(view.BatchCount))
	defer progress.Finish()
	group, ctx := errgroup.WithContext(ctx)
	// Each download takes a buffer, so their number limits the concurrency.
	buffers := make(chan []byte, pullWorkerCount)
	for range pullWorkerCount {
		buffers <- nil
	}
	var recalledError atomic.Pointer[error]
	for batch, err := range view.ListBatches(ctx) {
		if err != nil || ctx.Err() != nil {
			return cmp.Or(group.Wait(), err, ctx.Err())
		}
		buffer := <-buffers
		group.Go(func() error {
			defer progress.AddStep()
			buffer, err := writeBatch(ctx, view, batch, filepath.Join(outputDirectory, view.GetFileName(batch)), buffer)
			buffers <- buffer
			if batch.Recall != nil && errors.Is(err, client.ErrUnavailable) {
				// An operator recalls a batch whose file is lost. It must not keep the other files from the reader.
				err = fmt.Errorf("recalled batch %s is unreadable, and the unrecalled batches are written; "+
					"the latest version leaves it out: %w", view.GetFileName(batch), err)
				recalledError.Store(&err)
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	if failure := recalledError.Load(); err == nil && failure != nil {
		return *failure
	}
	return err
}

// pullBatch keeps an existing file only if it has the digest that the log lists, and true metadata.
func pullBatch(ctx context.Context, view *client.View, batch client.Batch, path string, buffer []byte) ([]byte, error) {
	if existing, err := os.ReadFile(path); err == nil && view.Where == "" && digest.Sum(existing) == batch.FileDigest {
		exported, err := batchfile.Export(view.Schema, existing)
		if err != nil || bytes.Equal(exported, existing) {
			return buffer, err
		}
		return buffer, durable.WriteUserFile(path, exported)
	}
	file, err := view.ReadBatch(ctx, batch, buffer)
	if err != nil {
		return nil, err
	}
	return file, durable.WriteUserFile(path, file)
}
