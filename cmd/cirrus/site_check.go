package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/site/quality"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/site/training"
)

type checkResult struct {
	*records.Report
	Columns  []quality.ColumnSummary `json:"columns"`
	Findings []training.Finding      `json:"findings,omitempty"`
	training.Options
	// Spent and Cap are nil without a site directory.
	Spent *budget.Total `json:"spent,omitempty"`
	Cap   *budget.Cap   `json:"cap,omitempty"`
}

func newSiteCheckCommand() *cobra.Command {
	var flags fitFlags
	var schemaPath string
	command := &cobra.Command{
		Use:   "check",
		Short: "Show what 'site train' would read and cost, without spending anything",
		Long: "Read the records as 'site train' would, and show what could not be read, " +
			"each column's values and the cost.\n" +
			"The output is exact patient data: keep it inside the hospital. " +
			"The exit status is 1 if training would likely be refused.",
		Example: "  cirrus site check --dir site --table labs --input labs.csv --mapping mapping.yaml\n" +
			"  cirrus site check --schema labs.schema.yaml --input labs.csv",
		PreRun: cli.RestoreSignals,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			var site *state.Site
			var tableSchema *schema.Schema
			if schemaPath != "" {
				tableSchema, err = kind.LoadSchema(schemaPath)
			} else {
				site, tableSchema, err = flags.openTable(command)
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
	command.MarkFlagsMutuallyExclusive("accept-revision", "schema")
	command.MarkFlagsRequiredTogether("dir", "table")
	return command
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
		result.Spent, result.Cap = &status.Spent, &status.Cap
		refusal = training.CheckBudget(site, result.Options)
	}
	input, err := f.readInput(site, tableSchema, result.Options)
	if err != nil {
		return err
	}
	result.Report, result.Columns = input.report, quality.SummarizeColumns(input.data)
	result.Findings = append(input.check.ListFindings(), training.ListSmallClasses(input.data, result.Options)...)
	refusal = cmp.Or(f.explainRefusal(result), refusal)
	return errors.Join(cli.PrintReport(command, result, result.formatText), refusal)
}

// explainRefusal returns the findings that fail the check. A check against a schema file is often one of
// a sample, whose size is only a warning.
func (f *fitFlags) explainRefusal(result checkResult) error {
	var causes []string
	for _, finding := range result.Findings {
		if finding.IsFailure && (f.directory != "" || !finding.IsAboutSize) {
			causes = append(causes, finding.Message)
		}
	}
	switch {
	case result.RowCount == 0 && len(result.Issues) == 0:
		return errors.New("the input has no usable row: it has no record below its header")
	case result.RowCount == 0:
		return errors.New(
			strings.Join(append([]string{"the input has no usable row; fix the issues listed"}, causes...), "; "),
		)
	case causes == nil || f.acceptsIssues:
		return nil
	}
	return fmt.Errorf("training would waste its budget: %s. Fix that, "+
		"or pass --accept-issues to train on the records as shown",
		strings.Join(causes, "; "))
}

func (r checkResult) formatText(text *cli.Text) {
	text.AddLine("PRIVATE: exact patient data follows. Keep it inside the hospital.\n")
	text.AddLine("COLUMN\tMISSING\tVALUES")
	for _, column := range r.Columns {
		text.AddLine("%s\t%.1f%%\t%s", column.Name, 100*float64(column.MissingCount)/float64(max(r.RowCount, 1)),
			column.Description)
	}
	for index, issue := range r.Issues {
		if index == 0 || issue.Kind != r.Issues[index-1].Kind {
			text.AddLine("\n%s: %s", issue.Kind, issue.Advice)
		}
		location := "first at " + issue.FormatLocation()
		if issue.FirstLine == 0 {
			location = issue.FormatLocation()
		}
		examples := ""
		if issue.Examples != nil {
			examples = fmt.Sprintf("%q", issue.Examples)
		}
		text.AddLine("  %s\tcount %d\t%s\t%s", cmp.Or(issue.Column, "(record)"), issue.Count, location, examples)
	}
	text.AddLine("\n%s", summarizeInput(r.Report))
	for _, finding := range r.Findings {
		text.AddLine("WARNING: %s. Chance that training is refused for this: %.1f%%.", finding.Message,
			100*finding.RefusalProbability)
	}
	text.AddLine("Training would cost %v (generator %g, reference %g). This check cost nothing.",
		r.ComputeTotalCost(), r.GeneratorCost.Epsilon(), r.ReferenceCost.Epsilon())
	if r.Cap != nil {
		text.AddLine(
			"Spent so far: epsilon %g of the local cap of %g.",
			r.Cap.ComputeSpent(*r.Spent).Epsilon(),
			r.Cap.Epsilon(),
		)
	}
}
