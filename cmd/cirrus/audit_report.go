package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
)

func newAuditReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "report EXPORT",
		Short:   "Verify an export, and show what each hospital spent and released",
		Example: "  cirrus audit report --profile auditor --site st-marys ledger.jsonl",
	}
	siteName := command.Flags().String("site", "", "report on this hospital only")
	runWithVerifiedExport(command, func(command *cobra.Command, report *audit.Report) error {
		if *siteName != "" && !report.SelectSite(*siteName) {
			return fmt.Errorf("the export has no site %q; omit --site to see all sites", *siteName)
		}
		return cli.PrintReport(command, report, func(text *cli.Text) {
			text.AddLine(
				"Pool %s at version %d, verified from %d events. It is complete up to %s. Times are UTC.",
				report.PoolID,
				report.Version,
				report.EventCount,
				formatEventTime(report.TimeMs),
			)
			for _, table := range report.Tables {
				formatMembership(text, table.Name, table.TableMembership)
			}
			for _, site := range report.Sites {
				formatSiteAudit(text, site)
			}
			if len(report.Samples) > 0 {
				text.AddLine("\nWhole files scored in panels that accepted a summary\n  NODE\tSCORED\tFAILED\tIGNORED")
			}
			for _, node := range slices.Sorted(maps.Keys(report.Samples)) {
				sample := report.Samples[node]
				text.AddLine("  %s\t%d\t%d\t%d", node, sample.ScoreCount, sample.FailingCount, sample.IgnoredCount)
			}
			text.AddLine("\nAdministrative actions\n  TIME\tBY\tACTION")
			for _, action := range report.Actions {
				text.AddLine(
					"  %s\t%s\t%s",
					formatEventTime(action.TimeMs),
					cmp.Or(action.Actor, "(ledger)"),
					action.Description,
				)
			}
		})
	})
	return command
}

func formatSiteAudit(text *cli.Text, site *audit.SiteReport) {
	text.AddLine("\n%s", site.Name)
	if site.IsSuspended {
		text.AddLine("  This site is suspended.")
	}
	text.AddLine(
		"  Privacy budget: spent epsilon %g of %g, and delta %g of %g. These caps are the exchange's.",
		site.ComputeSpentEpsilon(),
		site.Cap.Epsilon(),
		site.Cap.ComputeSpent(site.Spent).Delta(),
		site.Cap.Delta(),
	)
	text.AddLine("  Totals: %v.", site.Usage)
	text.AddLine("  'cirrus site budget' at the site shows its own cap, and the unused fits that are not counted here.")
	text.AddLine(
		"  Batches: %d accepted (%d synthetic rows), %d rejected.",
		site.AcceptedCount,
		site.AcceptedRowCount,
		site.RejectedCount,
	)
	text.AddLine(
		"  Scores given: %d, of which %d passed a rejected batch and %d failed an accepted one.",
		site.ScoreCount,
		site.DissentingPassCount,
		site.DissentingFailCount,
	)
	text.AddLine("  CHARGED\tTABLE\tKIND\tEPSILON\tDELTA\tID\tUSE")
	for _, artifact := range site.Artifacts {
		text.AddLine("  %s\t%s\t%s\t%g\t%g\t%.12s\t%s", formatEventTime(artifact.TimeMs), artifact.Table, artifact.Kind,
			artifact.Cost.Epsilon(), artifact.Cost.Delta(), artifact.ArtifactID, describeArtifactUse(artifact))
	}
	if len(site.RecalledReleaseIDs) > 0 {
		text.AddLine("  Recalled by release ID: %s", strings.Join(site.RecalledReleaseIDs, ", "))
	}
	for _, artifact := range site.Artifacts {
		if deviation := artifact.Deviation; deviation != nil {
			text.AddLine("  Deviation of generator %.12s from the view: %s. %s",
				artifact.ArtifactID, deviation.DescribeScore(), deviation.DescribeValues())
		}
	}
}

func describeArtifactUse(artifact *audit.ArtifactReport) string {
	use := fmt.Sprintf(
		"%d uploaded, %d accepted, %d rejected",
		artifact.UploadedCount,
		artifact.AcceptedCount,
		artifact.RejectedCount,
	)
	if artifact.RecalledCount > 0 && !artifact.IsRecalled {
		use += fmt.Sprintf("; %d of the accepted recalled", artifact.RecalledCount)
	}
	switch {
	case artifact.Kind == protocol.ArtifactReference:
		return "scoring"
	case artifact.IsRecalled:
		return use + "; recalled"
	case artifact.HasFailedWindow:
		return use + "; blocked by a window check"
	}
	return use
}

func formatEventTime(timeMs int64) string {
	if timeMs == 0 {
		return "at founding"
	}
	return time.UnixMilli(timeMs).UTC().Format(time.DateTime)
}
