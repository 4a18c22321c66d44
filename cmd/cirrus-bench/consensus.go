package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
)

// maxConsensusOutputSize bounds the rows and probabilities that the command holds in memory, in bytes.
const maxConsensusOutputSize = 1 << 30

type consensusOptions struct {
	schemaPath, inputDirectory, outputPath string
	colluderCount, rowCount                int
}

func newConsensusCommand() *cobra.Command {
	var options consensusOptions
	command := &cobra.Command{
		Use:   "consensus",
		Short: "Fit the consensus view of a directory of batches, and write its rows",
		Long: "Reads one subdirectory of Parquet batches for each publisher, and writes rows of the view that\n" +
			"tolerates the given number of colluders. The output has the schema's columns and label_probabilities.",
		Example: "  cirrus-bench consensus --schema labs.yaml --input pool --colluders 6 --rows 400000 --output view.parquet",
		PreRun:  cli.RestoreSignals,
		RunE:    func(*cobra.Command, []string) error { return options.runConsensus() },
	}
	flags := command.Flags()
	flags.StringVar(&options.schemaPath, "schema", "", "table schema file")
	flags.StringVar(
		&options.inputDirectory,
		"input",
		"",
		"directory with one subdirectory of Parquet files for each publisher",
	)
	flags.IntVar(&options.colluderCount, "colluders", 0, "number of dishonest publishers to tolerate")
	flags.IntVar(&options.rowCount, "rows", 0, "number of rows to write")
	flags.StringVar(&options.outputPath, "output", "", "Parquet file to write")
	cli.RequireFlags(command, "schema", "input", "colluders", "rows", "output")
	return command
}

func (o *consensusOptions) runConsensus() error {
	if o.colluderCount < 0 {
		return cli.NewUsageError("--colluders is %d; expected 0 or more", o.colluderCount)
	}
	tableSchema, err := kind.LoadSchema(o.schemaPath)
	if err != nil {
		return err
	}
	rowSize := batch.ComputeRowSize(tableSchema) + 4*tableSchema.PredictionWidth()
	if maxRowCount := maxConsensusOutputSize / rowSize; o.rowCount < 1 || o.rowCount > maxRowCount {
		return cli.NewUsageError("--rows is %d; expected 1 to %d", o.rowCount, maxRowCount)
	}
	publishers, err := readPublishers(tableSchema, o.inputDirectory)
	if err != nil {
		return err
	}
	result, err := kind.FitView(aggregate.NewMemoryPool(tableSchema, publishers, o.colluderCount))
	if err != nil {
		return err
	}
	model, err := kind.LoadModel(tableSchema, result.Model)
	if err != nil {
		return err
	}
	rows, predictions, err := aggregate.Render(tableSchema, model, nil, digest.Sum(model.Marshal()), o.rowCount)
	if err != nil {
		return err
	}
	return writeOutputFile(o.outputPath, batchfile.EncodeView(rows, predictions))
}

// readPublishers returns the batches of each subdirectory that has any rows.
func readPublishers(tableSchema *schema.Schema, inputDirectory string) ([][]*batch.Batch, error) {
	entries, err := os.ReadDir(inputDirectory)
	if err != nil {
		return nil, err
	}
	publishers := make([][]*batch.Batch, len(entries))
	err = parallel.RunFallibleTasks(len(entries), func(index int) error {
		path := filepath.Join(inputDirectory, entries[index].Name())
		info, err := os.Stat(path)
		if err == nil && info.IsDir() {
			publishers[index], err = readPublisher(tableSchema, path)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	publishers = slices.DeleteFunc(publishers, func(batches []*batch.Batch) bool { return len(batches) == 0 })
	if len(publishers) == 0 {
		return nil, fmt.Errorf("%s has no batches; expected PUBLISHER/*.parquet below it", inputDirectory)
	}
	return publishers, nil
}

func readPublisher(tableSchema *schema.Schema, directory string) (batches []*batch.Batch, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if !strings.EqualFold(filepath.Ext(entry.Name()), ".parquet") {
			continue
		}
		rows, _, err := readPublishedRows(tableSchema, filepath.Join(directory, entry.Name()))
		if err != nil {
			return nil, err
		}
		if rows.RowCount > 0 {
			batches = append(batches, rows)
		}
	}
	return batches, err
}
