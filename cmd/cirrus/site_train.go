package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"cirrus.example/cirrus/internal/cli"
	"cirrus.example/cirrus/internal/dataset"
	"cirrus.example/cirrus/internal/dp/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/records"
	"cirrus.example/cirrus/internal/schema"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/site/training"
)

var errNoUsableRows = errors.New("the input has no usable row")

// fitFlags holds the flags that `site train` and its dry run, `site check`, share.
type fitFlags struct {
	directory, table, inputPath, mappingPath, fit string
	patientID                                     string
	hasOneRowPerPatient                           bool
	epsilon, delta                                float64
}

// trainResult is safe to log: nothing in it depends on a patient.
type trainResult struct {
	Artifacts     []state.ArtifactInfo `json:"artifacts"`
	Spent         budget.Budget        `json:"spent"`
	Cap           budget.Budget        `json:"cap"`
	QualityReport string               `json:"quality_report,omitempty"`
}

func init() {
	var flags fitFlags
	command := &cobra.Command{
		Use:   "train",
		Short: "Fit a private generator and reference on this site's records, offline",
		Long: "Fit a differentially private generator on 80% of this site's patients and, if the table has none,\n" +
			"a reference for screening on the other 20%. Each costs --epsilon, which is never refunded,\n" +
			"so run 'cirrus site check' with the same flags first. Publishing from a generator is free.",
		Example: "  cirrus site train --dir site --table labs --input labs.csv",
		RunE:    func(command *cobra.Command, _ []string) error { return flags.trainSite(command) },
	}
	flags.addFlags(command)
	cli.RequireFlags(command, "dir", "table")
	siteCommand.AddCommand(command)
}

func (f *fitFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.directory, "dir", "", "site directory")
	flags.StringVar(&f.table, "table", "", "name of the alliance's table")
	flags.StringVar(&f.inputPath, "input", "", "records: CSV, Parquet, .xlsx, FHIR .ndjson, .npz or a CSV manifest of images")
	flags.StringVar(&f.mappingPath, "mapping", "", "YAML file that maps this site's names, codes and units to the schema")
	flags.StringVar(&f.patientID, "patient-id", "", "input field that identifies a person (default: patient_id of the mapping, or else of the schema)")
	flags.BoolVar(&f.hasOneRowPerPatient, "one-row-per-patient", false, "confirm that no person has two rows, if the input has no patient ID")
	flags.StringVar(&f.fit, "fit", "auto", "generator, reference, both, or auto (a generator, and a reference if there is none)")
	flags.Float64Var(&f.epsilon, "epsilon", 1, "epsilon of each artifact")
	flags.Float64Var(&f.delta, "delta", budget.DefaultDelta, "delta of each artifact")
	cli.RequireFlags(command, "input")
	cli.AddJSONFlag(command)
}

// planFit returns the costs. The site is nil if there is no --dir.
func (f *fitFlags) planFit(site *state.Site, tableSchema *schema.Schema) (options training.Options, err error) {
	cost, err := budget.New(f.epsilon, f.delta)
	if err != nil {
		return options, cli.NewUsageError("%w", err)
	}
	hasReference := false
	if site != nil {
		if hasReference, err = training.HasReference(site, tableSchema); err != nil {
			return options, err
		}
	}
	switch {
	case f.fit == "generator" || f.fit == "auto" && hasReference:
		return training.Options{GeneratorCost: cost}, nil
	case f.fit == "both" || f.fit == "auto":
		return training.Options{GeneratorCost: cost, ReferenceCost: cost}, nil
	case f.fit == "reference":
		return training.Options{ReferenceCost: cost}, nil
	}
	return options, cli.NewUsageError("--fit is %q; expected auto, generator, reference or both", f.fit)
}

func (f *fitFlags) openTable(ctx context.Context) (*state.Site, *schema.Schema, error) {
	site, err := state.Open(f.directory)
	if err != nil {
		return nil, nil, err
	}
	isMissing := func(err error) bool { return errors.Is(err, fs.ErrNotExist) }
	tableSchema, err := retryUntilTimeout(ctx, agentTimeout, isMissing, func() (*schema.Schema, error) { return site.LoadSchema(f.table) })
	return site, tableSchema, err
}

func (f *fitFlags) readInput(tableSchema *schema.Schema) (_ *dataset.Dataset, _ *records.Report, err error) {
	var options records.Options
	if f.mappingPath != "" {
		if options.Mapping, err = records.LoadMapping(f.mappingPath); err != nil {
			return nil, nil, err
		}
	}
	options.Mapping.PatientID = cmp.Or(f.patientID, options.Mapping.PatientID)
	// A schema file that is given without --dir is the operator's own, and nothing is trained on it.
	if err := options.Mapping.CheckPatientID(tableSchema, f.inputPath); err != nil && !f.hasOneRowPerPatient && f.directory != "" {
		return nil, nil, cli.NewUsageError("%w; name the field that identifies a person with --patient-id, "+
			"or pass --one-row-per-patient if no person has two rows", err)
	}
	defer cli.StartProgress("Reading "+f.inputPath, -1).Finish()
	return records.Read(tableSchema, f.inputPath, options)
}

func (f *fitFlags) trainSite(command *cobra.Command) error {
	site, tableSchema, err := f.openTable(command.Context())
	if err != nil {
		return err
	}
	options, err := f.planFit(site, tableSchema)
	if err != nil {
		return err
	}
	// Train checks again under the lock. This check only refuses before a long read.
	status, err := site.GetBudget()
	if err == nil {
		err = status.CheckCost(options.ComputeTotalCost())
	}
	if err != nil {
		return err
	}
	data, input, err := f.readInput(tableSchema)
	if err != nil {
		return err
	}
	if data.RowCount() == 0 {
		return fmt.Errorf("%w, so nothing was charged; run 'cirrus site check' with the same flags to see why", errNoUsableRows)
	}
	// Counts go only to a person at a terminal, because logs are often shipped off site.
	if term.IsTerminal(int(os.Stderr.Fd())) {
		command.PrintErrln(summarizeInput(input))
	}
	if command.Context().Err() != nil {
		return errors.New("interrupted; nothing was charged")
	}
	result, err := fitArtifacts(site, data, input, options)
	if err != nil {
		return err
	}
	return cli.PrintReport(command, result, result.formatText)
}

func fitArtifacts(site *state.Site, data *dataset.Dataset, input *records.Report, options training.Options) (result trainResult, err error) {
	defer cli.StartProgress("Fitting", -1).Finish()
	// Most of the heap is the dataset, which the collector need not scan. The default would double it.
	defer debug.SetGCPercent(debug.SetGCPercent(10))
	if result.Artifacts, err = training.Train(site, data, options); err != nil {
		return result, err
	}
	if first := result.Artifacts[0]; first.Kind == protocol.ArtifactGenerator {
		if result.QualityReport, err = training.SaveQualityReport(site, first.ID, data, input); err != nil {
			return result, fmt.Errorf("the artifacts are saved, but the quality report is not: %w", err)
		}
	}
	status, err := site.GetBudget()
	result.Spent, result.Cap = status.Spent, status.Cap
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
