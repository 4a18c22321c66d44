package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/internal/site/records"
)

// maxGeneratedSize bounds the cells of one output file, in bytes, because it is built in memory.
const maxGeneratedSize = 1 << 30

type generateOptions struct {
	schemaPath, inputPath, outputPath, noiseLogPath string
	epsilon, delta                                  float64
	rowCount, batchCount                            int
}

type generateReport struct {
	FileCount      int     `json:"file_count"`
	FitSeconds     float64 `json:"fit_seconds"`
	GeneratorBytes int     `json:"generator_bytes"`
}

func newGenerateCommand() *cobra.Command {
	var options generateOptions
	command := &cobra.Command{
		Use:     "generate",
		Short:   "Train one private generator and write its samples as Parquet",
		Example: "  cirrus-bench generate --schema labs.yaml --input labs.csv --epsilon 1 --rows 20000 --output synthetic.parquet",
		PreRun:  cli.RestoreSignals,
		RunE:    func(command *cobra.Command, _ []string) error { return options.generateFiles(command) },
	}
	flags := command.Flags()
	flags.StringVar(&options.schemaPath, "schema", "", "table schema file")
	flags.StringVar(&options.inputPath, "input", "", "file of training records")
	flags.Float64Var(&options.epsilon, "epsilon", 0, "epsilon of the fit")
	flags.Float64Var(&options.delta, "delta", budget.DefaultDelta, "delta of the fit")
	flags.IntVar(&options.rowCount, "rows", 0, "rows in each output file")
	flags.StringVar(&options.outputPath, "output", "", "output file, or output directory with --batches")
	flags.IntVar(&options.batchCount, "batches", 0, "write this many files from the one generator")
	flags.StringVar(
		&options.noiseLogPath,
		"noise-log",
		"",
		"write the noise parameters of every release to this JSON file",
	)
	cli.RequireFlags(command, "schema", "input", "epsilon", "rows", "output")
	cli.AddJSONFlag(command)
	return command
}

func (o *generateOptions) generateFiles(command *cobra.Command) error {
	cost, err := budget.New(o.epsilon, o.delta)
	if err != nil {
		return cli.NewUsageError("%w", err)
	}
	if command.Flags().Changed("batches") && o.batchCount < 1 {
		return cli.NewUsageError("--batches is %d; expected at least 1", o.batchCount)
	}
	tableSchema, err := kind.LoadSchema(o.schemaPath)
	if err != nil {
		return err
	}
	tableSchema = tableSchema.ResolveEncoding(schema.EncodingCompact)
	maxRowCount := maxGeneratedSize / batch.ComputeRowSize(tableSchema)
	if o.rowCount < 1 || o.rowCount > maxRowCount {
		return cli.NewUsageError("--rows is %d; expected 1 to %d (use --batches for more)", o.rowCount, maxRowCount)
	}
	fitted, fitDuration, err := o.fitGenerator(tableSchema, cost)
	if err != nil {
		return err
	}
	report := generateReport{max(o.batchCount, 1), fitDuration.Seconds(), len(fitted.Marshal())}
	for index := range report.FileCount {
		var seed [32]byte
		_, _ = rand.Read(seed[:]) // It never returns an error.
		rows, err := generator.Sample(tableSchema, fitted, seed, o.rowCount)
		if err != nil {
			return err
		}
		rows.ApplyEncoding()
		if err := writeOutputFile(o.getFilePath(index), batchfile.Encode(rows)); err != nil {
			return fmt.Errorf("write samples: %w", err)
		}
	}
	if err := o.removeEarlierBatches(); err != nil {
		return err
	}
	return cli.PrintReport(command, report, func(text *cli.Text) {
		text.AddLine("Trained a generator for table %s in %.1f s (%s).", tableSchema.Name, report.FitSeconds, cost)
		text.AddLine("Wrote %d rows to %s.", report.FileCount*o.rowCount, o.outputPath)
	})
}

func (o *generateOptions) getFilePath(index int) string {
	if o.batchCount == 0 {
		return o.outputPath
	}
	return filepath.Join(o.outputPath, fmt.Sprintf("batch-%06d.parquet", index))
}

// removeEarlierBatches deletes the files that a run with more --batches sampled from another generator.
func (o *generateOptions) removeEarlierBatches() (err error) {
	for index := o.batchCount; o.batchCount > 0 && err == nil; index++ {
		err = os.Remove(o.getFilePath(index))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (o *generateOptions) fitGenerator(
	tableSchema *schema.Schema,
	cost budget.Budget,
) (generator.Generator, time.Duration, error) {
	progress := cli.StartProgress("Training", -1)
	defer progress.Finish()
	data, _, err := records.Read(tableSchema, o.inputPath, records.Options{})
	if err != nil {
		return nil, 0, err
	}
	accountant, err := dp.NewAccountant(cost)
	if err != nil {
		return nil, 0, err
	}
	startTime := time.Now()
	fitted, err := kind.FitGenerator(data, accountant)
	fitDuration := time.Since(startTime)
	if err != nil || o.noiseLogPath == "" {
		return fitted, fitDuration, err
	}
	noiseLog, err := json.Marshal(accountant.Records())
	if err != nil {
		return nil, 0, err
	}
	return fitted, fitDuration, writeOutputFile(o.noiseLogPath, noiseLog)
}
