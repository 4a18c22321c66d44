package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/reader/learner"
	"cirrus.example/cirrus/internal/site/records"
)

const (
	// maxEvaluationBatchCount supplies about as many rows as learner.Train uses.
	maxEvaluationBatchCount = 64
	evaluationFoldCount     = 5
)

type evaluationReport struct {
	// Metrics describes the model that was trained on the view alone.
	learner.Metrics
	Version            int64           `json:"version"`
	Citation           string          `json:"citation"`
	View               client.ViewKind `json:"view"`
	Target             string          `json:"target"`
	TrainingBatchCount int             `json:"training_batch_count"`
	TestRowCount       int             `json:"test_row_count"`
	// ExcludedColumns is that of learner.Task.
	ExcludedColumns []string `json:"excluded_columns,omitempty"`
	// Comparison is absent if the local records have too few rows outside their largest class.
	Comparison *learner.Comparison `json:"comparison,omitempty"`
}

// evaluation holds what the online phase of the command passes to its offline phase.
type evaluation struct {
	input       inputFlags
	mapping     records.Mapping
	schema      *schema.Schema
	targetName  string
	targetIndex int
	examples    []learner.Examples
	report      evaluationReport
}

func newPoolEvaluateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "evaluate",
		Short: "Test whether a version helps to predict a column of local records",
		Long: "Train a small model on your records, on a version, and on both, " +
			"and test each on patients that it did not see.\n" +
			"Nothing about the records is sent. The result has no noise, so keep it as private as they are.",
		Example: "  cirrus pool evaluate --profile reader --table labs --input labs.csv",
	}
	selection := addSelectionFlags(command)
	var e evaluation
	e.input.addInputFlags(command)
	command.Flags().StringVar(&e.targetName, "target", "", "category or number to predict (default: the first outcome)")
	cli.AddJSONFlag(command)
	runWithVersion(command, func(command *cobra.Command, _ *client.Client, version *client.Version) error {
		return e.downloadView(command, selection, version)
	})
	runOnline := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := runOnline(command, arguments); err != nil {
			return err
		}
		// The client and its background requests have ended, so nothing that is sent can depend on the records.
		return e.evaluateRecords(command)
	}
	return command
}

func (e *evaluation) downloadView(
	command *cobra.Command, selection *batchSelection, version *client.Version,
) (err error) {
	if e.mapping, err = e.input.loadMapping(); err != nil {
		return err
	}
	view, err := selection.openView(command, version)
	if err != nil {
		return err
	}
	e.schema = view.Schema
	if e.targetIndex, err = learner.FindTarget(e.schema, e.targetName); err != nil {
		return cli.NewUsageError("--target: %v", err)
	}
	e.examples, err = readExamples(command.Context(), view)
	e.report = evaluationReport{
		Version: version.Number, Citation: version.GetCitation(), View: view.Kind, TrainingBatchCount: len(e.examples),
		Target: e.schema.Columns[e.targetIndex].Name,
	}
	return err
}

func (e *evaluation) evaluateRecords(command *cobra.Command) error {
	cli.RestoreSignals(command, nil)
	data, inputReport, err := readRecords(e.schema, e.input.inputPatterns, e.mapping)
	if err != nil {
		return err
	}
	if len(inputReport.Issues) > 0 {
		command.PrintErrln("warning: some records were not used as written; 'cirrus site check' lists them.",
			summarizeInput(inputReport))
	}
	if err := e.compareModels(data); err != nil {
		return err
	}
	return cli.PrintReport(command, e.report, e.report.formatText)
}

func (e *evaluation) compareModels(data *dataset.Dataset) error {
	defer cli.StartProgress("Training", -1).Finish()
	task, err := learner.NewTask(data, e.examples, e.targetIndex)
	if err != nil {
		return err
	}
	e.report.TestRowCount, e.report.ExcludedColumns = task.Data.RowCount(), task.ExcludedColumns
	seed := uint64(e.report.Version)
	comparison, err := learner.Compare(task.Data, task.Synthetic,
		learner.CompareOptions{FoldCount: evaluationFoldCount, Seed: seed, Numbers: task.Numbers})
	if !errors.Is(err, learner.ErrTooFewRows) {
		e.report.Metrics = comparison.Synthetic
		e.report.Comparison = &comparison
		return err
	}
	model, err := learner.Train(task.Data.Schema, task.Synthetic, seed)
	if err != nil {
		return err
	}
	e.report.Metrics, err = model.EvaluateTask(task)
	return err
}

func (r evaluationReport) formatText(text *cli.Text) {
	text.AddLine("Trained on %d batches of the %s view of version %d, to predict %s.",
		r.TrainingBatchCount, r.View, r.Version, r.Target)
	if len(r.ExcludedColumns) > 0 {
		text.AddLine("The other outcomes are not features: %s.", strings.Join(r.ExcludedColumns, ", "))
	}
	text.AddLine("Cite it as %s", r.Citation)
	scoreName := "AUC"
	if r.RSquared != nil {
		scoreName = "R²"
		text.AddLine("On %d local rows: R² %.3f", r.TestRowCount, *r.RSquared)
	} else {
		text.AddLine("On %d local rows: AUC %.3f, accuracy %.1f%%", r.TestRowCount, r.AUC, 100*r.Accuracy)
	}
	c := r.Comparison
	if c == nil {
		text.AddLine("A comparison with your own rows needs %d of them outside the largest class.",
			learner.MinMinorityRowCount)
		return
	}
	formatGain := func(gain learner.Estimate) string {
		return fmt.Sprintf("%+.3f (%+.3f to %+.3f)", gain.Value, gain.Low, gain.High)
	}
	text.AddLine("")
	text.AddLine("Trained on\t%s\tGain over your rows (95%% interval)", scoreName)
	text.AddLine("Your rows\t%.3f\t", c.Own.GetScore())
	text.AddLine("The view\t%.3f\t%s", c.Synthetic.GetScore(), formatGain(c.SyntheticGain))
	text.AddLine("Both\t%.3f\t%s", c.Combined.GetScore(), formatGain(c.CombinedGain))
	text.AddLine("")
	text.AddLine("The view alone %s.", describeGain(c.SyntheticGain, scoreName))
	text.AddLine("The view together with your rows %s.", describeGain(c.CombinedGain, scoreName))
	text.AddLine("This tests patients like yours. It cannot show what the pool adds at other hospitals.")
}

func describeGain(gain learner.Estimate, scoreName string) string {
	switch {
	case gain.Low > 0:
		return fmt.Sprintf("is better than your rows alone, by %.3f %s", gain.Value, scoreName)
	case gain.High < 0:
		return fmt.Sprintf("is worse than your rows alone, by %.3f %s", -gain.Value, scoreName)
	}
	return "cannot be told apart from your rows alone"
}

// readExamples reads evenly spaced batches of view.
func readExamples(ctx context.Context, view *client.View) ([]learner.Examples, error) {
	positions := make([]int64, min(view.BatchCount, maxEvaluationBatchCount))
	for index := range positions {
		positions[index] = int64(index) * view.BatchCount / int64(len(positions))
	}
	batches, err := view.GetBatches(ctx, positions)
	if err != nil {
		return nil, err
	}
	examples := make([]learner.Examples, len(batches))
	progress := cli.StartProgress("reading", len(examples))
	defer progress.Finish()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pullWorkerCount)
	for index, batch := range batches {
		group.Go(func() error {
			defer progress.AddStep()
			rows, err := view.ReadRows(ctx, batch)
			if err == nil {
				examples[index].Columns = rows.Columns
			}
			return err
		})
	}
	return examples, group.Wait()
}
