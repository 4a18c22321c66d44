package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/cli"
)

// batchSelection holds the flags that choose rows of a version.
type batchSelection struct{ client.Selection }

func addSelectionFlags(command *cobra.Command) *batchSelection {
	selection := new(batchSelection)
	flags := command.Flags()
	flags.StringVar(&selection.Table, "table", "", "table to read")
	flags.StringVar((*string)(&selection.Kind), "view", string(client.ViewConsensus),
		"consensus (poison-resistant, for training) or published (the accepted batches, which can hold poison)")
	flags.BoolVar(&selection.IncludesRecalled, "include-recalled", false,
		"also read the batches that a recall withdrew from the published view")
	flags.StringSliceVar(
		&selection.Sites,
		"site",
		nil,
		"read only the batches of these sites; requires --view published",
	)
	flags.Int64Var(&selection.MaxBatchCount, "max-batches", 0, "read only the first batches (default: all)")
	flags.Int64Var(
		&selection.DrawnRowCount,
		"rows",
		0,
		"draw exactly this many consensus rows (default: as many as were published)",
	)
	flags.Uint64Var(&selection.Seed, "seed", 0, "draw consensus rows that are independent of those of every other seed")
	cli.RequireFlags(command, "table")
	command.PreRunE = func(*cobra.Command, []string) error {
		// An empty shell variable would otherwise select every site.
		if flags.Changed("site") && len(selection.Sites) == 0 {
			return cli.NewUsageError("--site is empty; expected site names, separated by commas")
		}
		if flags.Changed("where") && selection.Where == "" {
			return cli.NewUsageError("--where is empty; expected an SQL predicate")
		}
		return nil
	}
	return selection
}

// openView checks the selection and warns about recalls, before a command prints or downloads anything.
func (s *batchSelection) openView(command *cobra.Command, version *client.Version) (*client.View, error) {
	progress := cli.StartProgress("opening the view", -1)
	view, err := version.OpenSelection(command.Context(), s.Selection)
	progress.Finish()
	needsPublishedView := s.Kind == client.ViewConsensus && s.DrawnRowCount == 0 && s.Seed == 0 && s.Where == "" &&
		(s.IncludesRecalled || len(s.Sites) > 0)
	if errors.Is(err, client.ErrInvalid) && needsPublishedView {
		return nil, cli.NewUsageError("%v; this requires --view published", err)
	}
	if errors.Is(err, client.ErrInvalid) {
		return nil, cli.NewUsageError("%v", err)
	}
	if err != nil {
		return nil, err
	}
	if view.BatchCount == 0 {
		return nil, fmt.Errorf(
			"version %d has no batch of table %q; 'cirrus pool show' lists its content",
			version.Number,
			s.Table,
		)
	}
	for _, warning := range view.ListWarnings() {
		command.PrintErrln("warning:", warning)
	}
	if view.CohortWarning != "" {
		command.PrintErrln("warning:", view.CohortWarning)
	}
	return view, nil
}
