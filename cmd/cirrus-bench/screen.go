package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/site/records"
)

type screenOptions struct {
	schemaPath, heldOutPath string
	epsilon                 float64
}

// screenResult is one line of output.
type screenResult struct {
	File   string  `json:"file"`
	Score  float64 `json:"score"`
	Pass   bool    `json:"pass"`
	Reason string  `json:"reason"`
	// ElapsedMS covers the checks, and not the reading of the file.
	ElapsedMS  float64            `json:"elapsed_ms"`
	Statistics map[string]float64 `json:"statistics,omitempty"`
}

func newScreenCommand() *cobra.Command {
	var options screenOptions
	command := &cobra.Command{
		Use:   "screen BATCH.parquet...",
		Short: "Score batches as one validator and the exchange would",
		Long: "Builds one private reference from the held-out records, then scores the files in order, as successive\n" +
			"batches of one generator. It prints one JSON line for each; a score of 1 or less passes.\n" +
			"There are no other sites to calibrate with, so every threshold is at its floor.",
		Example: "  cirrus-bench screen --schema labs.yaml --held-out held_out.csv --epsilon 1 batches/*.parquet",
		Args:    cobra.MinimumNArgs(1),
		RunE:    options.runScreen,
	}
	command.Flags().StringVar(&options.schemaPath, "schema", "", "table schema file")
	command.Flags().StringVar(&options.heldOutPath, "held-out", "", "the validator's held-out records")
	command.Flags().Float64Var(&options.epsilon, "epsilon", 0, "privacy budget of the reference")
	cli.RequireFlags(command, "schema", "held-out", "epsilon")
	return command
}

func (o *screenOptions) runScreen(command *cobra.Command, paths []string) error {
	cost, err := budget.New(o.epsilon, budget.DefaultDelta)
	if err != nil {
		return cli.NewUsageError("%w", err)
	}
	tableSchema, err := kind.LoadSchema(o.schemaPath)
	if err != nil {
		return err
	}
	// The files hold decoded pixels, so the encoding selects only the checks.
	tableSchema = tableSchema.ResolveEncoding(schema.EncodingCompact)
	reference, err := fitHeldOutReference(tableSchema, o.heldOutPath, cost)
	if err != nil {
		return err
	}
	inspector := kind.NewInspector(tableSchema)
	encoder := json.NewEncoder(command.OutOrStdout())
	checks := slices.Concat(kind.ListReferenceChecks(tableSchema), kind.ListInspectionChecks(tableSchema))
	// As at the exchange, repeated content gets its first outcome and does not enter the window again.
	statisticsByContent := make(map[digest.Digest]check.Statistics)
	for _, path := range paths {
		if err := command.Context().Err(); err != nil {
			return err
		}
		result := screenResult{File: path, Score: check.MaxStatistic}
		if rows, err := readUploadableBatch(tableSchema, path); errors.Is(err, fs.ErrNotExist) {
			return err
		} else if err != nil {
			result.Reason = "malformed: " + err.Error()
		} else {
			content := digest.Sum(rows.Bytes())
			start := time.Now()
			if statisticsByContent[content] == nil {
				inspection := inspector.Inspect(rows)
				inspector.Commit(rows, inspection, nil)
				statistics, err := measureBatch(reference, rows)
				if err != nil {
					return err
				}
				statisticsByContent[content] = slices.Concat(statistics, inspection)
			}
			result.ElapsedMS = float64(time.Since(start).Microseconds()) / 1000
			result.setVerdict(checks, statisticsByContent[content])
		}
		if err := encoder.Encode(result); err != nil {
			return err
		}
	}
	return nil
}

// measureBatch scores the batch's summary if it has one, as a validator does.
func measureBatch(reference screen.Reference, rows *batch.Batch) (check.Statistics, error) {
	if summary := kind.Summarize(rows, digest.Sum(reference.Marshal())); summary != nil {
		return reference.MeasureSummary(summary)
	}
	return reference.Measure(rows), nil
}

func fitHeldOutReference(tableSchema *schema.Schema, path string, cost budget.Budget) (screen.Reference, error) {
	heldOut, _, err := records.Read(tableSchema, path, records.Options{})
	if err != nil {
		return nil, err
	}
	accountant, err := dp.NewAccountant(cost)
	if err != nil {
		return nil, err
	}
	return kind.FitReference(heldOut, accountant)
}

// readUploadableBatch refuses a file that has no encoding as an upload.
func readUploadableBatch(tableSchema *schema.Schema, path string) (*batch.Batch, error) {
	rows, report, err := readPublishedRows(tableSchema, path)
	if err != nil {
		return nil, err
	}
	if len(report.Issues) > 0 {
		issue := report.Issues[0]
		return nil, fmt.Errorf(
			"%d cells of column %q are outside the schema (%s)",
			issue.Count,
			issue.Column,
			issue.Kind,
		)
	}
	if err := rows.CheckConstraints(); err != nil {
		return nil, err
	}
	return batch.Parse(tableSchema, rows.Bytes())
}

func (r *screenResult) setVerdict(checks []check.Check, statistics check.Statistics) {
	score, checkIndex := statistics.ComputeScore(check.CalibrateThresholds(checks, nil, 0))
	r.Score = score
	r.Pass = score <= 1
	r.Statistics = make(map[string]float64)
	if !r.Pass {
		r.Reason = checks[checkIndex].Name + ": " + checks[checkIndex].Advice
	}
	for index, value := range statistics {
		r.Statistics[checks[index].Name] = value
	}
}
