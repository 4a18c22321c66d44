package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/attack/scaneval"
	"cirrus.example/cirrus/bench/attack/scansites"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/coordinator/panel"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/site/records"
)

type scanScreenOptions struct {
	schemaPath, inputPath                                   string
	epsilon                                                 float64
	siteCount, rowCount, honestBatchCount, attackBatchCount int
	seed                                                    uint16
	isRaw                                                   bool
}

func init() {
	var options scanScreenOptions
	command := &cobra.Command{
		Use:     "evaluate-scan-screen",
		Short:   "Measure how often the scan screen rejects honest and poisoned batches",
		Example: "  cirrus-bench evaluate-scan-screen --schema scans.yaml --input scans.npz",
		RunE:    func(command *cobra.Command, _ []string) error { return options.evaluateScreen(command) },
	}
	flags := command.Flags()
	flags.StringVar(&options.schemaPath, "schema", "", "schema file of --input")
	flags.StringVar(&options.inputPath, "input", "", "scans from which sites are resampled (default: simulated hospitals)")
	flags.Float64Var(&options.epsilon, "epsilon", 1, "epsilon of each generator and reference")
	flags.IntVar(&options.siteCount, "sites", 60, "number of sites, of which a tenth collude")
	flags.IntVar(&options.rowCount, "rows", 50_000, "scans at each site, of which a fifth are held out")
	flags.IntVar(&options.honestBatchCount, "honest-batches", 60, "batches of each honest site")
	flags.IntVar(&options.attackBatchCount, "attack-batches", 20, "batches of each attack")
	flags.Uint16Var(&options.seed, "seed", 0, "first seed of the resampled sites or simulated patients")
	flags.BoolVar(&options.isRaw, "raw", false, "screen every pixel, as in a table with encoding: raw")
	command.MarkFlagsRequiredTogether("schema", "input")
	cli.AddJSONFlag(command)
	rootCommand.AddCommand(command)
}

func (o *scanScreenOptions) evaluateScreen(command *cobra.Command) error {
	fitBudget, err := budget.New(o.epsilon, budget.DefaultDelta)
	if err != nil {
		return cli.NewUsageError("%w", err)
	}
	if o.siteCount <= panel.MinScoreCount || min(o.rowCount, o.honestBatchCount, o.attackBatchCount) < 1 {
		return cli.NewUsageError("--sites must exceed %d, and --rows, --honest-batches and --attack-batches must be at least 1",
			panel.MinScoreCount)
	}
	loadRows, err := o.openSource()
	if err != nil {
		return err
	}
	progress := cli.StartProgress("Training and screening", -1)
	defer progress.Finish()
	sites, err := scaneval.FitSites(o.siteCount, fitBudget, loadRows)
	if err != nil {
		return err
	}
	trainingAttacks, err := scaneval.FitTrainingAttacks(o.siteCount, fitBudget, loadRows)
	if err != nil {
		return err
	}
	report := scaneval.Evaluate(sites, append(scaneval.ListAttacks(), trainingAttacks...), o.honestBatchCount, o.attackBatchCount)
	progress.Finish()
	return cli.PrintReport(command, report, func(text *cli.Text) {
		text.AddLine("BATCHES\tCOUNT\tREJECTED\tREJECTED WITH FLOORS ALONE")
		for _, outcome := range report.Outcomes {
			text.AddLine("%s\t%d\t%d\t%d", outcome.Name, outcome.BatchCount, outcome.RejectedCount, outcome.FloorRejectedCount)
		}
		text.AddLine("Honest rejections by site: %v", report.Outcomes[0].RejectionsBySite)
	})
}

func (o *scanScreenOptions) openSource() (scaneval.RowLoader, error) {
	encoding := schema.EncodingCompact
	if o.isRaw {
		encoding = schema.EncodingRaw
	}
	rowCounts := map[scansites.Split]int{scansites.Training: o.rowCount - o.rowCount/5, scansites.HeldOut: o.rowCount / 5}
	if o.inputPath == "" {
		simulatedSchema := simulator.ScanSchema().ResolveEncoding(encoding)
		return func(siteIndex int, split scansites.Split) *dataset.Dataset {
			return simulator.Simulate(simulatedSchema, 1+uint64(o.seed)+uint64(split), siteIndex, rowCounts[split])
		}, nil
	}
	tableSchema, err := schema.Load(o.schemaPath)
	if err != nil {
		return nil, err
	}
	source, _, err := records.Read(tableSchema.ResolveEncoding(encoding), o.inputPath, records.Options{})
	if err != nil {
		return nil, err
	}
	if tableSchema.Kind != schema.KindScan || source.RowCount() < 5 {
		return nil, cli.NewUsageError("--input has %d rows of kind %q; expected at least 5 scans", source.RowCount(), tableSchema.Kind)
	}
	return func(siteIndex int, split scansites.Split) *dataset.Dataset {
		return scansites.Resample(source, int(o.seed)+siteIndex, split, rowCounts[split])
	}, nil
}
