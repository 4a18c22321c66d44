package main

import (
	"cmp"
	"errors"
	"io/fs"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/site/training"
)

// fitFlags holds the flags that `site train` and its dry run, `site check`, share.
type fitFlags struct {
	inputFlags
	directory, table, fit, patientID, reportDirectory string
	hasOneRowPerPatient, acceptsIssues                bool
	epsilon, delta                                    float64
	// acceptedRevision is zero without --accept-revision.
	acceptedRevision int
}

func (f *fitFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.directory, "dir", "", "site directory")
	flags.StringVar(&f.table, "table", "", "name of the alliance's table")
	flags.StringVar(
		&f.patientID,
		"patient-id",
		"",
		"input field that identifies a person (default: patient_id of the mapping, or else of the schema)",
	)
	flags.BoolVar(
		&f.hasOneRowPerPatient,
		"one-row-per-patient",
		false,
		"confirm that no person has two rows, if the input has no patient ID",
	)
	flags.BoolVar(&f.acceptsIssues, "accept-issues", false,
		"train even if much of the input is unreadable or dropped, or the cohort is too small")
	flags.StringVar(
		&f.fit,
		"fit",
		"auto",
		"generator, reference, both, or auto (a generator, and a reference if there is none)",
	)
	flags.IntVar(&f.acceptedRevision, "accept-revision", 0,
		"revision of the table's schema; 'site train' approves it for later fits too (default: the approved one, or 1)")
	flags.Float64Var(&f.epsilon, "epsilon", 1, "epsilon of each artifact")
	flags.Float64Var(&f.delta, "delta", budget.DefaultDelta, "delta of each artifact")
	flags.StringVar(&f.reportDirectory, "report-dir", "",
		"directory for the quality report, which holds exact statistics (default: --dir with the suffix -reports)")
	f.addInputFlags(command)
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
	case f.fit == "generator" || (f.fit == "auto" && hasReference):
		return training.Options{GeneratorCost: cost}, nil
	case f.fit == "both" || f.fit == "auto":
		return training.Options{GeneratorCost: cost, ReferenceCost: cost}, nil
	case f.fit == "reference":
		return training.Options{ReferenceCost: cost}, nil
	}
	return options, cli.NewUsageError("--fit is %q; expected auto, generator, reference or both", f.fit)
}

// openTable returns the schema of the approved revision, or of the one that --accept-revision names.
func (f *fitFlags) openTable(command *cobra.Command) (*state.Site, *schema.Schema, error) {
	if command.Flags().Changed("accept-revision") && f.acceptedRevision < 1 {
		return nil, nil, cli.NewUsageError("--accept-revision is %d; revisions count from 1", f.acceptedRevision)
	}
	site, err := state.Open(f.directory)
	if err != nil {
		return nil, nil, err
	}
	isMissing := func(err error) bool { return errors.Is(err, fs.ErrNotExist) }
	tableSchema, err := retryUntilTimeout(command.Context(), agentTimeout, isMissing, func() (*schema.Schema, error) {
		if f.acceptedRevision == 0 {
			return site.LoadApprovedSchema(f.table)
		}
		return site.LoadRevision(f.table, protocol.NewSchemaRevision(f.acceptedRevision))
	})
	if err != nil {
		return nil, nil, err
	}
	descriptions, _ := site.DescribeLaterRevisions(
		tableSchema,
	) // An unreadable later revision stops no fit of this one.
	for _, description := range descriptions {
		command.PrintErrf("NOTE: %s, which this fit omits; --accept-revision selects it.\n", description)
	}
	return site, tableSchema, nil
}

// fitInput is an export as a fit would read it.
type fitInput struct {
	data   *dataset.Dataset
	report *records.Report
	check  *training.InputCheck
}

// readInput reads the records once the hospital has said which rows belong to one patient. site may be nil.
func (f *fitFlags) readInput(
	site *state.Site,
	tableSchema *schema.Schema,
	options training.Options,
) (input fitInput, _ error) {
	mapping, err := f.loadMapping()
	if err != nil {
		return input, err
	}
	mapping.PatientID = cmp.Or(f.patientID, mapping.PatientID)
	paths, err := mapping.ListFiles(f.inputPatterns)
	if err != nil {
		return input, err
	}
	// A schema file that is given without --dir is the operator's own, and nothing is trained on it.
	if err := mapping.CheckPatientID(tableSchema, paths[0]); err != nil && !f.hasOneRowPerPatient && f.directory != "" {
		return input, cli.NewUsageError("%w; name the field that identifies a person with --patient-id, "+
			"or pass --one-row-per-patient if no person has two rows", err)
	}
	defer cli.StartProgress(readProgressLabel, -1).Finish()
	input.data, input.report, err = records.ReadFiles(
		tableSchema,
		paths,
		records.Options{Mapping: mapping, OmitsSharedImages: true},
	)
	if err == nil {
		input.check, err = training.NewInputCheck(site, tableSchema, input.report, mapping, options)
	}
	return input, err
}
