package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/quality"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/site/training"
)

// trainResult is safe to log: nothing in it depends on a patient.
type trainResult struct {
	Artifacts     []state.ArtifactInfo `json:"artifacts"`
	Spent         budget.Total         `json:"spent,omitzero"`
	Cap           budget.Cap           `json:"cap,omitzero"`
	QualityReport string               `json:"quality_report,omitempty"`
	// verdict depends on the records without noise, so it is in neither format of the report.
	verdict quality.Verdict
	// laterErrors followed the storing of every artifact. They do not fail the command, whose retry would pay again.
	laterErrors []error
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
	site, tableSchema, err := f.openTable(command)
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
	if err := training.CheckBudget(site, options); err != nil {
		return err
	}
	reportDirectory := cmp.Or(f.reportDirectory, training.GetDefaultReportDirectory(site))
	if err := durable.MakeDirectoryAsParentOwner(reportDirectory); err != nil {
		return fmt.Errorf("create the directory of the quality report: %w; name another with --report-dir", err)
	}
	input, err := f.readInput(site, tableSchema, options)
	if err != nil {
		return err
	}
	if !f.acceptsIssues {
		if err := input.check.DrawVerdict(); err != nil {
			return fmt.Errorf("%w; nothing was charged, and 'cirrus site check' with the same flags shows the cause "+
				"and the fix", err)
		}
	}
	// Counts go only to a person at a terminal, because logs are often shipped off site.
	if term.IsTerminal(int(os.Stderr.Fd())) {
		command.PrintErrln(summarizeInput(input.report))
		for _, finding := range append(input.check.ListFindings(), training.ListSmallClasses(input.data, options)...) {
			command.PrintErrf("WARNING: %s.\n", finding.Message)
		}
	} else if limit := options.DescribeClassLimit(tableSchema); limit != "" {
		command.PrintErrln(limit)
	}
	if f.acceptedRevision > 0 {
		if err := site.ApproveRevision(tableSchema); err != nil {
			return err
		}
	}
	result, err := fitArtifacts(site, reportDirectory, input, options)
	if err != nil {
		return err
	}
	for _, err := range result.laterErrors {
		command.PrintErrf("WARNING: the artifacts are saved, so do not train again, but a later step failed: %v\n", err)
	}
	if term.IsTerminal(int(os.Stderr.Fd())) {
		for _, warning := range result.verdict.Warnings {
			command.PrintErrln("WARNING:", warning)
		}
	}
	if err := cli.PrintReport(command, result, result.formatText); err != nil {
		return err
	}
	unlock()
	waitForReplacement(site, result.Artifacts)
	return nil
}

// waitForReplacement ends a refresh at the minute from which the site uses its artifacts. A script's next command
// then uses them too, and its time does not show the exchange how long the fit took.
func waitForReplacement(site *state.Site, artifacts []state.ArtifactInfo) {
	// An unreadable file prevents the artifacts' first use by itself.
	timeOfDay, _ := site.GetAnnounceAt()
	receipts, _ := site.LoadReceipts()
	isReplaced := func(receipt protocol.Charge) bool {
		return slices.ContainsFunc(artifacts, func(artifact state.ArtifactInfo) bool {
			return receipt.Table == artifact.Table && receipt.Kind == artifact.Kind &&
				receipt.ArtifactID != artifact.ID &&
				(receipt.Revision == artifact.Revision || site.IsRevisionOpen(artifact.Table, artifact.Revision))
		})
	}
	if timeOfDay == "" && slices.ContainsFunc(receipts, isReplaced) {
		defer cli.StartProgress("Waiting for the next full minute, which hides the fit's duration", -1).Finish()
		time.Sleep(time.Until(state.GetReplacementTime(time.Now())))
	}
}

func fitArtifacts(
	site *state.Site,
	reportDirectory string,
	input fitInput,
	options training.Options,
) (result trainResult, err error) {
	defer cli.StartProgress("Fitting", -1).Finish()
	// Most of the heap is the dataset, which the collector need not scan. The default would double it.
	defer debug.SetGCPercent(debug.SetGCPercent(10))
	result.Artifacts, err = training.Train(site, input.data, options)
	if errors.Is(err, training.ErrNoiseRecordNotSaved) {
		result.laterErrors = append(result.laterErrors, err)
	} else if err != nil {
		return result, err
	}
	if first := result.Artifacts[0]; first.Kind == protocol.ArtifactGenerator {
		path, verdict, err := training.SaveQualityReport(site, reportDirectory, first.ID, input.data, input.report)
		if err != nil {
			result.laterErrors = append(result.laterErrors, fmt.Errorf("save the quality report: %w", err))
		} else {
			result.QualityReport, result.verdict = path, verdict
		}
	}
	if status, err := site.GetBudget(); err != nil {
		result.laterErrors = append(result.laterErrors, err)
	} else {
		result.Spent, result.Cap = status.Spent, status.Cap
	}
	return result, nil
}

func (r trainResult) formatText(text *cli.Text) {
	for _, artifact := range r.Artifacts {
		text.AddLine("Fitted %s:\t%.12s (%v)", artifact.Kind, artifact.ID, artifact.Cost)
	}
	if r.Spent != (budget.Total{}) {
		text.AddLine(
			"Spent:\tepsilon %g of the local cap of %g",
			r.Cap.ComputeSpent(r.Spent).Epsilon(),
			r.Cap.Epsilon(),
		)
	}
	if r.QualityReport != "" {
		text.AddLine("Quality and input issues:\t%s (private)", r.QualityReport)
	}
}
