package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/batchfile"
	"cirrus.example/cirrus/internal/cli"
	"cirrus.example/cirrus/internal/learner"
	"cirrus.example/cirrus/internal/records"
)

// maxEvaluationBatchCount supplies about as many rows as learner.Train draws.
const maxEvaluationBatchCount = 64

type evaluationReport struct {
	learner.Metrics
	Version            int64           `json:"version"`
	View               client.ViewKind `json:"view"`
	TrainingBatchCount int             `json:"training_batch_count"`
	TestRowCount       int             `json:"test_row_count"`
}

func init() {
	command := &cobra.Command{
		Use:   "evaluate",
		Short: "Train a small model on a version and test it on local records",
		Long: "Train a small neural network on a version and test it on local records.\n" +
			"Nothing about the records is sent. The result has no noise, so keep it as private as they are.",
		Example: "  cirrus pool evaluate --profile reader --table labs --input test.csv",
	}
	selection := addSelectionFlags(command, client.ViewConsensus)
	var input inputFlags
	input.addInputFlags(command)
	cli.AddJSONFlag(command)
	runWithVersion(command, func(command *cobra.Command, _ *client.Client, version *client.Version) error {
		mapping, err := input.loadMapping()
		if err != nil {
			return err
		}
		view, err := selection.openView(command, version)
		if err != nil {
			return err
		}
		totals, err := selection.visitBatches(command.Context(), view, func(client.Batch) error { return nil })
		if err != nil {
			return err
		}
		totals.warnAboutRecalls(command)
		examples, err := downloadExamples(command.Context(), selection, view, totals.batchCount)
		if err != nil {
			return err
		}
		// The records are opened after the last request, so no request can depend on them.
		testRows, inputReport, err := readRecords(view.Schema, records.ExpandPatterns(input.inputPatterns), mapping)
		if err != nil {
			return err
		}
		if len(inputReport.Issues) > 0 {
			command.PrintErrln("warning: some test records were not used as written; 'cirrus site check' lists them.", summarizeInput(inputReport))
		}
		model, err := learner.Train(view.Schema, examples, uint64(version.Number))
		if err != nil {
			return err
		}
		report := evaluationReport{Version: version.Number, View: view.Kind, TrainingBatchCount: len(examples), TestRowCount: testRows.RowCount()}
		if report.Metrics, err = model.Evaluate(testRows.Columns); err != nil {
			return err
		}
		return cli.PrintReport(command, report, func(text *cli.Text) {
			text.AddLine("Trained on %d batches of the %s view of version %d.", report.TrainingBatchCount, view.Kind, version.Number)
			text.AddLine("On %d local rows: AUC %.3f, accuracy %.1f%%", report.TestRowCount, report.AUC, 100*report.Accuracy)
		})
	})
	poolCommand.AddCommand(command)
}

// downloadExamples reads evenly spaced batches of the batchCount selected ones.
func downloadExamples(ctx context.Context, selection *batchSelection, view *client.View, batchCount int) ([]learner.Examples, error) {
	examples := make([]learner.Examples, min(batchCount, maxEvaluationBatchCount))
	progress := cli.StartProgress("downloading", len(examples))
	defer progress.Finish()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pullWorkerCount)
	batchIndex, exampleIndex := -1, 0
	_, err := selection.visitBatches(ctx, view, func(batch client.Batch) error {
		if batchIndex++; batchIndex == exampleIndex*batchCount/len(examples) {
			target := &examples[exampleIndex]
			exampleIndex++
			group.Go(func() (err error) {
				defer progress.AddStep()
				target.Columns, err = downloadColumns(ctx, view, batch)
				return err
			})
		}
		return ctx.Err()
	})
	return examples, cmp.Or(group.Wait(), err)
}

func downloadColumns(ctx context.Context, view *client.View, batch client.Batch) ([][]byte, error) {
	file, err := view.ReadBatch(ctx, batch, nil)
	if err != nil {
		return nil, err
	}
	rows, err := batchfile.Decode(view.Schema, file)
	if err != nil {
		return nil, err
	}
	return rows.Columns, nil
}
