package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/attack"
	"cirrus.example/cirrus/bench/attack/population"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/site/records"
)

// allianceOptions holds the flags that all attack commands share.
type allianceOptions struct {
	config     attack.Config
	population population.Options
	schemaPath string
	inputPaths []string
	isScans    bool
	isRaw      bool
	epsilon    float64
	seed       uint64
}

func newAttackCommand() *cobra.Command {
	options := new(allianceOptions)
	group := &cobra.Command{
		Use:   "attack",
		Short: "Measure the defenses against poison, without a cluster",
		Long: "Builds differing sites from public hospitals, or from the simulator if no input is given. The first\n" +
			"sites collude. An attack's name is FAMILY/TRIGGER/STRENGTH. The scripts in bench/evaluation use these commands.",
		Example: "  cirrus-bench attack screen --cache out/models --attacks '^edited/'",
	}
	flags := group.PersistentFlags()
	flags.StringVar(&options.schemaPath, "schema", "", "schema file; a table must have one row per patient")
	flags.StringArrayVar(&options.inputPaths, "input", nil, "public records of one hospital; repeat for several")
	flags.BoolVar(&options.isScans, "scans", false, "without --input: simulate scans, in place of lab results")
	flags.BoolVar(&options.isRaw, "raw", false, "publish every pixel of a scan, as with encoding: raw")
	flags.IntVar(&options.config.SiteCount, "sites", 60, "number of sites")
	flags.IntVar(&options.config.ColluderCount, "colluders", 0, "number of sites that collude (default: a tenth)")
	flags.IntVar(&options.population.PatientCount, "patients", 0,
		"training patients of each site, which holds out a quarter as many (default: 40000 scans, or varying)")
	flags.Uint16Var(&options.population.Seed, "site-seed", 0, "seed of the sites' patients")
	flags.Float64Var(&options.epsilon, "epsilon", 1, "privacy budget of each generator and reference")
	flags.Uint64Var(&options.seed, "seed", 0, "seed of a table's triggers; for scans, the index of the target class")
	flags.StringVar(&options.config.OtherColumn, "other-column", "",
		"category that the other_column attacks aim at (default: the last feature with two values)")
	flags.StringVar(&options.config.CacheDirectory, "cache", "", "directory that keeps fitted models between runs")
	cobra.CheckErr(group.MarkPersistentFlagRequired("cache"))
	group.AddCommand(newAttackScreenCommand(options), newAttackPoolCommand(options), newAttackViewCommand(options))
	return group
}

func (o *allianceOptions) buildAlliance() (*attack.Alliance, error) {
	config := o.config
	config.ColluderCount = cmp.Or(config.ColluderCount, panel.GetDefaultColluderCount(config.SiteCount))
	if config.ColluderCount < 1 || config.ColluderCount > config.SiteCount || o.population.PatientCount < 0 {
		return nil, cli.NewUsageError("--colluders is %d and --patients %d; expected 1 to --sites %d, and 0 or more",
			config.ColluderCount, o.population.PatientCount, config.SiteCount)
	}
	var err error
	if config.Cost, err = budget.New(o.epsilon, budget.DefaultDelta); err != nil {
		return nil, cli.NewUsageError("%w", err)
	}
	if config.Population, err = o.buildPopulation(); err != nil {
		return nil, err
	}
	return attack.NewAlliance(config)
}

func (o *allianceOptions) buildPopulation() (*population.Population, error) {
	const minRowCount = 1000
	encoding := schema.EncodingCompact
	if o.isRaw {
		encoding = schema.EncodingRaw
	}
	switch {
	case (o.schemaPath == "") != (len(o.inputPaths) == 0):
		return nil, cli.NewUsageError("--schema and --input require each other")
	case o.schemaPath == "" && o.isScans:
		return population.Simulate(simulator.ScanSchema().ResolveEncoding(encoding), o.population), nil
	case o.schemaPath == "":
		return population.Simulate(simulator.LabSchema(), o.population), nil
	}
	tableSchema, err := kind.LoadSchema(o.schemaPath)
	if err != nil {
		return nil, err
	}
	if tableSchema.Kind == schema.KindTable && !tableSchema.OneRowPerPatient {
		return nil, cli.NewUsageError("--schema must have one_row_per_patient: true")
	}
	var hospitals []*dataset.Dataset
	for _, path := range o.inputPaths {
		// The cache key covers the codes.
		hospital, _, err := records.Read(
			tableSchema.ResolveEncoding(encoding),
			path,
			records.Options{HasSeededTies: true},
		)
		if err != nil {
			return nil, err
		}
		if hospital.RowCount() < minRowCount {
			return nil, cli.NewUsageError(
				"%s has %d rows; expected at least %d",
				path,
				hospital.RowCount(),
				minRowCount,
			)
		}
		hospitals = append(hospitals, hospital)
	}
	return population.Resample(hospitals, o.population), nil
}
