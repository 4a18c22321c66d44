package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cli"
)

// batchSelection holds the flags that choose batches of a version.
type batchSelection struct {
	table    string
	view     string
	sites    []string
	maxCount uint

	includesRecalled bool
	// modelRecalls is set by openView.
	modelRecalls []*client.Entry
}

func addSelectionFlags(command *cobra.Command, defaultView client.ViewKind) *batchSelection {
	selection := new(batchSelection)
	command.Flags().StringVar(&selection.table, "table", "", "table to read")
	command.Flags().StringVar(&selection.view, "view", string(defaultView),
		"consensus (poison-resistant, for training) or published (the accepted batches, which can hold poison)")
	command.Flags().BoolVar(&selection.includesRecalled, "include-recalled", false,
		"also read the batches that a recall withdrew from the published view")
	command.Flags().StringSliceVar(&selection.sites, "site", nil, "read only the batches of these sites")
	command.Flags().UintVar(&selection.maxCount, "max-batches", 0, "read only the first batches (default: all)")
	cli.RequireFlags(command, "table")
	return selection
}

// openView checks the selection, before a command prints or downloads anything.
func (s *batchSelection) openView(command *cobra.Command, version *client.Version) (*client.View, error) {
	kind := client.ViewKind(s.view)
	if kind != client.ViewConsensus && kind != client.ViewPublished {
		return nil, cli.NewUsageError("--view is %q; expected %s or %s", kind, client.ViewConsensus, client.ViewPublished)
	}
	if s.includesRecalled && kind != client.ViewPublished {
		return nil, cli.NewUsageError("--include-recalled requires --view published")
	}
	selection := client.Selection{Table: s.table, Kind: kind, IncludesRecalled: s.includesRecalled}
	view, err := version.OpenSelection(command.Context(), selection)
	if err != nil {
		return nil, err
	}
	if s.modelRecalls, err = view.ListModelRecalls(command.Context()); err != nil {
		return nil, err
	}
	if len(s.sites) > 0 {
		if hasSiteRows, err := view.HasSiteRows(command.Context()); err != nil {
			return nil, err
		} else if !hasSiteRows {
			return nil, cli.NewUsageError("consensus rows belong to no site; --site requires --view published")
		}
	}
	return view, s.requireBatches(command.Context(), view)
}

// requireBatches refuses a site without a batch, because its name is probably mistyped.
func (s *batchSelection) requireBatches(ctx context.Context, view *client.View) error {
	unseenSites := slices.Clone(s.sites)
	for batch, err := range view.ListBatches(ctx) {
		if err != nil {
			return err
		}
		if unseenSites = slices.DeleteFunc(unseenSites, func(site string) bool { return site == batch.Site }); len(unseenSites) == 0 {
			return nil
		}
	}
	if len(unseenSites) > 0 {
		return fmt.Errorf("version %d has no batch of table %q from sites %q; 'cirrus pool show' lists the sites", view.Version.Number, s.table, unseenSites)
	}
	return fmt.Errorf("version %d has no batch of table %q; 'cirrus pool show' lists its content", view.Version.Number, s.table)
}

type batchTotals struct {
	batchCount, recalledCount int
	rowCount                  int64
	modelRecalls              []*client.Entry
}

// visitBatches streams the selected batches, so that memory does not grow with the history.
func (s *batchSelection) visitBatches(ctx context.Context, view *client.View, visit func(client.Batch) error) (totals batchTotals, _ error) {
	totals.modelRecalls = s.modelRecalls
	for batch, err := range view.ListBatches(ctx) {
		if err != nil {
			return totals, err
		}
		if len(s.sites) > 0 && !slices.Contains(s.sites, batch.Site) {
			continue
		}
		totals.rowCount += int64(batch.RowCount)
		if totals.batchCount++; batch.Recall != nil {
			totals.recalledCount++
		}
		if err := visit(batch); err != nil || uint(totals.batchCount) == s.maxCount {
			return totals, err
		}
	}
	return totals, nil
}

func (t batchTotals) warnAboutRecalls(command *cobra.Command) {
	for _, recall := range t.modelRecalls {
		command.PrintErrf("warning: this consensus model was fitted to batches of %s that are now recalled (%q); "+
			"read the latest version\n", recall.Site, recall.Reason)
	}
	if t.recalledCount > 0 {
		command.PrintErrf("warning: %d of these batches are recalled; 'cirrus pool show' gives the reasons\n", t.recalledCount)
	}
}
