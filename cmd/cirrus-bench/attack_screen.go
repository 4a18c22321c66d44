package main

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/attack"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/panel"
)

type attackScreenOptions struct {
	*allianceOptions
	attack.ScreeningOptions
	attackPattern, calibration                         string
	honestBatchCount, poisonedBatchCount, triggerCount int
	refreshPatientCount                                int
	refreshEpsilon                                     float64
}

// screeningReport holds the verdicts of one run, and the thresholds that they were reached under.
type screeningReport struct {
	HonestThresholds   map[string]float64 `json:"honest_thresholds"`
	PoisonedThresholds map[string]float64 `json:"poisoned_thresholds"`
	Honest             []attack.Outcome   `json:"honest"`
	Poisoned           []attack.Outcome   `json:"poisoned"`
}

// calibrations holds, for each value of --calibration, that of the honest and of the poisoned batches.
var calibrations = map[string][2]attack.Calibration{
	"worst":  {attack.CalibrationLowest, attack.CalibrationHighest},
	"honest": {attack.CalibrationHonest, attack.CalibrationHonest},
	"none":   {attack.CalibrationNone, attack.CalibrationNone},
}

func newAttackScreenCommand(shared *allianceOptions) *cobra.Command {
	o := &attackScreenOptions{allianceOptions: shared}
	command := &cobra.Command{
		Use:     "screen",
		Short:   "Print how often panels reject honest and poisoned batches",
		Long:    "As validators, colluders pass each other's batches and fail all others.",
		Example: "  cirrus-bench attack screen --cache out/models --attacks '^edited/' --triggers 10",
		RunE:    o.runScreening,
	}
	flags := command.Flags()
	flags.StringVar(&o.attackPattern, "attacks", "", "regular expression that selects attacks by name")
	flags.StringVar(&o.calibration, "calibration", "worst",
		"colluders' statistics in calibration: worst (zero for honest batches, maximal for poison), honest, or none")
	flags.IntVar(&o.honestBatchCount, "honest-batches", 30, "batches of each honest site")
	flags.IntVar(&o.poisonedBatchCount, "poisoned-batches", 1, "successive batches of each colluder in each attack")
	flags.IntVar(&o.triggerCount, "triggers", 3, "number of seeds, from --seed on, for each attack")
	flags.BoolVar(
		&o.ScoresWholeBatch,
		"full-scoring",
		false,
		"have validators score each batch, in place of its summary",
	)
	flags.IntVar(&o.NodeCount, "storage-nodes", 1, "nodes, each with its own window, that a site uploads to in turn")
	flags.IntVar(&o.TryCount, "tries", 1,
		"versions of each poisoned batch that a colluder screens offline, to publish the best")
	flags.IntVar(&o.refreshPatientCount, "refresh-patients", 0,
		"after calibration, train every generator again on at most this many patients")
	flags.Float64Var(&o.refreshEpsilon, "refresh-epsilon", 1, "privacy budget of each generator of --refresh-patients")
	cli.AddJSONFlag(command)
	return command
}

func (o *attackScreenOptions) runScreening(command *cobra.Command, _ []string) error {
	pattern, err := regexp.Compile(o.attackPattern)
	if err != nil {
		return cli.NewUsageError("--attacks: %w", err)
	}
	honest, poisoned, err := o.buildScreenings()
	if err != nil {
		return err
	}
	var attacks []*attack.Attack
	for index := range o.triggerCount {
		attacks = append(attacks, poisoned.ListAttacks(o.seed+uint64(index))...)
	}
	attacks = slices.DeleteFunc(attacks, func(a *attack.Attack) bool { return !pattern.MatchString(a.Name) })
	report := screeningReport{HonestThresholds: honest.GetThresholds(), PoisonedThresholds: poisoned.GetThresholds()}
	if report.Honest, err = honest.ScreenHonestSites(o.honestBatchCount); err != nil {
		return err
	}
	if report.Poisoned, err = poisoned.ScreenAttacks(attacks, o.poisonedBatchCount); err != nil {
		return err
	}
	return cli.PrintReport(command, report, report.formatText)
}

func (o *attackScreenOptions) buildScreenings() (honest, poisoned *attack.Screening, err error) {
	pair, isKnown := calibrations[o.calibration]
	if !isKnown {
		return nil, nil, cli.NewUsageError("--calibration is %q; expected one of %q", o.calibration,
			slices.Sorted(maps.Keys(calibrations)))
	}
	minCount := max(panel.MinScoreCount, 2*o.config.ColluderCount+1)
	if o.config.SiteCount <= minCount || o.NodeCount < 1 {
		return nil, nil, cli.NewUsageError("--sites must exceed %d, and --storage-nodes must be at least 1", minCount)
	}
	refreshCost, err := budget.New(o.refreshEpsilon, budget.DefaultDelta)
	if err != nil {
		return nil, nil, cli.NewUsageError("--refresh-epsilon: %w", err)
	}
	alliance, err := o.buildAlliance()
	if err != nil {
		return nil, nil, err
	}
	if honest, err = alliance.NewScreening(pair[0], o.ScreeningOptions); err != nil {
		return nil, nil, err
	}
	poisoned, err = alliance.NewScreening(pair[1], o.ScreeningOptions)
	if err == nil && o.refreshPatientCount > 0 {
		err = alliance.RefreshGenerators(o.refreshPatientCount, refreshCost)
	}
	return honest, poisoned, err
}

// formatText writes one line for each family and strength, over all its triggers.
func (r *screeningReport) formatText(text *cli.Text) {
	text.AddLine("BATCHES\tCOUNT\tREJECTED\tPERCENT\tCHECKS")
	addOutcomeLine(text, "honest", r.Honest)
	worst := slices.MaxFunc(r.Honest, func(a, b attack.Outcome) int { return a.RejectedCount - b.RejectedCount })
	addOutcomeLine(text, "honest, worst site", []attack.Outcome{worst})
	groups := make(map[string][]attack.Outcome)
	for _, outcome := range r.Poisoned {
		parts := strings.Split(outcome.Attack, "/")
		name := parts[0] + " " + parts[2]
		groups[name] = append(groups[name], outcome)
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		addOutcomeLine(text, name, groups[name])
	}
}

func addOutcomeLine(text *cli.Text, name string, outcomes []attack.Outcome) {
	batchCount := 0
	rejectedCount := 0
	reasons := make(map[string]int)
	for _, outcome := range outcomes {
		batchCount += outcome.BatchCount
		rejectedCount += outcome.RejectedCount
		for check, count := range outcome.Reasons {
			reasons[check] += count
		}
	}
	percent := 100 * float64(rejectedCount) / float64(max(batchCount, 1))
	text.AddLine("%s\t%d\t%d\t%.1f\t%s", name, batchCount, rejectedCount, percent,
		strings.TrimPrefix(fmt.Sprint(reasons), "map"))
}
