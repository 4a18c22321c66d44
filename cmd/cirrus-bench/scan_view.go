package main

import (
	"encoding/binary"
	"os"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/cli"
	"cirrus.example/cirrus/internal/consensus"
	"cirrus.example/cirrus/internal/digest"
)

type scanViewOptions struct {
	schemaPath, modelPath, inputDirectory string
	colluderCount                         int
}

func init() {
	var options scanViewOptions
	fit := &cobra.Command{
		Use:     "fit",
		Short:   "Fit a consensus model and write it to --model",
		Example: "  cirrus-bench scan-view fit --schema scans.yaml --input pool --colluders 6 --model model.cbor",
		RunE:    func(*cobra.Command, []string) error { return options.fitModel() },
	}
	fit.Flags().StringVar(&options.inputDirectory, "input", "", "directory with one subdirectory of Parquet files for each publisher")
	fit.Flags().IntVar(&options.colluderCount, "colluders", 0, "number of dishonest publishers to tolerate")
	cli.RequireFlags(fit, "input", "colluders")
	label := &cobra.Command{
		Use:     "label BATCH.parquet...",
		Short:   "Write the consensus labels of batches to standard output",
		Long:    "For each row, writes the sampled label and then each class's probability, as little-endian float32 values.",
		Example: "  cirrus-bench scan-view label --schema scans.yaml --model model.cbor batch.parquet > labels.bin",
		Args:    cobra.MinimumNArgs(1),
		RunE:    options.writeLabels,
	}
	group := &cobra.Command{
		Use:     "scan-view",
		Short:   "Fit and apply a scan consensus model in separate steps, as storage nodes do",
		Example: fit.Example,
	}
	for _, command := range []*cobra.Command{fit, label} {
		command.Flags().StringVar(&options.schemaPath, "schema", "", "scan schema file")
		command.Flags().StringVar(&options.modelPath, "model", "", "consensus model file")
		cli.RequireFlags(command, "schema", "model")
		group.AddCommand(command)
	}
	rootCommand.AddCommand(group)
}

func (o *scanViewOptions) fitModel() error {
	tableSchema, err := loadScanSchema(o.schemaPath)
	if err != nil {
		return err
	}
	publishers, err := readPublishers(tableSchema, o.inputDirectory)
	if err != nil {
		return err
	}
	model, err := consensus.Fit(tableSchema, publishers, o.colluderCount)
	if err != nil {
		return err
	}
	return os.WriteFile(o.modelPath, model.Marshal(), 0o644)
}

func (o *scanViewOptions) writeLabels(command *cobra.Command, paths []string) error {
	tableSchema, err := loadScanSchema(o.schemaPath)
	if err != nil {
		return err
	}
	encoded, err := os.ReadFile(o.modelPath)
	if err != nil {
		return err
	}
	model, err := consensus.Load(tableSchema, encoded)
	if err != nil {
		return err
	}
	for _, path := range paths {
		source, _, err := readPublishedRows(tableSchema, path)
		if err != nil {
			return err
		}
		rows, probabilities := model.Render(source, digest.Sum(source.Bytes()), source.RowCount)
		var values []float32
		for row, label := range rows.Labels() {
			values = append(append(values, float32(label)), probabilities[row*tableSchema.ClassCount():][:tableSchema.ClassCount()]...)
		}
		if err := binary.Write(command.OutOrStdout(), binary.LittleEndian, values); err != nil {
			return err
		}
	}
	return nil
}
