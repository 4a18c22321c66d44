package main

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/defense/aggregate/scan"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
)

type scanViewOptions struct {
	schemaPath, modelPath, votersPath, inputDirectory string
	colluderCount, batchCount                         int
}

func newScanViewCommand() *cobra.Command {
	var options scanViewOptions
	fit := &cobra.Command{
		Use:     "fit",
		Short:   "Fit a consensus model and write it to --model",
		Example: "  cirrus-bench scan-view fit --schema scans.yaml --input pool --colluders 6 --model model.cbor",
		RunE:    func(*cobra.Command, []string) error { return options.fitModel() },
	}
	fit.Flags().StringVar(
		&options.inputDirectory,
		"input",
		"",
		"directory with one subdirectory of Parquet files for each publisher",
	)
	fit.Flags().IntVar(&options.colluderCount, "colluders", 0, "number of dishonest publishers to tolerate")
	fit.Flags().StringVar(&options.votersPath, "voters", "", "JSON file for the voter of each publisher's first batch")
	cli.RequireFlags(fit, "input", "colluders")
	render := &cobra.Command{
		Use:   "render",
		Short: "Write batches of the consensus view to standard output",
		Long: "For each batch of 20,000 rows, writes the pixels, the sampled labels (one byte each) and the\n" +
			"class probabilities (little-endian float32).",
		Example: "  cirrus-bench scan-view render --schema scans.yaml --model model.cbor --batches 60 > view.bin",
		RunE:    options.writeView,
	}
	render.Flags().IntVar(&options.batchCount, "batches", 1, "number of batches")
	group := &cobra.Command{
		Use:     "scan-view",
		Short:   "Fit and apply a scan consensus model in separate steps, as storage nodes do",
		Example: fit.Example,
	}
	for _, command := range []*cobra.Command{fit, render} {
		command.Flags().StringVar(&options.schemaPath, "schema", "", "scan schema file")
		command.Flags().StringVar(&options.modelPath, "model", "", "consensus model file")
		cli.RequireFlags(command, "schema", "model")
		group.AddCommand(command)
	}
	return group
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
	result, err := kind.FitView(aggregate.NewMemoryPool(tableSchema, publishers, o.colluderCount))
	if err != nil {
		return err
	}
	if err := os.WriteFile(o.modelPath, result.Model, 0o644); err != nil || o.votersPath == "" {
		return err
	}
	return writeVoters(o.votersPath, publishers, result)
}

// writeVoters writes what colluders can compute from the published rows, for bench/evaluation/scan_surrogates.py.
func writeVoters(path string, publishers [][]*batch.Batch, result *aggregate.Result) error {
	// The deviations are sorted by score, and a memory pool names each site by its index.
	scoresBySite := make(map[string]float64)
	for _, deviation := range result.Deviations {
		scoresBySite[deviation.Site] = deviation.Score
	}
	voters := make([]map[string]any, len(publishers))
	parallel.RunTasks(len(voters), func(index int) {
		network := scan.TrainVoter(publishers[index][0]).Network
		voters[index] = map[string]any{
			"hidden":    network.Hidden.Data,
			"output":    network.Output.Data,
			"deviation": scoresBySite[strconv.Itoa(index)],
		}
	})
	encoded, err := json.Marshal(voters)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o644)
}

func (o *scanViewOptions) writeView(command *cobra.Command, _ []string) error {
	tableSchema, err := loadScanSchema(o.schemaPath)
	if err != nil {
		return err
	}
	encoded, err := os.ReadFile(o.modelPath)
	if err != nil {
		return err
	}
	model, err := scan.Load(tableSchema, encoded)
	if err != nil {
		return err
	}
	if model.NeedsSource() {
		return cli.NewUsageError("--model has format version 1, which draws no images; fit it again")
	}
	for index := range o.batchCount {
		rows, probabilities := model.Render(nil, digest.Sum(fmt.Append(nil, index)), batch.DefaultRowCount)
		for _, values := range []any{rows.Pixels(), rows.Labels(), probabilities} {
			if err := binary.Write(command.OutOrStdout(), binary.LittleEndian, values); err != nil {
				return err
			}
		}
	}
	return nil
}

func loadScanSchema(path string) (*schema.Schema, error) {
	tableSchema, err := kind.LoadSchema(path)
	if err == nil && tableSchema.Kind != schema.KindScan {
		return nil, cli.NewUsageError("--schema has kind %q; expected %q", tableSchema.Kind, schema.KindScan)
	}
	return tableSchema, err
}
