package main

import (
	"cmp"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/cli"
)

func newPoolVersionsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "versions",
		Short:   "List the newest versions and the entry that each one added",
		Example: "  cirrus pool versions --profile reader --count 5",
	}
	count := command.Flags().Uint32("count", 20, "number of versions to list")
	cli.AddJSONFlag(command)
	runWithVersion(command, func(command *cobra.Command, _ *client.Client, version *client.Version) error {
		report := struct {
			*client.Version
			Entries []*client.Entry `json:"entries"`
		}{version, []*client.Entry{}}
		for entry, err := range version.ListEntries(command.Context(), max(0, version.Number-int64(*count))) {
			if err != nil {
				return err
			}
			report.Entries = append(report.Entries, entry)
		}
		return cli.PrintReport(command, report, func(text *cli.Text) {
			text.AddLine("VERSION\tTIME (UTC)\tENTRY\tTABLE\tSITE\tRELEASE\tGENERATOR")
			for _, entry := range report.Entries {
				generator := "-"
				if !entry.GeneratorID.IsZero() {
					generator = entry.GeneratorID.String()
				}
				text.AddLine(
					"%d\t%s\t%s\t%s\t%s\t%s\t%.12s",
					entry.Index+1,
					time.UnixMilli(entry.TimeMs).UTC().Format(time.DateTime),
					entry.Kind,
					cmp.Or(entry.Table, "-"),
					cmp.Or(entry.Site, "-"),
					cmp.Or(entry.ReleaseID, "-"),
					generator,
				)
			}
			text.AddLine("Cite version %d as %s", version.Number, version.GetCitation())
		})
	})
	return command
}
