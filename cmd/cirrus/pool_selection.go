package main

import (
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
	var batches []client.Batch
	recalledCount := 0
	for batch, err := range view.ListBatches(command.Context()) {
		if err != nil {
			return nil, nil, err
		}
		if len(s.sites) > 0 && !slices.Contains(s.sites, batch.Site) {
			continue
		}
		if batch.Recall != nil {
			recalledCount++
		}
		if batches = append(batches, batch); uint(len(batches)) == s.maxCount {
			break
		}
	}
	if len(batches) == 0 {
		return nil, nil, fmt.Errorf("version %d has no selected batch of table %q; 'cirrus pool show' lists its content", version.Number, s.table)
	}
	if recalledCount > 0 {
		command.PrintErrf("warning: %d of these batches are recalled; 'cirrus pool show' gives the reasons\n", recalledCount)
	}
	return view, batches, nil
}
