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
}

func addSelectionFlags(command *cobra.Command, defaultView client.ViewKind) *batchSelection {
	selection := new(batchSelection)
	command.Flags().StringVar(&selection.table, "table", "", "table to read")
	command.Flags().StringVar(&selection.view, "view", string(defaultView),
		"consensus (poison-resistant, for training) or published (the accepted batches, byte for byte)")
	command.Flags().StringSliceVar(&selection.sites, "site", nil, "read only the batches of these sites")
	command.Flags().UintVar(&selection.maxCount, "max-batches", 0, "read only the first batches (default: all)")
	cli.RequireFlags(command, "table")
	return selection
}

// selectBatches lists the selected batches, and warns about recalled ones.
func (s *batchSelection) selectBatches(command *cobra.Command, version *client.Version) (*client.View, []client.Batch, error) {
	kind := client.ViewKind(s.view)
	if kind != client.ViewConsensus && kind != client.ViewPublished {
		return nil, nil, cli.NewUsageError("--view is %q; expected %s or %s", kind, client.ViewConsensus, client.ViewPublished)
	}
	view, err := version.OpenView(command.Context(), s.table, kind)
	if err != nil {
		return nil, nil, err
	}
	if len(s.sites) > 0 {
		if hasSiteRows, err := view.HasSiteRows(command.Context()); err != nil {
			return nil, nil, err
		} else if !hasSiteRows {
			return nil, nil, cli.NewUsageError("consensus rows belong to no site; --site requires --view published")
		}
	}
	batches, err := s.listBatches(command.Context(), view)
	if err != nil {
		return nil, nil, err
	}
	if recalled := slices.DeleteFunc(slices.Clone(batches), func(batch client.Batch) bool { return batch.Recall == nil }); len(recalled) > 0 {
		command.PrintErrf("warning: %d of these batches are recalled; 'cirrus pool show' gives the reasons\n", len(recalled))
	}
	return view, batches, nil
}

// listBatches refuses a site without a batch, because its name is probably mistyped.
func (s *batchSelection) listBatches(ctx context.Context, view *client.View) (batches []client.Batch, _ error) {
	unseenSites := slices.Clone(s.sites)
	isFull := func() bool { return s.maxCount > 0 && uint(len(batches)) == s.maxCount }
	for batch, err := range view.ListBatches(ctx) {
		if err != nil {
			return nil, err
		}
		if !isFull() && (len(s.sites) == 0 || slices.Contains(s.sites, batch.Site)) {
			batches = append(batches, batch)
		}
		unseenSites = slices.DeleteFunc(unseenSites, func(site string) bool { return site == batch.Site })
		if isFull() && len(unseenSites) == 0 {
			break
		}
	}
	if len(unseenSites) > 0 {
		return nil, fmt.Errorf("version %d has no batch of table %q from sites %q; 'cirrus pool show' lists the sites", view.Version.Number, s.table, unseenSites)
	}
	if len(batches) == 0 {
		return nil, fmt.Errorf("version %d has no batch of table %q; 'cirrus pool show' lists its content", view.Version.Number, s.table)
	}
	return batches, nil
}
