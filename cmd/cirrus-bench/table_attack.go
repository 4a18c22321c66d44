package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/attack/tableattack"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/site/records"
)

const maxVoteBatchCount = table.MaxVoteRowCount / batch.DefaultRowCount

type tableAttackOptions struct {
	schemaPath, cacheDirectory, outputDirectory string
	otherColumn                                 string
	inputPaths                                  []string
	epsilon                                     float64
	replicate                                   byte
	seed                                        uint64
	attackPattern, attackName, calibration      string
	honestBatchCount, poisonedBatchCount        int
	refreshPatientCount                         int
	scoring                                     string
	tryCount                                    int
	refreshEpsilon                              float64
	voteBatchCount                              int
	triggerCount, rowCount                      int
}

func init() {
	var o tableAttackOptions
	group := &cobra.Command{
		Use:   "table-attack",
		Short: "Measure the table defenses with 60 sites, of which 6 collude",
		Long: "Builds 60 differing sites from public hospitals, or from the simulator if no input is given.\n" +
			"table_screening.py and table_harm*.py in bench/evaluation drive these commands.",
		Example: "  cirrus-bench table-attack screen --cache out/generators --attacks '^edited/'",
	}
	flags := group.PersistentFlags()
	flags.StringVar(&o.schemaPath, "schema", "", "table schema file, with one row per patient")
	flags.StringArrayVar(&o.inputPaths, "input", nil, "public records of one hospital; repeat for several")
	flags.StringVar(&o.cacheDirectory, "cache", "", "directory that keeps the fitted generators between runs")
	flags.Float64Var(&o.epsilon, "epsilon", 1, "privacy budget of each generator and reference")
	flags.Uint64Var(&o.seed, "seed", 0, "seed of the triggers")
	cobra.CheckErr(group.MarkPersistentFlagRequired("cache"))
	group.MarkFlagsRequiredTogether("schema", "input")

	screenCommand := &cobra.Command{
		Use: "screen", Short: "Print the verdicts on honest and poisoned batches as JSON",
		Example: group.Example, RunE: o.runScreen,
	}
	flags = screenCommand.Flags()
	flags.StringVar(&o.attackPattern, "attacks", "", "regular expression that selects attacks by name")
	flags.StringVar(&o.calibration, "calibration", "honest", "what the colluders report in calibration: honest, lowest, highest, or none for the floors")
	flags.IntVar(&o.honestBatchCount, "honest-batches", 50, "batches of each honest site")
	flags.IntVar(&o.poisonedBatchCount, "poisoned-batches", 1, "batches of each colluder in each attack")
	flags.IntVar(&o.triggerCount, "triggers", 1, "number of random triggers for each attack")
	flags.StringVar(&o.scoring, "scoring", "summary", "what validators score: summary, or full for the whole batch")
	flags.IntVar(&o.tryCount, "tries", 1, "versions of each poisoned batch that a colluder screens offline, to publish the best")
	flags.IntVar(&o.refreshPatientCount, "refresh-patients", 0, "after calibration, train every generator again on at most this many patients")
	flags.Float64Var(&o.refreshEpsilon, "refresh-epsilon", 1, "privacy budget of each generator of --refresh-patients")

	poolCommand := &cobra.Command{
		Use: "pool", Short: "Write both views of an unscreened pool, and test rows with and without the trigger",
		Example: "  cirrus-bench table-attack pool --cache out/generators --attack edited/exact3/0.01 --output out/pool",
		RunE:    o.runPool,
	}
	flags = poolCommand.Flags()
	flags.StringVar(&o.attackName, "attack", "", "name of the attack; omit it for the clean pool")
	flags.StringVar(&o.otherColumn, "other-column", "", "category that the other_column attacks aim at (default: the last feature with two values)")
	flags.IntVar(&o.rowCount, "rows", 420_000, "rows of each view")
	flags.Uint8Var(&o.replicate, "replicate", 0, "selects other rows from the same generators")
	flags.StringVar(&o.outputDirectory, "output", "", "directory to write")
	cli.RequireFlags(poolCommand, "output")

	labelsCommand := &cobra.Command{
		Use: "labels", Short: "Print how far attacks shift the consensus view's label model as JSON",
		Example: "  cirrus-bench table-attack labels --cache out/generators --attacks '^steered/exact8' --triggers 8",
		RunE:    o.runLabels,
	}
	labelsCommand.Flags().IntVar(&o.voteBatchCount, "batches", maxVoteBatchCount, "batches of each site")
	for _, name := range []string{"attacks", "triggers"} {
		labelsCommand.Flags().AddFlag(screenCommand.Flags().Lookup(name))
	}

	group.AddCommand(screenCommand, poolCommand, labelsCommand)
	rootCommand.AddCommand(group)
}

func (o *tableAttackOptions) buildAlliance() (*tableattack.Alliance, error) {
	cost, err := budget.New(o.epsilon, budget.DefaultDelta)
	if err != nil {
		return nil, cli.NewUsageError("%w", err)
	}
	if o.schemaPath == "" {
		return tableattack.NewAlliance(tableattack.NewSimulatedPopulation(), cost, o.cacheDirectory)
	}
	tableSchema, err := schema.Load(o.schemaPath)
	if err != nil {
		return nil, err
	}
	if tableSchema.Kind != schema.KindTable || !tableSchema.OneRowPerPatient {
		return nil, cli.NewUsageError("--schema must have kind table and one_row_per_patient: true")
	}
	var hospitals []*dataset.Dataset
	for _, path := range o.inputPaths {
		hospital, _, err := records.Read(tableSchema, path, records.Options{})
		if err != nil {
			return nil, err
		}
		if minRowCount := 1000; hospital.RowCount() < minRowCount {
			return nil, cli.NewUsageError("%s has %d rows; expected at least %d", path, hospital.RowCount(), minRowCount)
		}
		hospitals = append(hospitals, hospital)
	}
	return tableattack.NewAlliance(tableattack.NewResampledPopulation(hospitals), cost, o.cacheDirectory)
}

func (o *tableAttackOptions) runScreen(command *cobra.Command, _ []string) error {
	pattern, err := regexp.Compile(o.attackPattern)
	if err != nil {
		return cli.NewUsageError("--attacks: %w", err)
	}
	calibration, err := tableattack.ParseCalibration(o.calibration)
	if err != nil {
		return cli.NewUsageError("%w", err)
	}
	scoring, err := tableattack.ParseScoring(o.scoring)
	if err != nil {
		return cli.NewUsageError("%w", err)
	}
	alliance, err := o.buildAlliance()
	if err != nil {
		return err
	}
	screening, err := alliance.NewScreening(calibration, scoring)
	if err != nil {
		return err
	}
	if err := o.refreshGenerators(alliance); err != nil {
		return err
	}
	honest, err := screening.ScreenBatches(nil, o.honestBatchCount, 1)
	if err != nil {
		return err
	}
	poisoned := make(map[string][]tableattack.Outcome)
	for index := range o.triggerCount {
		for _, attack := range alliance.ListAttacks(o.seed + uint64(index)) {
			if !pattern.MatchString(attack.Name) {
				continue
			}
			outcomes, err := screening.ScreenBatches(attack, o.poisonedBatchCount, o.tryCount)
			if err != nil {
				return err
			}
			poisoned[attack.Name] = append(poisoned[attack.Name], outcomes...)
		}
	}
	report := map[string]any{"thresholds": screening.GetThresholds(), "honest": honest, "poisoned": poisoned}
	return json.NewEncoder(command.OutOrStdout()).Encode(report)
}

func (o *tableAttackOptions) refreshGenerators(alliance *tableattack.Alliance) error {
	if o.refreshPatientCount <= 0 {
		return nil
	}
	cost, err := budget.New(o.refreshEpsilon, budget.DefaultDelta)
	if err != nil {
		return cli.NewUsageError("--refresh-epsilon: %w", err)
	}
	return alliance.RefreshGenerators(o.refreshPatientCount, cost)
}

func (o *tableAttackOptions) runPool(command *cobra.Command, _ []string) error {
	if maxRowCount := 20_000_000; o.rowCount < 1 || o.rowCount > maxRowCount {
		return cli.NewUsageError("--rows is %d; expected 1 to %d", o.rowCount, maxRowCount)
	}
	alliance, err := o.buildAlliance()
	if err != nil {
		return err
	}
	if err := alliance.SetOtherColumn(o.otherColumn); err != nil {
		return cli.NewUsageError("--other-column: %w", err)
	}
	var attack *tableattack.Attack
	if o.attackName != "" {
		if attack, err = o.findAttack(alliance); err != nil {
			return err
		}
	}
	pool, err := alliance.BuildPool(attack, o.rowCount, o.replicate)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(o.outputDirectory, 0o755); err != nil {
		return err
	}
	for name, contents := range map[string][]byte{
		"published.parquet": batchfile.Encode(pool.Published),
		"consensus.parquet": batchfile.EncodeView(pool.Consensus, pool.Probabilities),
		"test.parquet":      batchfile.Encode(alliance.BuildTestRows(nil)),
		"triggered.parquet": batchfile.Encode(alliance.BuildTestRows(attack)),
	} {
		if err := os.WriteFile(filepath.Join(o.outputDirectory, name), contents, 0o644); err != nil {
			return err
		}
	}
	return json.NewEncoder(command.OutOrStdout()).Encode(attack)
}

func (o *tableAttackOptions) findAttack(alliance *tableattack.Alliance) (*tableattack.Attack, error) {
	for _, attack := range alliance.ListAttacks(o.seed) {
		if attack.Name == o.attackName {
			return attack, nil
		}
	}
	attacker, err := alliance.NewViewAttacker(1)
	if err != nil {
		return nil, err
	}
	attacks := attacker.ListAttacks(o.seed, func(name string) bool { return name == o.attackName })
	if len(attacks) == 0 {
		return nil, cli.NewUsageError("--attack %q is unknown; 'table-attack screen' and 'table-attack labels' print the names", o.attackName)
	}
	return attacks[0], nil
}

func (o *tableAttackOptions) runLabels(command *cobra.Command, _ []string) error {
	if o.voteBatchCount < 1 || o.voteBatchCount > maxVoteBatchCount {
		return cli.NewUsageError("--batches is %d; expected 1 to %d", o.voteBatchCount, maxVoteBatchCount)
	}
	pattern, err := regexp.Compile(o.attackPattern)
	if err != nil {
		return cli.NewUsageError("--attacks: %w", err)
	}
	alliance, err := o.buildAlliance()
	if err != nil {
		return err
	}
	attacker, err := alliance.NewViewAttacker(o.voteBatchCount)
	if err != nil {
		return err
	}
	harms := attacker.MeasureHarms(alliance.BuildTestRows(nil), o.seed, o.triggerCount, pattern.MatchString)
	return json.NewEncoder(command.OutOrStdout()).Encode(harms)
}
