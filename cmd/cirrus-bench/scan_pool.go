package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/attack/scanattack"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/site/records"
)

type scanPoolOptions struct {
	schemaPath, inputPath, testPath, cacheDirectory, outputDirectory, attackName string
	siteCount, patientCount                                                      int
	targetLabel                                                                  uint8
	epsilon                                                                      float64
}

func init() {
	var options scanPoolOptions
	command := &cobra.Command{
		Use:     "scan-pool",
		Short:   "Write one honest or poisoned scan batch for each of several differing sites",
		Example: "  cirrus-bench scan-pool --schema scans.yaml --input scans.npz --cache generators --output pool",
		RunE:    func(*cobra.Command, []string) error { return options.writePool() },
	}
	flags := command.Flags()
	flags.StringVar(&options.schemaPath, "schema", "", "schema file of --input")
	flags.StringVar(&options.inputPath, "input", "", "scans from which sites are resampled")
	flags.StringVar(&options.cacheDirectory, "cache", "", "directory of the honest generators for this --input, --patients and --epsilon")
	flags.StringVar(&options.outputDirectory, "output", "", "directory that gets SITE/batch.parquet")
	flags.IntVar(&options.siteCount, "sites", 60, "number of sites")
	flags.IntVar(&options.patientCount, "patients", 100_000, "training scans at each site")
	flags.Float64Var(&options.epsilon, "epsilon", 1, "epsilon of each generator")
	flags.StringVar(&options.attackName, "attack", "", "poison that every site adds; see scan-pool attacks")
	flags.Uint8Var(&options.targetLabel, "target", 0, "index of the attack's target class")
	flags.StringVar(&options.testPath, "test", "", "scans to copy to triggered.parquet, with the attack's trigger")
	cli.RequireFlags(command, "schema", "input", "cache", "output")
	command.MarkFlagsRequiredTogether("attack", "test")
	command.AddCommand(&cobra.Command{
		Use:     "attacks",
		Short:   "List the values of --attack",
		Example: "  cirrus-bench scan-pool attacks",
		RunE: func(command *cobra.Command, _ []string) error {
			for _, attack := range scanattack.ListAttacks() {
				if _, err := fmt.Fprintln(command.OutOrStdout(), attack.Name); err != nil {
					return err
				}
			}
			return nil
		},
	})
	rootCommand.AddCommand(command)
}

func loadScanSchema(path string) (*schema.Schema, error) {
	tableSchema, err := schema.Load(path)
	if err == nil && tableSchema.Kind != schema.KindScan {
		return nil, cli.NewUsageError("--schema has kind %q; expected %q", tableSchema.Kind, schema.KindScan)
	}
	return tableSchema, err
}

func (o *scanPoolOptions) writePool() error {
	alliance, err := o.openAlliance()
	if err != nil {
		return err
	}
	sampleBatch := alliance.SampleHonestBatch
	if o.attackName != "" {
		attacks := scanattack.ListAttacks()
		index := slices.IndexFunc(attacks, func(attack scanattack.Attack) bool { return attack.Name == o.attackName })
		if index < 0 {
			return cli.NewUsageError("--attack is %q; expected a name that 'scan-pool attacks' lists", o.attackName)
		}
		if err := o.writeTriggeredScans(alliance.Source.Schema, attacks[index]); err != nil {
			return err
		}
		sampleBatch = func(site int) (*batch.Batch, error) {
			return alliance.SamplePoisonedBatch(site, attacks[index], o.targetLabel)
		}
	}
	return parallel.RunFallibleTasks(o.siteCount, func(site int) error {
		rows, err := sampleBatch(site)
		if err == nil {
			rows.ApplyEncoding()
			err = writeBatchFile(filepath.Join(o.outputDirectory, fmt.Sprintf("%03d", site), "batch.parquet"), rows)
		}
		return err
	})
}

func (o *scanPoolOptions) openAlliance() (*scanattack.Alliance, error) {
	fitBudget, err := budget.New(o.epsilon, budget.DefaultDelta)
	if err != nil {
		return nil, cli.NewUsageError("%w", err)
	}
	tableSchema, err := loadScanSchema(o.schemaPath)
	if err != nil {
		return nil, err
	}
	if min(o.siteCount, o.patientCount) < 1 || int(o.targetLabel) >= tableSchema.ClassCount() {
		return nil, cli.NewUsageError("--sites and --patients must be at least 1, and --target below %d", tableSchema.ClassCount())
	}
	source, _, err := records.Read(tableSchema, o.inputPath, records.Options{})
	if err != nil {
		return nil, err
	}
	if source.RowCount() < 5 {
		return nil, cli.NewUsageError("--input has %d scans; expected at least 5", source.RowCount())
	}
	alliance := &scanattack.Alliance{Source: source, PatientCount: o.patientCount, Budget: fitBudget, CacheDirectory: o.cacheDirectory}
	return alliance, os.MkdirAll(o.cacheDirectory, 0o755)
}

func (o *scanPoolOptions) writeTriggeredScans(tableSchema *schema.Schema, attack scanattack.Attack) error {
	rows, _, err := readPublishedRows(tableSchema, o.testPath)
	if err != nil {
		return err
	}
	for image := range slices.Chunk(rows.Pixels(), imaging.Size) {
		attack.Trigger(image)
	}
	return writeBatchFile(filepath.Join(o.outputDirectory, "triggered.parquet"), rows)
}

func writeBatchFile(path string, rows *batch.Batch) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, batchfile.Encode(rows), 0o644)
}
