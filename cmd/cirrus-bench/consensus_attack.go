package main

import (
	"encoding/json"
	"os"
	"regexp"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/attack/tableattack"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/schema"
)

type consensusAttackOptions struct {
	schemaPath, inputDirectory, testPath string
	cacheDirectory, attackPattern        string
	colluderCount, triggerCount          int
	seed                                 uint64
}

func init() {
	var o consensusAttackOptions
	command := &cobra.Command{
		Use:   "consensus-attack",
		Short: "Print how far attacks shift the table view of a directory of batches, as JSON",
		Long: "Reads one subdirectory of Parquet batches for each publisher. The first publishers by name collude:\n" +
			"they know the fit, read the very batches that it reads, and are not screened.",
		Example: "  cirrus-bench consensus-attack --schema labs.yaml --input pool --test test.parquet --colluders 6",
		PreRun:  cli.RestoreSignals,
		RunE:    o.runAttacks,
	}
	flags := command.Flags()
	flags.StringVar(&o.schemaPath, "schema", "", "table schema file")
	flags.StringVar(&o.inputDirectory, "input", "", "directory with one subdirectory of Parquet files for each publisher")
	flags.StringVar(&o.testPath, "test", "", "file of real patients, on which shifts and calibration are measured")
	flags.IntVar(&o.colluderCount, "colluders", 0, "number of dishonest publishers")
	flags.StringVar(&o.attackPattern, "attacks", "^(tuned|mimicked)", "regular expression that selects attacks by name")
	flags.IntVar(&o.triggerCount, "triggers", 1, "number of random triggers, or starts of the search, for each attack")
	flags.Uint64Var(&o.seed, "seed", 0, "seed of the triggers")
	flags.StringVar(&o.cacheDirectory, "cache", "", "directory that keeps the honest votes between runs")
	cli.RequireFlags(command, "schema", "input", "test", "colluders")
	rootCommand.AddCommand(command)
}

func (o *consensusAttackOptions) runAttacks(command *cobra.Command, _ []string) error {
	pattern, err := regexp.Compile(o.attackPattern)
	if err != nil {
		return cli.NewUsageError("--attacks: %w", err)
	}
	tableSchema, err := schema.Load(o.schemaPath)
	if err != nil {
		return err
	}
	if tableSchema.Kind != schema.KindTable {
		return cli.NewUsageError("--schema must have kind table")
	}
	publishers, err := readPublishers(tableSchema, o.inputDirectory)
	if err != nil {
		return err
	}
	if o.colluderCount < 1 || 2*o.colluderCount >= len(publishers) {
		return cli.NewUsageError("--colluders is %d; expected at least 1, and under half of the %d publishers",
			o.colluderCount, len(publishers))
	}
	patients, _, err := readPublishedRows(tableSchema, o.testPath)
	if err != nil {
		return err
	}
	if o.cacheDirectory != "" {
		if err := os.MkdirAll(o.cacheDirectory, 0o755); err != nil {
			return err
		}
	}
	attacker, err := tableattack.NewViewAttacker(publishers, o.colluderCount, o.cacheDirectory)
	if err != nil {
		return err
	}
	harms := attacker.MeasureHarms(patients, o.seed, o.triggerCount, pattern.MatchString)
	return json.NewEncoder(command.OutOrStdout()).Encode(harms)
}
