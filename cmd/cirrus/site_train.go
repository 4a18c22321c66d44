package main

import (
	"cmp"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/quality"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/site/training"
)

// trainResult is safe to log: nothing in it depends on a patient.
type trainResult struct {
	Artifacts     []state.ArtifactInfo `json:"artifacts"`
	Spent         budget.Budget        `json:"spent"`
	Cap           budget.Budget        `json:"cap"`
	QualityReport string               `json:"quality_report,omitempty"`
	// verdict depends on the records without noise, so it is in neither format of the report.
	verdict quality.Verdict
}

func newSiteTrainCommand() *cobra.Command {
	var flags fitFlags
	command := &cobra.Command{
		Use:   "train",
		Short: "Fit a private generator and reference on this site's records, offline",
		Long: "Fit a differentially private generator on 80% of this site's patients and, if the table has none,\n" +
			"a reference for screening on the other 20%. Each costs --epsilon, which is never refunded,\n" +
			"so run 'cirrus site check' with the same flags first. Publishing from a generator is free.",
		Example: "  cirrus site train --dir site --table labs --input labs.csv",
		PreRun:  cli.RestoreSignals,
		RunE:    func(command *cobra.Command, _ []string) error { return flags.trainSite(command) },
	}
	flags.addFlags(command)
	cli.RequireFlags(command, "dir", "table")
	return command
}

func (f *fitFlags) trainSite(command *cobra.Command) error {
	site, tableSchema, err := f.openTable(command.Context())
	if err != nil {
		return err
	}
	if err := site.CheckMembership(tableSchema.Name); err != nil {
		return err
	}
	// A run that fits a reference keeps the lock, so that an overlapping run does not pay for another.
	unlock, err := site.LockTraining(tableSchema.Name)
	if err != nil {
		return err
	}
	defer unlock()
	options, err := f.planFit(site, tableSchema)
	if err != nil {
		return err
	}
	if options.ReferenceCost == (budget.Budget{}) {
		unlock()
	}
	// Train checks again under the lock. This check only refuses before a long read.
	status, err := site.GetBudget()
	if err == nil {
		err = cmp.Or(status.CheckCost(options.ComputeTotalCost()), training.CheckAttempts(site, options))
	}
	if err != nil {
		return err
	}
	data, input, err := f.readInput(tableSchema)
	if err != nil {
		return err
	}
	if !f.acceptsIssues {
		if err := training.CheckUnreadFiles(input); err != nil {
			return err
		}
		if err := training.RecordAttempt(site, options); err != nil {
			return err
		}
	}
	if err := training.CheckInput(input, options, f.acceptsIssues); err != nil {
		return fmt.Errorf(
			"%w; nothing was charged, and 'cirrus site check' with the same flags shows the cause and the fix",
			err,
		)
	}
	// Counts go only to a person at a terminal, because logs are often shipped off site.
	if term.IsTerminal(int(os.Stderr.Fd())) {
		command.PrintErrln(summarizeInput(input))
		for _, finding := range training.ListFindings(input, options) {
			command.PrintErrf("WARNING: %s.\n", finding.Message)
		}
	}
	result, err := fitArtifacts(site, data, input, options)
	if err != nil {
		return err
	}
	if term.IsTerminal(int(os.Stderr.Fd())) {
		for _, warning := range result.verdict.Warnings {
			command.PrintErrln("WARNING:", warning)
		}
	}
	return cli.PrintReport(command, result, result.formatText)
}

func fitArtifacts(
	site *state.Site,
	data *dataset.Dataset,
	input *records.Report,
	options training.Options,
) (result trainResult, err error) {
	defer cli.StartProgress("Fitting", -1).Finish()
	// Most of the heap is the dataset, which the collector need not scan. The default would double it.
	defer debug.SetGCPercent(debug.SetGCPercent(10))
	if result.Artifacts, err = training.Train(site, data, options); err != nil {
		return result, err
	}
	if first := result.Artifacts[0]; first.Kind == protocol.ArtifactGenerator {
		result.QualityReport, result.verdict, err = training.SaveQualityReport(site, first.ID, data, input)
		if err != nil {
			return result, fmt.Errorf("the artifacts are saved, but the quality report is not: %w", err)
		}
	}
	status, err := site.GetBudget()
	result.Spent = status.Spent
	result.Cap = status.Cap
	return result, err
}

func (r trainResult) formatText(text *cli.Text) {
	for _, artifact := range r.Artifacts {
		text.AddLine("Fitted %s:\t%.12s (%v)", artifact.Kind, artifact.ID, artifact.Cost)
	}
	text.AddLine("Spent:\tepsilon %g of the local cap of %g", r.Spent.Epsilon(), r.Cap.Epsilon())
	if r.QualityReport != "" {
		text.AddLine("Quality and input issues:\t%s (private)", r.QualityReport)
	}
}
