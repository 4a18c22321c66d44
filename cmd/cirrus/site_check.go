package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/cli"
	"cirrus.example/cirrus/internal/dp/budget"
	"cirrus.example/cirrus/internal/records"
	"cirrus.example/cirrus/internal/schema"
	"cirrus.example/cirrus/internal/site/quality"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/site/training"
)

type checkResult struct {
	*records.Report
	Columns []quality.ColumnSummary `json:"columns"`
	training.Options
	// Spent and Cap are nil without a site directory.
	Spent *budget.Budget `json:"spent,omitempty"`
	Cap   *budget.Budget `json:"cap,omitempty"`
}

func init() {
	var flags fitFlags
	var schemaPath string
	command := &cobra.Command{
		Use:   "check",
		Short: "Show what 'site train' would read and cost, without spending anything",
		Long: "Read the records as 'site train' would, and show what could not be read, each column's values and the cost.\n" +
			"The output is exact patient data: keep it inside the hospital. The exit status is 1 if training would be refused.",
		Example: "  cirrus site check --dir site --table labs --input labs.csv --mapping mapping.yaml\n" +
			"  cirrus site check --schema labs.schema.yaml --input labs.csv",
		PreRun: cli.RestoreSignals,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			var site *state.Site
			var tableSchema *schema.Schema
			if schemaPath != "" {
				tableSchema, err = schema.Load(schemaPath)
			} else {
				site, tableSchema, err = flags.openTable(command.Context())
			}
			if err != nil {
				return err
			}
			return flags.checkInput(command, site, tableSchema)
		},
	}
	flags.addFlags(command)
	command.Flags().StringVar(&schemaPath, "schema", "", "schema file, to check records without a site directory")
	command.MarkFlagsOneRequired("dir", "schema")
	command.MarkFlagsMutuallyExclusive("dir", "schema")
	command.MarkFlagsRequiredTogether("dir", "table")
	siteCommand.AddCommand(command)
}

func (f *fitFlags) checkInput(command *cobra.Command, site *state.Site, tableSchema *schema.Schema) (err error) {
	var result checkResult
	var refusal error
	if result.Options, err = f.planFit(site, tableSchema); err != nil {
		return err
	}
	if site != nil {
		status, err := site.GetBudget()
		if err != nil {
			return err
		}
		result.Spent, result.Cap, refusal = &status.Spent, &status.Cap, status.CheckCost(result.ComputeTotalCost())
	}
	data, input, err := f.readInput(tableSchema)
	if err != nil {
		return err
	}
	if err := training.CheckInput(input, result.Options, f.acceptsIssues); errors.Is(err, training.ErrMisreadInput) {
		refusal = fmt.Errorf("%w; fix the issues listed, or pass --accept-issues to train on the records as shown", err)
	} else if err != nil {
		refusal = fmt.Errorf("%w; fix the issues listed", err)
	}
	result.Report, result.Columns = input, quality.SummarizeColumns(data)
	return errors.Join(cli.PrintReport(command, result, result.formatText), refusal)
}

func (r checkResult) formatText(text *cli.Text) {
	text.AddLine("PRIVATE: exact patient data follows. Keep it inside the hospital.\n")
	text.AddLine("COLUMN\tMISSING\tVALUES")
	for _, column := range r.Columns {
		text.AddLine("%s\t%.1f%%\t%s", column.Name, 100*float64(column.MissingCount)/float64(max(r.RowCount, 1)), column.Description)
	}
	for index, issue := range r.Issues {
		if index == 0 || issue.Kind != r.Issues[index-1].Kind {
			text.AddLine("\n%s: %s", issue.Kind, issue.Advice)
		}
		examples := ""
		if issue.Examples != nil {
			examples = fmt.Sprintf("%q", issue.Examples)
		}
		text.AddLine("  %s\tcount %d\tfirst at %s\t%s", cmp.Or(issue.Column, "(record)"), issue.Count, issue.FormatLocation(), examples)
	}
	text.AddLine("\n%s", summarizeInput(r.Report))
	text.AddLine("Training would cost %v (generator %g, reference %g). This check cost nothing.",
		r.ComputeTotalCost(), r.GeneratorCost.Epsilon(), r.ReferenceCost.Epsilon())
	if r.Cap != nil {
		text.AddLine("Spent so far: epsilon %g of the local cap of %g.", r.Spent.Epsilon(), r.Cap.Epsilon())
	}
}
