package main

import (
	"cmp"
	"encoding/json"
	"os"
	"regexp"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/attack"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/panel"
)

const maxVoteBatchCount = table.MaxVoteRowCount / batch.DefaultRowCount

type attackViewOptions struct {
	*allianceOptions
	attackPattern, poolDirectory, testPath string
	triggerCount, batchCount               int
}

func newAttackViewCommand(shared *allianceOptions) *cobra.Command {
	o := &attackViewOptions{allianceOptions: shared}
	command := &cobra.Command{
		Use:   "view",
		Short: "Print how far attacks shift the label model of a table's consensus view, as JSON",
		Long: "The colluders know the fit, read the very batches that it reads, and are not screened. With --pool,\n" +
			"the first publishers by name collude.",
		Example: "  cirrus-bench attack view --cache out/models --attacks '^steered/exact8' --triggers 8\n" +
			"  cirrus-bench attack view --cache out/models --schema labs.yaml --pool pool --test test.parquet",
		PreRun: cli.RestoreSignals,
		RunE:   o.measureHarms,
	}
	flags := command.Flags()
	flags.StringVar(&o.attackPattern, "attacks", "^(tuned|mimicked)", "regular expression that selects attacks by name")
	flags.IntVar(&o.triggerCount, "triggers", 1, "number of random triggers, or starts of the search, for each attack")
	flags.IntVar(&o.batchCount, "batches", maxVoteBatchCount, "batches of each site")
	flags.StringVar(&o.poolDirectory, "pool", "",
		"in place of --input: a subdirectory of Parquet batches for each publisher")
	flags.StringVar(&o.testPath, "test", "", "with --pool: real patients, on which shifts and calibration are measured")
	command.MarkFlagsRequiredTogether("pool", "test")
	return command
}

func (o *attackViewOptions) measureHarms(command *cobra.Command, _ []string) error {
	pattern, err := regexp.Compile(o.attackPattern)
	if err != nil {
		return cli.NewUsageError("--attacks: %w", err)
	}
	buildAttacker := o.attackAlliance
	if o.poolDirectory != "" {
		buildAttacker = o.attackDirectory
	}
	attacker, patients, err := buildAttacker()
	if err != nil {
		return err
	}
	harms := attacker.MeasureHarms(patients, o.seed, o.triggerCount, pattern.MatchString)
	return json.NewEncoder(command.OutOrStdout()).Encode(harms)
}

func (o *attackViewOptions) attackAlliance() (attacker *attack.ViewAttacker, patients *batch.Batch, err error) {
	if o.batchCount < 1 || o.batchCount > maxVoteBatchCount {
		return nil, nil, cli.NewUsageError("--batches is %d; expected 1 to %d", o.batchCount, maxVoteBatchCount)
	}
	alliance, err := o.buildAlliance()
	if err != nil {
		return nil, nil, err
	}
	if alliance.Population.Schema.Kind != schema.KindTable {
		return nil, nil, cli.NewUsageError("'attack view' takes a table; for scans, run bench/evaluation/scan_harm.py")
	}
	attacker, err = alliance.NewViewAttacker(o.batchCount)
	return attacker, alliance.Population.TestRows, err
}

func (o *attackViewOptions) attackDirectory() (attacker *attack.ViewAttacker, patients *batch.Batch, err error) {
	tableSchema, err := kind.LoadSchema(o.schemaPath)
	if err != nil {
		return nil, nil, cli.NewUsageError("--pool requires --schema: %w", err)
	}
	if tableSchema.Kind != schema.KindTable {
		return nil, nil, cli.NewUsageError("--schema must have kind table")
	}
	publishers, err := readPublishers(tableSchema, o.poolDirectory)
	if err != nil {
		return nil, nil, err
	}
	colluderCount := cmp.Or(o.config.ColluderCount, panel.GetDefaultColluderCount(len(publishers)))
	if colluderCount < 1 || 2*colluderCount >= len(publishers) {
		return nil, nil, cli.NewUsageError(
			"--colluders is %d; expected at least 1, and under half of the %d publishers",
			colluderCount,
			len(publishers),
		)
	}
	if patients, _, err = readPublishedRows(tableSchema, o.testPath); err != nil {
		return nil, nil, err
	}
	if err := os.MkdirAll(o.config.CacheDirectory, 0o755); err != nil {
		return nil, nil, err
	}
	attacker, err = attack.NewViewAttacker(publishers, colluderCount, o.config.CacheDirectory)
	return attacker, patients, err
}
