package main

import (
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
		view, batches, err := selection.selectBatches(command, version)
		if err != nil {
			return err
		}
		examples, err := downloadExamples(command.Context(), view, batches)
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

// downloadExamples reads evenly spaced batches.
func downloadExamples(ctx context.Context, view *client.View, batches []client.Batch) ([]learner.Examples, error) {
	examples := make([]learner.Examples, min(len(batches), maxEvaluationBatchCount))
	progress := cli.StartProgress("downloading", len(examples))
	defer progress.Finish()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(pullWorkerCount)
	for index := range examples {
		group.Go(func() error {
			defer progress.AddStep()
			file, err := view.ReadBatch(groupContext, batches[index*len(batches)/len(examples)], nil)
			if err != nil {
				return err
			}
			rows, err := batchfile.Decode(view.Schema, file)
			if err == nil {
				examples[index].Columns = rows.Columns
			}
			return err
		})
	}
	return examples, group.Wait()
}
